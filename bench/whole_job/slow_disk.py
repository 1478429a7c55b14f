#!/usr/bin/python3
"""A job with the typical job's times, on disks that set its pace: what saves cost it, and what one disk of half the speed does.

    bench/whole_job/slow_disk.py [--tessel OLD]

Its iterations sleep, and its disks are throttled memory. As in the main job, a save at the end of a pass has 57 of the usual 133 bits a cell.
The two runs are made at once, and must print the same.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests"))
from support import ROOT, events_in, wait_until

MACHINES, SPARES, CELLS = 4, 2, 60_000  # The last is for each machine.
PROGRAM = """
extern fn nap(microseconds: int) -> int from "{library}"
var m: [0..{cells}] f64
for pass in 0..{passes} {{
  var r: [0..{cells} * 76 div 57] f64
  [i in 0..{cells} * 76 div 57] r = random(pass, i)
  iterate k in 0..200 {{
    assert nap({microseconds} + 0 * k) == 0
    r = 3.9 * r * (1 - r)
    let mean = sum(r) / size(r)
    [i in 0..{cells}] m = 0.5 * m + mean * (i + 1)^0.5 * (1 + i * i % 7)
  }}
}}
print sum(m)
"""
NAP = "#include <unistd.h>\nlong nap(long microseconds) { return usleep(microseconds); }\n"


def run(options: argparse.Namespace, folder: Path, slows_down: bool) -> tuple[str, float]:
    """Returns what the job printed, and its seconds."""
    work = folder / ("uneven" if slows_down else "even")
    work.mkdir()
    shared = ["--simulated", "--interface", "127.0.0.1"]
    words = ["run", folder / "program.tsl", "-q", "-n", MACHINES, "--machines", MACHINES, "--spares", SPARES, "--job", "job", "--events", "events", *shared]
    command = subprocess.Popen([options.tessel, *map(str, words)], cwd=work, stdout=subprocess.PIPE, text=True)
    wait_until((work / "job/addresses/client").exists, "the job's directory")
    cores = sorted(os.sched_getaffinity(0))
    speed = 2 * CELLS * 133 / 8 / (options.save_ms / 1e3)
    nodes = []
    for number in range(MACHINES + SPARES):
        name = f"m{number}"
        own = ",".join(str(core) for core in cores if core != cores[number])  # Or they would be taken to share a disk.
        disk = {"LD_PRELOAD": str(folder / "throttle.so"), "DISK_SPEED": f"{name}.speed"}
        (work / f"{name}.speed").write_text(str(speed))
        node = ["taskset", "-c", own, options.tessel, "node", "--join", "job", "--name", name, "--scratch", name, "--allow-memory-scratch", *shared]
        nodes.append(subprocess.Popen(node, cwd=work, env=os.environ | disk | {"TESSEL_PIN": "0"}))
    wait_until(lambda: events_in(work / "events", "started"), "the job to start")
    start = time.monotonic()
    if slows_down:
        time.sleep(5)
        (work / "m2.speed").write_text(str(speed / 2))
    printed = command.communicate()[0]
    seconds = time.monotonic() - start
    for process in [command, *nodes]:
        assert process.wait() == 0
    print(f"{work.name}: {seconds:.1f} s, {len(events_in(work / 'events', 'saved'))} saves, {len(events_in(work / 'events', 'resumed'))} restarts")
    return printed, seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--tessel", type=lambda path: Path(path).resolve(), default=ROOT / "build/bin/tessel")
    parser.add_argument("--passes", type=int, default=40)
    parser.add_argument("--sleep-ms", type=float, default=5)
    parser.add_argument("--save-ms", type=float, default=185, help="of the mean disk; the fullest takes an eighth longer")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory, tempfile.TemporaryDirectory() as libraries, ThreadPoolExecutor() as pool:
        folder, nap = Path(directory), Path(libraries) / "nap.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", nap], input=NAP, text=True, check=True)
        subprocess.run(["cc", "-shared", "-fPIC", ROOT / "tests/faults/throttle.c", "-o", folder / "throttle.so"], check=True)
        text = PROGRAM.format(library=nap, cells=MACHINES * CELLS, passes=options.passes, microseconds=int(1e3 * options.sleep_ms))
        (folder / "program.tsl").write_text(text)
        (expected, even_s), (printed, uneven_s) = pool.map(lambda slows_down: run(options, folder, slows_down), [False, True])
    assert printed == expected
    print(f"one disk of half the speed costs {uneven_s - even_s:.1f} s, or {uneven_s / even_s - 1:.1%}")


if __name__ == "__main__":
    main()
