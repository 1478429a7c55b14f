#!/usr/bin/python3
"""damage_jobs.py TESSEL DIRECTORY FIRST LAST: for each of those seeds, damages one stored file of a stopped or finished job,
and gives every command that reads it. Prints each crash, each hang, and each run that ends with 0 and another answer.

A damaged record may name any process or port, so this runs in namespaces of its own, and needs root."""
import os
import random
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

PROGRAM = """tunable limit = 400
input start: [0..?] f64 from "start.csv"
var u: [0..400_000] f64 = sum(start)
iterate k in 0..limit {
  u = sqrt(u + k)
  if k % 60 == 0 { print k; write start * k to "now.npy" }
}
print "answer", sum(u)
"""
NUMBERS = [b"0", b"-1", b"1", b"7", b"99999999999", b"9223372036854775807", b"1e400", b"0.5", b"null", b'"x"', b"[]", b"{}"]
TESSEL, FOLDER = Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve()
PROJECT = FOLDER / "project"


def run_of(kind: str) -> list[str]:
    machines = ["--simulate-machines", "2", "--scratch", "scratch", "--pause-limit", "2"] if "two" in kind else []
    return ["run", "p.tsl", "-n", "2", "--job", "job", *machines]


def end_the_rest() -> None:
    """As the first process of its namespace, this one reaches only what it has started."""
    assert os.getpid() == 1
    for name in filter(str.isdigit, os.listdir("/proc")):
        if name != "1":
            subprocess.run(["kill", f"-{signal.SIGKILL.value}", name], capture_output=True)


def make(kind: str) -> str:
    """Keeps a copy of such a job's project, and returns its last line."""
    shutil.rmtree(PROJECT, ignore_errors=True)
    PROJECT.mkdir(parents=True)
    (PROJECT / "p.tsl").write_text(PROGRAM)
    (PROJECT / "start.csv").write_text("1\n2\n")
    with subprocess.Popen([TESSEL, *run_of(kind), "-q"], cwd=PROJECT, stdout=subprocess.PIPE, text=True) as command:
        for line in command.stdout:
            if line == "60\n" and "stopped" in kind:
                command.send_signal(signal.SIGUSR1)
    assert command.returncode in (0, 75)
    end_the_rest()
    if "stopped" in kind and command.returncode == 0:  # The stop came too late.
        return make(kind)
    shutil.rmtree(FOLDER / kind, ignore_errors=True)
    subprocess.run(["cp", "-a", PROJECT, FOLDER / kind], check=True)
    return line


def damaged(data: bytes, rng: random.Random) -> bytes:
    at, way = rng.randrange(min(len(data), rng.choice([200, 5000, len(data)])) or 1), rng.randrange(6)
    values = list(re.finditer(rb'\d+|"[^"]*"|true|false', data[:20000]))
    if way < 3 and values:
        value = rng.choice(values)
        return data[:value.start()] + rng.choice(NUMBERS) + data[value.end():]
    return data[:at] + (b"" if way == 3 else rng.choice([rng.randbytes(1), b"\xff" * 8, bytes(8)]) + data[at + rng.choice([1, 8]):])


def trial(seed: int, kinds: list[str], answer: str) -> None:
    rng = random.Random(seed)
    kind = rng.choice(kinds)
    shutil.rmtree(PROJECT)
    subprocess.run(["cp", "-a", FOLDER / kind, PROJECT], check=True)
    path = rng.choice(sorted(path for top in ("job", "scratch") for path in (PROJECT / top).rglob("*") if path.is_file()))
    if path.parent.name == "job.facts" and rng.random() < 0.5:
        path.rename(path.with_name(os.fsdecode(damaged(os.fsencode(path.name), rng).translate(None, b"\0/")).strip(".") or "x"))
    else:
        path.write_bytes(damaged(path.read_bytes(), rng))
    for words in ["status", "job"], ["report", "job"], ["export", "job", "--output", "now", "-n", "1"], run_of(kind), ["stop", "job"]:
        try:
            done = subprocess.run([TESSEL, *words], cwd=PROJECT, capture_output=True, errors="replace", timeout=40)
        except subprocess.TimeoutExpired:
            print(seed, kind, path.relative_to(PROJECT), words[0], "hangs", flush=True)
            break
        is_wrong = words[0] == "run" and done.returncode == 0 and not done.stdout.endswith(answer)
        if is_wrong or done.returncode not in (0, 1, 75):
            print(seed, kind, path.relative_to(PROJECT), words[0], done.returncode, repr(done.stderr[-400:]), flush=True)
    end_the_rest()


if os.getpid() != 1:
    os.execvp("unshare", ["unshare", "--pid", "--net", "--fork", "--kill-child", "--mount-proc", sys.executable, *sys.argv])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
os.environ["HOME"] = str(FOLDER)  # For the builds that jobs keep.
LAST_LINES = {kind: make(kind) for kind in ("finished-on-one", "finished-on-two", "stopped-on-one", "stopped-on-two")}
for number in range(int(sys.argv[3]), int(sys.argv[4]) + 1):
    trial(number, list(LAST_LINES), LAST_LINES["finished-on-one"])
