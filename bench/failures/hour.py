#!/usr/bin/python3
"""Runs the main job under a random ordinary fault each minute, with two spares and no command given.

    bench/failures/hour.py INPUT_DIRECTORY [--minutes 60] [--period 60] [--seed N] [--sleep-ms 0] [--work DIRECTORY]

The input comes from bench/yardstick/generate.py. The same job runs undisturbed beside it.
It reports the slowest iterations, and the false alarms: recoveries of the undisturbed job, and failures long after any fault.
The exit status is 0 if both runs give the same bytes.
"""

import argparse
import os
import random
import shutil
import signal
import statistics
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import pairwise
from pathlib import Path

from marked_job import TESSEL, Json, MarkedJob, Tessel, files_in

LAYOUT = ["-n", 4, "--simulate-machines", 4, "--spares", 2, "--scratch", "scratch"]
STEPS_A_PASS = 200
AFTERMATH_S = 15  # No fault lasts longer, or takes longer to notice.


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
        tessel.environment["MARKS_SLEEP_MS"] = str(args.sleep_ms)
        yield MarkedJob(tessel, TESSEL, args.input, most_passes, *LAYOUT)


def seconds_a_pass(args: argparse.Namespace) -> float:
    with started(args, 1000) as job:
        job.wait_for_step(STEPS_A_PASS)
        start = time.time()
        job.wait_for_step(2 * STEPS_A_PASS)
        return time.time() - start


def run(args: argparse.Namespace, calm: MarkedJob, troubled: MarkedJob) -> list[float]:
    """Returns the times of the faults. A host's speed drifts, so the last pass is chosen only when the time is nearly up."""
    chance, last_pass, strikes = random.Random(args.seed), None, []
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
            strikes.append(struck)
            with suppress(ProcessLookupError):
                FAULTS[fault](victim, troubled.tessel.directory / "scratch")
    return strikes


def describe_iterations(job: MarkedJob) -> str:
    """Each is timed from when the one before was first ended, so one of them bears a whole recovery."""
    first_ends = {mark.step: mark.time for mark in reversed(job.marks()) if mark.what == "step"}
    times_ms = sorted(1e3 * (end - start) for start, end in pairwise(sorted(first_ends.values())))
    slowest = times_ms[-max(1, len(times_ms) // 100):]
    return (f"{len(times_ms)} iterations, {statistics.median(times_ms):.0f} ms in the median; "
            f"the slowest 1% from {slowest[0]:.0f} ms to {slowest[-1]:.0f}, and {statistics.mean(slowest):.0f} on average")


def report(calm: MarkedJob, troubled: MarkedJob, strikes: list[float]) -> None:
    print(f"undisturbed: {describe_iterations(calm)}\nunder {len(strikes)} faults: {describe_iterations(troubled)}")
    unprovoked = [event for event in troubled.events("failed") if not any(0 <= event["time"] - struck <= AFTERMATH_S for struck in strikes)]
    print(f"false alarms: {len(calm.events('resumed'))} in the undisturbed job, and {len(unprovoked)} in the other")
    for event in calm.events("failed") + calm.events("straggler") + unprovoked:
        print(" ", event)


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
    parser.add_argument("--sleep-ms", type=int, default=0, help="in each iteration, so that a small input needs few cores")
    parser.add_argument("--work", type=os.path.abspath, help="a directory on the disk that is to hold the checkpoints")
    args = parser.parse_args()
    most_passes = 1 + round(4 * 60 * args.minutes / seconds_a_pass(args))
    print(f"seed {args.seed}, at most {most_passes} passes", flush=True)
    with started(args, most_passes) as calm, started(args, most_passes) as troubled:
        strikes = run(args, calm, troubled)
        (troubled_s, outputs), (calm_s, expected) = result_of(troubled), result_of(calm)
        report(calm, troubled, strikes)
    print(f"{troubled_s:.0f} s against {calm_s:.0f} s undisturbed: {calm_s / troubled_s:.0%} of the speed")
    if not expected or outputs != expected:
        sys.exit("the outputs differ")
    print("the outputs are the same bytes")


if __name__ == "__main__":
    main()
