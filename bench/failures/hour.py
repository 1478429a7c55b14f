#!/usr/bin/python3
"""Runs the main job under a random ordinary fault each minute, with two spares and no command given.

    bench/failures/hour.py INPUT_DIRECTORY [--minutes 60] [--period 60] [--seed N] [--work DIRECTORY]

The input comes from bench/yardstick/generate.py. The same job runs undisturbed beside it.
The exit status is 0 if both runs give the same bytes.
"""

import argparse
import os
import random
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from marked_job import TESSEL, Json, MarkedJob, Tessel, files_in

LAYOUT = ["-n", 4, "--simulate-machines", 4, "--spares", 2, "--scratch", "scratch"]
STEPS_A_PASS = 200


def freeze(group: int, seconds: float) -> None:
    os.killpg(group, signal.SIGSTOP)
    time.sleep(seconds)
    os.killpg(group, signal.SIGCONT)


def stutter(machine: Json, _: Path) -> None:
    for _ in range(5):
        freeze(machine["pid"], 0.8)
        time.sleep(0.2)


def clean_scratch(machine: Json, scratch: Path) -> None:
    for store in (scratch / machine["name"]).iterdir():
        shutil.rmtree(store, ignore_errors=True)


def lose_with_disk(machine: Json, scratch: Path) -> None:
    os.killpg(machine["pid"], signal.SIGKILL)
    clean_scratch(machine, scratch)


FAULTS = {
    "a worker is killed": lambda machine, _: os.kill(machine["workers"][0]["pid"], signal.SIGKILL),
    "a worker crashes": lambda machine, _: os.kill(machine["workers"][0]["pid"], signal.SIGSEGV),
    "a worker is frozen": lambda machine, _: os.kill(machine["workers"][0]["pid"], signal.SIGSTOP),
    "it is killed": lambda machine, _: os.killpg(machine["pid"], signal.SIGKILL),
    "it is killed, and its disk erased": lose_with_disk,
    "it is given notice": lambda machine, _: os.kill(machine["pid"], signal.SIGTERM),
    "it is frozen for 8 s": lambda machine, _: freeze(machine["pid"], 8),
    "it stutters for 5 s": stutter,
    "its scratch is cleaned": clean_scratch,
}


@contextmanager
def started(args: argparse.Namespace, most_passes: int) -> Iterator[MarkedJob]:
    with tempfile.TemporaryDirectory(dir=args.work) as directory, Tessel(directory) as tessel:
        yield MarkedJob(tessel, TESSEL, args.input, most_passes, *LAYOUT)


def seconds_a_pass(args: argparse.Namespace) -> float:
    with started(args, 1000) as job:
        job.wait_for_step(STEPS_A_PASS)
        start = time.time()
        job.wait_for_step(2 * STEPS_A_PASS)
        return time.time() - start


def run(args: argparse.Namespace, calm: MarkedJob, troubled: MarkedJob) -> None:
    """A host's speed drifts, so the last pass is chosen only when the time is nearly up."""
    chance, last_pass = random.Random(args.seed), None
    start = struck = time.time()
    while not troubled.has_ended():
        time.sleep(0.1)
        furthest = max(calm.furthest(), troubled.furthest())
        projected_s = (time.time() - start) * min(2, furthest / max(troubled.furthest(), 1))
        if last_pass is None and projected_s >= 60 * args.minutes:
            last_pass = furthest // STEPS_A_PASS + 3
            for job in calm, troubled:
                job.end_before_pass(last_pass)
        if time.time() > struck + args.period and (machines := troubled.working_machines()):
            struck, fault, victim = time.time(), chance.choice(list(FAULTS)), chance.choice(machines)
            print(f"{struck - start:6.0f} s, step {troubled.furthest()} for {calm.furthest()}, {victim['name']}: {fault}", flush=True)
            with suppress(ProcessLookupError):
                FAULTS[fault](victim, troubled.tessel.directory / "scratch")


def result_of(job: MarkedJob) -> tuple[float, dict[str, str]]:
    """The seconds that it took, and its outputs' hashes."""
    job.command.wait(timeout=3600)
    return job.events("finished")[0]["total_s"], files_in(job.tessel.directory / "out")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("input", type=Path)
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--period", type=float, default=60, help="seconds between faults")
    parser.add_argument("--seed", type=int, default=random.randrange(10**9))
    parser.add_argument("--work", help="a directory on the disk that is to hold the checkpoints")
    args = parser.parse_args()
    most_passes = 1 + round(4 * 60 * args.minutes / seconds_a_pass(args))
    print(f"seed {args.seed}, at most {most_passes} passes", flush=True)
    with started(args, most_passes) as calm, started(args, most_passes) as troubled:
        run(args, calm, troubled)
        (troubled_s, outputs), (calm_s, expected) = result_of(troubled), result_of(calm)
    print(f"{troubled_s:.0f} s against {calm_s:.0f} s undisturbed: {calm_s / troubled_s:.0%} of the speed")
    if not expected or outputs != expected:
        sys.exit("the outputs differ")
    print("the outputs are the same bytes")


if __name__ == "__main__":
    main()
