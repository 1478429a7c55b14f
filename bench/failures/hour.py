#!/usr/bin/python3
"""Runs the main job under a random ordinary fault each minute, with two spares and no command given.

    bench/failures/hour.py INPUT_DIRECTORY [--minutes 60] [--period 60] [--seed N] [--work DIRECTORY]

The input comes from bench/yardstick/generate.py. The job is first run undisturbed, which takes as long again.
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
from contextlib import suppress
from pathlib import Path

from marked_job import TESSEL, Json, MarkedJob, Tessel, files_in

LAYOUT = ["-n", 4, "--simulate-machines", 4, "--spares", 2, "--scratch", "scratch"]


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


def seconds_a_pass(args: argparse.Namespace) -> float:
    with tempfile.TemporaryDirectory(dir=args.work) as directory, Tessel(directory) as tessel:
        job = MarkedJob(tessel, TESSEL, args.input, 1000, *LAYOUT)
        job.wait_for_step(200)
        start = time.time()
        job.wait_for_step(600)
        return (time.time() - start) / 2


def run(args: argparse.Namespace, passes: int, chance: random.Random | None) -> tuple[float, dict[str, str]]:
    """Returns the seconds that it took, and its outputs' hashes."""
    with tempfile.TemporaryDirectory(dir=args.work) as directory, Tessel(directory) as tessel:
        start = struck = time.time()
        job = MarkedJob(tessel, TESSEL, args.input, passes, *LAYOUT)
        while not job.has_ended():
            time.sleep(0.1)
            if chance and time.time() > struck + args.period and (machines := job.working_machines()):
                struck, fault, victim = time.time(), chance.choice(list(FAULTS)), chance.choice(machines)
                print(f"{struck - start:6.0f} s, {victim['name']}: {fault}", flush=True)
                with suppress(ProcessLookupError):
                    FAULTS[fault](victim, tessel.directory / "scratch")
        job.command.wait()
        return time.time() - start, files_in(tessel.directory / "out")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("input", type=Path)
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--period", type=float, default=60, help="seconds between faults")
    parser.add_argument("--seed", type=int, default=random.randrange(10**9))
    parser.add_argument("--work", help="a directory on the disk that is to hold the checkpoints")
    args = parser.parse_args()
    passes = max(1, round(60 * args.minutes / seconds_a_pass(args)))
    print(f"seed {args.seed}, {passes} passes", flush=True)
    calm_s, expected = run(args, passes, None)
    troubled_s, outputs = run(args, passes, random.Random(args.seed))
    print(f"{troubled_s:.0f} s against {calm_s:.0f} s undisturbed: {calm_s / troubled_s:.0%} of the speed")
    if not expected or outputs != expected:
        sys.exit("the outputs differ")
    print("the outputs are the same bytes")


if __name__ == "__main__":
    main()
