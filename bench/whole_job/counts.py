"""Counts what the build at hand does, in small jobs on simulated machines. A busy host hardly changes a count."""

from __future__ import annotations

import os
import re
import shutil
import signal
import statistics
import subprocess
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Iterator, Sequence

from many_machines import PROGRAM
from support import ROOT, Tessel, wait_until, yardstick

WIDTH = 128  # Of the grid whose files are counted.
DISK_BYTES_A_S = 100e6  # While its saves are counted. Slower disks would give the job time to store its matrix too.
NODES = 200  # Machines, while the coordinator is timed. Its fixed costs are spread over them, which overstates a larger job's.
TRACED = "connect,open,openat,access,renameat,statx,read,pread64,preadv,write,pwrite64,pwritev,fsync,fdatasync"


def traced_calls(folder: Path) -> Iterator[tuple[str, str, int]]:
    """The name, the arguments and the result of each call in the logs of `strace -ff`."""
    for log in folder.iterdir():
        for name, arguments, result in re.findall(r"^(\w+)\((.*)\) += (-?\d+)", log.read_text(errors="replace"), re.M):
            yield name, arguments, int(result)


def is_request(name: str, arguments: str) -> bool:
    return "AT_STATX_FORCE_SYNC" in arguments or name in ("access", "renameat") or (name.startswith("open") and "O_PATH" not in arguments)


def requests_of_a_starting_node(logs: Path, job: Path) -> float:
    """To the job's directory, by a node's main thread, until it calls another process."""
    counts = []
    for log in logs.iterdir():
        text = log.read_text(errors="replace")
        if f"{job}/keys/job.key" in text and f"{job}/scratch/" in text and f"{job}/nodes" not in text:
            calls = re.findall(r"^(\w+)\((.*)\) += ", text.partition("\nconnect(")[0], re.M)
            counts.append(sum(is_request(*call) and str(job) in call[1] and "/scratch" not in call[1] for call in calls))
    return statistics.median(counts)


def size_of(folder: Path) -> int:
    return sum(path.stat().st_size for path in folder.iterdir() if path.is_file())


def file_calls(tessel: Tessel, inputs: Path, machines: int, workers: int, iterations: int, setting: Sequence[str] = ()) -> Counter[str]:
    """Of one run of the main job. The file server begins three folders above `inputs`. `setting` is added to its environment."""
    folder = tessel.directory / f"{workers}-on-{machines}"
    shared = inputs.parents[2]
    logs, outputs = folder / "calls", inputs.with_name(f"outputs-{folder.name}")
    logs.mkdir(parents=True)
    tessel(*yardstick.command(inputs, outputs, 1, iterations), "-n", workers, "--simulate-machines", machines, "--job", folder / "job",
           prefix=["env", *setting, "strace", "-ff", "--seccomp-bpf", "-y", "-s", "0", "-o", logs / "of", "-e", f"trace={TRACED}"])
    counts = Counter(output_bytes=size_of(outputs))
    counts["requests_of_a_starting_node"] = round(requests_of_a_starting_node(logs, folder / "job"))
    for name, arguments, result in traced_calls(logs):
        place = "outputs" if str(outputs) in arguments else "inputs" if str(shared) in arguments else ""
        if "/job/scratch/" in arguments:
            counts["scratch_bytes"] += max(result, 0) * ("write" in name)
            counts["synced_copies"] += "sync" in name and ".copy" in arguments
            counts["scratch_syncs"] += "sync" in name
        elif place and "read" in name:
            counts[f"read_of_{place}"] += max(result, 0)
        elif place and name == "access":
            counts["probes"] += 1
        elif place and is_request(name, arguments):
            counts[f"requests_for_{place}"] += 1
    return counts


def generate_inputs(tessel: Tessel, survey: str) -> Path:
    return yardstick.generate("grid", tessel.directory / "file-server" / "user" / survey / "inputs", [WIDTH])


def count_files(tessel: Tessel) -> dict[str, float]:
    inputs = generate_inputs(tessel, "survey")
    file_calls(tessel, inputs, 2, 3, 2)  # A program's first command reads the inputs more than later ones.
    base, more_workers, more_machines = (file_calls(tessel, inputs, *shape, 2) for shape in ((2, 2), (2, 10), (10, 10)))
    counts = {
        # Only the nodes of a job of over 32 have ushers, and put off their own addresses.
        "requests_of_a_starting_node": file_calls(tessel, inputs, 40, 40, 2)["requests_of_a_starting_node"],
        "probes_a_writer": (more_workers["probes"] - base["probes"]) / 8,
        "input_readings": base["read_of_inputs"] / size_of(inputs),
        "output_readings": base["read_of_outputs"] / base["output_bytes"],
    }
    for place in "inputs", "outputs":
        name = f"requests_for_{place}"
        counts[f"{name}_a_worker"] = (more_workers[name] - base[name]) / 8
        counts[f"{name}_a_machine"] = (more_machines[name] - more_workers[name]) / 8  # Beyond those of its workers.
    return counts


def count_saves(tessel: Tessel) -> dict[str, float]:
    """On disks that hold the workers, as the typical job's do. A job's first two saves are larger, and are left out."""
    inputs = generate_inputs(tessel, "saves")
    throttle, speed = tessel.directory / "throttle.so", tessel.directory / "speed"
    subprocess.run(["cc", "-shared", "-fPIC", ROOT / "tests/faults/throttle.c", "-o", throttle], check=True)
    speed.write_text(str(DISK_BYTES_A_S))
    setting = [f"LD_PRELOAD={throttle}", f"DISK_SPEED={speed}"]
    saving = file_calls(tessel, inputs, 2, 4, 249, setting)
    shutil.rmtree(tessel.directory / "4-on-2")
    saving.subtract(file_calls(tessel, inputs, 2, 4, 99, setting))
    saves = saving["synced_copies"] // 4  # A job may end before its last is announced.
    return {"saved_bytes_a_cell": saving["scratch_bytes"] / saves / WIDTH**3, "syncs_a_save": saving["scratch_syncs"] / saves / 2}


def main_thread_seconds(tessel: Tessel) -> Counter[int]:
    seconds: dict[int, float] = {}
    for pid in tessel.processes():
        with suppress(OSError):
            seconds[pid] = int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9
    return Counter(seconds)


def count_control(tessel: Tessel) -> dict[str, float]:
    """The processor time that the coordinator's main thread takes for each machine, beyond what the median node's takes."""
    events = tessel.directory / "events"
    run = tessel.start("run", tessel.write(PROGRAM), "-n", NODES, "--simulate-machines", NODES, "--spares", 4, "--job", "control",
                       "--events", events, "--set", f"cells={NODES * 100}")

    def first(name: str, since: float) -> float:
        return run.wait_for_event(events, name, lambda event: event["time"] > since, timeout=300)["time"]

    def nodes() -> tuple[dict, list[dict]]:
        """The coordinator, and the others that work, once the job has saved again."""
        first("saved", time.time())
        machines = wait_until(lambda: (status := tessel.status("control"))["state"] == "running" and status["machines"])
        (coordinator,) = (one for one in machines if one["coordinator"])
        return coordinator, [one for one in machines if one["workers"] and one is not coordinator]

    def cost(spent: Counter[int]) -> float:
        coordinator, others = nodes()
        return max(0, spent[coordinator["pid"]] - statistics.median(spent[one["pid"]] for one in others)) / NODES

    def cost_of_losing(machine: dict) -> float:
        before, killed = main_thread_seconds(tessel), time.time()
        os.killpg(machine["pid"], signal.SIGKILL)
        first("resumed", killed)
        return cost(main_thread_seconds(tessel) - before)

    first("started", 0)
    counts = {"start_s_a_machine": cost(main_thread_seconds(tessel))}
    counts["recovery_s_a_machine"] = cost_of_losing(nodes()[1][NODES // 2])
    counts["takeover_s_a_machine"] = cost_of_losing(nodes()[0])
    silent, frozen = nodes()[1][NODES // 4], time.time()
    for process in [silent, *silent["workers"]]:
        os.kill(process["pid"], signal.SIGSTOP)
    counts["silence_s"] = first("failed", frozen) - frozen
    tessel.kill_all()
    return counts
