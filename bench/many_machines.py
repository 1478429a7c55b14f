#!/usr/bin/python3
"""Starts a job on many simulated machines, kills a node and then the coordinator, and stops it. The job checks its own sums.

    bench/many_machines.py 250

After each phase it prints the seconds, and counts for each machine. It runs in a network namespace of its own,
so that the kernel's counts of connections and packets are the job's. It also prints the processor time of the coordinator's
main thread and of the keeper's. `--slower 32` holds those two to 1/32 of a core each until the job has started, which shows what
32 times as many machines would do to them.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
from support import Tessel, events_in, wait_until

PROGRAM = """param cells = 1
var u: [0..cells] int border wrap
iterate k in 0..1000000000 {
  u = u@(1) + 1
  if k % 10 == 0 { assert sum(u) == cells * (k + 1) }
}
"""


def counts_of(pids: list[int]) -> Counter[str]:
    counts: Counter[str] = Counter()
    for pid in pids:
        try:
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            memory = re.findall(r"(?:RssAnon|VmPTE):\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
            counts.update(threads=int(fields[17]), descriptors=len(os.listdir(f"/proc/{pid}/fd")), KB=sum(map(int, memory)))
        except OSError:
            pass  # It has ended.
    return counts


def network_counts() -> Counter[str]:
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    tcp = dict(zip(names, values, strict=True))
    return Counter(connections=int(tcp["ActiveOpens"]), packets=int(tcp["OutSegs"]))


def seconds_of(pid: int) -> float:
    """The processor time of the main thread."""
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9


def seconds_of_all() -> dict[int, float]:
    """It takes far less time than to find out which process is which, and the job goes on meanwhile."""
    seconds = {}
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with suppress(OSError):
            seconds[pid] = seconds_of(pid)
    return seconds


def holder_of(address: Path) -> int | None:
    """The process that listens at an address which the job has published."""
    port = re.search(r":(\d+)/", address.read_text()) if address.exists() else None
    pid = port and re.search(r"pid=(\d+)", subprocess.check_output(["ss", "-Hltnp", f"sport = :{port[1]}"], text=True))
    return int(pid[1]) if pid else None


def hold_back(address: Path, slower: float, over: threading.Event, caught_at: dict[str, float]) -> None:
    """Stops that process whenever its main thread has had more than its share of a core, as a control group's `cpu.max` would."""
    while not (pid := holder_of(address)):
        if over.wait(0.005):
            return
    with suppress(OSError):  # It may end.
        paid_until, used = time.monotonic(), seconds_of(pid)
        caught_at[address.name] = used
        while not over.wait(0.002):
            spent = seconds_of(pid) - used
            used += spent
            paid_until = max(paid_until, time.monotonic() - 0.1) + spent * slower
            if paid_until > time.monotonic():
                os.kill(pid, signal.SIGSTOP)
                over.wait(paid_until - time.monotonic())
                os.kill(pid, signal.SIGCONT)


def roles(tessel: Tessel) -> tuple[int, list[int]]:
    """The processes of the coordinator and of the other nodes."""
    began = time.monotonic()
    machines = wait_until(lambda: (status := tessel.status("job"))["state"] == "running" and status["machines"])
    print(f"{'status':22}{time.monotonic() - began:7.1f} s   lists {len(machines)}", flush=True)
    (coordinator,) = (machine["pid"] for machine in machines if machine["coordinator"])
    return coordinator, [machine["pid"] for machine in machines if machine["workers"] and not machine["coordinator"]]


def rehearse(tessel: Tessel, machines: int, patience: float, slower: float, only_starts: bool) -> None:
    events = tessel.directory / "events"
    began, before = time.monotonic(), network_counts()
    run = tessel.start("run", tessel.write(PROGRAM), "-n", machines, "--simulate-machines", machines, "--spares", 2, "--job", "job",
                       "--events", events, "--set", f"cells={machines * 100}", prefix=["nice", "-19"])  # Or it would starve this script.

    addresses = {role: tessel.directory / "job" / "addresses" / name for role, name in [("coordinator", "coordinator"), ("keeper", "client")]}
    has_started = threading.Event()
    caught_at: dict[str, float] = {}
    for address in addresses.values() if slower > 1 else []:
        threading.Thread(target=hold_back, args=(address, slower, has_started, caught_at), daemon=True).start()
    used: dict[int, float] = {}

    def phase(name: str, event: str, count: int) -> None:
        nonlocal began, before
        wait_until(lambda: events.exists() and len(events_in(events, event)) >= count, name, timeout=patience)
        seconds, now, used_now = time.monotonic() - began, network_counts(), seconds_of_all()
        has_started.set()
        pids = {role: pid for role, address in addresses.items() if (pid := holder_of(address))}
        work = [f"{role} {1e3 * (used_now.get(pid, 0) - used.get(pid, 0)) / machines:.2f} ms" for role, pid in pids.items()]
        counts = (now - before) + counts_of(list(tessel.processes()) if event == "started" else [])
        print(f"{name:22}{seconds:7.1f} s  ", "  ".join(f"{key} {value / machines:.1f}" for key, value in counts.items()), "", "  ".join(work), flush=True)
        used.update(seconds_of_all())
        began, before = time.monotonic(), now

    phase("start", "started", 1)
    if slower > 1:  # On a busy host it may find them late, or not at all.
        print("held back only after:", *(f"{name} {1e3 * seconds / machines:.2f} ms" for name, seconds in caught_at.items()), flush=True)
    if only_starts:
        print("failures:", [event["what"] for event in events_in(events, "failed")])
        return
    phase("two saves", "saved", 2)
    coordinator, others = roles(tessel)
    for losses, name in enumerate(["a node", "the coordinator"], 1):
        resumptions = len(events_in(events, "resumed"))  # A busy host may have caused some.
        used.update(seconds_of_all())
        os.killpg(others[len(others) // 2] if losses == 1 else coordinator, signal.SIGKILL)
        began, before = time.monotonic(), network_counts()
        phase(f"without {name}", "resumed", resumptions + 1)
        phase("two saves", "saved", len(events_in(events, "saved")) + 2)
    tessel("stop", "job", timeout=patience)
    run.wait(75, timeout=patience)
    print("failures:", [event["what"] for event in events_in(events, "failed")])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("machines", type=int)
    parser.add_argument("--patience", type=float, default=300, help="seconds for each phase")
    parser.add_argument("--slower", type=float, default=1, help="hold the coordinator and the keeper to 1/SLOWER of a core")
    parser.add_argument("--only-start", action="store_true")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if not args.inside:
        os.execvp("unshare", ["unshare", "-rn", sys.executable, *sys.argv, "--inside"])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory() as directory, Tessel(directory) as tessel:
        try:
            rehearse(tessel, args.machines, args.patience, args.slower, args.only_start)
        except BaseException:
            print(*(line[:300] for line in (tessel.directory / "events").read_text().splitlines()[-20:]), sep="\n")
            raise


if __name__ == "__main__":
    main()
