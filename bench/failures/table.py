#!/usr/bin/python3
"""What failures cost the main job: the phases of one recovery, and the speed that is kept under frequent kills.

    bench/failures/table.py [--old OLDER_TESSEL] [--work DIRECTORY]

It runs on four simulated machines, and needs four quiet cores, 12 GB of memory and 6 GB of disk.

  detect   until the event `failed`                      elect    until all workers have begun the new epoch
  restore  until they have ended one iteration in it     repeat   until the job is past the iteration that was hit
  resumed  from the fault until that event, which waits for the first save

The first set-up is measured like the first three together: from the first worker's start to the end of the first iteration.
"""

import argparse
import math
import os
import random
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from marked_job import TESSEL, Mark, MarkedJob, Tessel, wait_until

PHASES = ["detect", "elect", "restore", "repeat", "resumed", "total", "repeated"]
FAULTS = ["worker", "machine", "coordinator"]


@contextmanager
def started(args: argparse.Namespace, build: Path, inputs: Path) -> Iterator[MarkedJob]:
    """The job has run undisturbed for `--age` seconds."""
    with tempfile.TemporaryDirectory(dir=args.work) as directory, Tessel(directory) as tessel:
        spares = 2 * args.repeats + 1  # An older build does not start lost machines again.
        job = MarkedJob(tessel, build, inputs, 4000, "-n", 4, "--simulate-machines", 4, "--spares", spares)
        job.wait_for_step(60)
        time.sleep(args.age)
        yield job


def strike(job: MarkedJob, fault: str) -> float:
    machines = job.working_machines()
    if fault == "worker":
        kill, pid = os.kill, random.choice(machines)["workers"][0]["pid"]
    else:
        victims = [one for one in machines if one["coordinator"] == (fault == "coordinator")]
        kill, pid = os.killpg, random.choice(victims or machines)["pid"]
    struck = time.time()
    kill(pid, signal.SIGKILL)
    return struck


def time_recovery(job: MarkedJob, fault: str, gap: int) -> list[float]:
    job.wait_for_step(job.furthest() + gap + random.randrange(50))
    struck = strike(job, fault)
    resumed = wait_until(lambda: [event for event in job.events("resumed") if event["time"] > struck], "a recovery")[0]
    failed = next(event for event in job.events("failed") if event["time"] > struck)
    births = {mark.pid: mark.time for mark in job.marks() if mark.what == "born" and mark.time > struck}

    def is_new(mark: Mark) -> bool:
        return mark.what == "step" and mark.time > births.get(mark.pid, math.inf)

    hit = max(mark.step for mark in job.marks() if not is_new(mark))
    job.wait_for_step(hit + 3)
    new = [mark for mark in job.marks() if is_new(mark)]
    first_ends = {mark.pid: mark.time for mark in reversed(new)}
    past = next(mark.time for mark in new if mark.step > hit)
    moments = [struck, failed["time"], max(births[pid] for pid in first_ends), max(first_ends.values()), past]
    return [moments[i + 1] - moments[i] for i in range(4)] + [resumed["time"] - struck, past - struck, hit - resumed["iteration"]]


def first_set_up(job: MarkedJob) -> float:
    ends = {mark.pid: mark.time for mark in job.marks() if mark.step == 1}
    return max(ends.values()) - min(mark.time for mark in job.marks() if mark.pid in ends)


def print_phases(args: argparse.Namespace, build: Path, inputs: Path) -> None:
    print(f"{'killed':12}" + "".join(f"{phase:>9}" for phase in PHASES) + "  totals")
    with started(args, build, inputs) as job:
        print(f"{'set-up':12}{first_set_up(job):27.2f}")
        for fault in FAULTS:
            rows = [time_recovery(job, fault, args.gap) for _ in range(args.repeats)]
            means = "".join(f"{statistics.mean(row[i] for row in rows):9.2f}" for i in range(len(PHASES)))
            print(f"{fault:12}{means} ", *(f"{row[-2]:.2f}" for row in rows), flush=True)


def speed(job: MarkedJob, period: float, periods: int, fault: str | None) -> float:
    first, start = job.furthest(), time.time()
    for done in range(1, periods + 1):
        if fault:
            strike(job, fault)
        time.sleep(max(0, start + done * period - time.time()))
    return (job.furthest() - first) / (time.time() - start)


def print_speeds(args: argparse.Namespace, build: Path, inputs: Path) -> None:
    with started(args, build, inputs) as job:
        for period in 10, 4, 2:
            calm = speed(job, args.seconds / 2, 1, None)  # A host's speed drifts.
            kept = speed(job, period, args.seconds // period, args.victim) / calm
            print(f"a {args.victim} killed every {period} s: {kept:.0%} of {calm:.1f} iterations a second", flush=True)


def rays(work: str, size: int) -> Path:
    directory = Path(work, f"rays-{size}")
    generate = Path(__file__).resolve().parents[1] / "yardstick" / "generate.py"
    subprocess.run([generate, "rays", directory, "--size", str(size)], check=True)
    return directory


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--old", type=Path, help="an older `tessel` to compare with")
    parser.add_argument("--only", choices=["phases", "speeds"])
    parser.add_argument("--input", type=Path, help="instead of `rays` with 109 and 26 million nonzeros")
    parser.add_argument("--work", type=os.path.abspath, help="a directory on the disk that is to hold the checkpoints")
    parser.add_argument("--age", type=float, default=90, help="seconds before a job's first fault")
    parser.add_argument("--repeats", type=int, default=3, help="of each fault whose phases are timed")
    parser.add_argument("--gap", type=int, default=60, help="the fewest iterations between those")
    parser.add_argument("--seconds", type=int, default=40, help="for each rate of kills")
    parser.add_argument("--victim", choices=FAULTS, default="worker", help="of those kills")
    args = parser.parse_args()
    for name, size, measure in ("phases", 100, print_phases), ("speeds", 64, print_speeds):
        if args.only not in (None, name):
            continue
        with tempfile.TemporaryDirectory(dir=args.work) as work:
            inputs = args.input or rays(work, size)
            for build in filter(None, [args.old, TESSEL]):
                print(build, flush=True)
                measure(args, build.resolve(), inputs)


if __name__ == "__main__":
    main()
