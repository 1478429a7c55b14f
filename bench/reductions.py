#!/usr/bin/python3
"""Times bench/reductions.tsl against its hand-written MPI twin, in turn, and compares the results.

With --summaries it takes bench/summaries.tsl instead: histograms, top-k, moments and an ordered reduction of a matrix.
Run it after scripts/build. It prints microseconds for each reduction, and Tessel's over the twin's.
"""

import argparse
import json
import math
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE / "yardstick"))
from versus import OPEN_MPI  # noqa: E402

NUMBER = re.compile(r"-?\d+(?:\.\d*)?(?:e[-+]?\d+)?")
BATCHES = 6  # The gaps between them make five times, as the twin takes.


def repeats_for(args, values, round_us):
    """Enough for a batch of about --batch seconds, so that reading a line late matters little."""
    crowding = max(1, args.n / len(os.sched_getaffinity(0)))
    return max(2, round(args.batch * 1e6 / ((round_us + values / 1000) * crowding)))


def run_twin(args, values):
    """Returns {name: (microseconds, result)}."""
    crowded = args.n > len(os.sched_getaffinity(0)) or os.environ.get("TESSEL_PIN") == "0"
    placement = (
        "--oversubscribe --bind-to none --mca orte_allowed_exit_without_sync 1"
        if crowded
        else "--use-hwthread-cpus --bind-to hwthread"
    )
    command = ["mpirun.openmpi", "-n", args.n, *placement.split(), args.twin, values]
    command += ["--repeats", repeats_for(args, 3 * values, 100), "--seed", args.seed]
    output = subprocess.check_output(list(map(str, command)), env=os.environ | OPEN_MPI, text=True)
    lines = [json.loads(line) for line in output.splitlines()]
    return {line["name"]: (line["microseconds"], line["result"]) for line in lines}


def in_twins_order(name, numbers):
    """The twin lists each of the top 16 beside its index; we list the values, then the indices."""
    start = {"top16": 0, "fused": 5}.get(name)
    if start is not None:
        pairs = zip(numbers[start : start + 16], numbers[start + 16 : start + 32])
        numbers[start : start + 32] = [number for pair in pairs for number in pair]
    return numbers


def run_tessel(args, values):
    """The same. The language has no clock, so this times the arrival of printed lines."""
    repeats, histograms = repeats_for(args, values, 5), repeats_for(args, 5 * values, 100)
    settings = dict(n=values * args.n, repeats=repeats, histogram_repeats=histograms, batches=BATCHES, seed=args.seed)
    if args.suite == "summaries":
        repeats = settings["repeats"] = settings.pop("histogram_repeats")
    command = [args.tessel, "run", HERE / f"{args.suite}.tsl", "-n", args.n, "--checkpoint", "off"]
    for name, value in settings.items():
        command += ["--set", f"{name}={value}"]
    arrivals, results = defaultdict(list), {}
    with tempfile.TemporaryFile("w+") as messages:
        with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, stderr=messages, text=True) as job:
            for line in job.stdout:
                name, results[line.split()[0]] = line.split(" ", 1)
                arrivals[name].append(time.monotonic())
        if job.returncode:
            messages.seek(0)
            sys.exit(messages.read())
    measured = {}
    for name, times in arrivals.items():
        gap = statistics.median(after - before for before, after in zip(times, times[1:]))
        numbers = [float(number) for number in NUMBER.findall(results[name])]
        each = 1e6 * gap / (histograms if name.startswith("histogram") else repeats)
        measured[name] = (each, in_twins_order(name, numbers))
    return measured


def agree(ours, theirs):
    """Counts and indices must be equal, and sums nearly so."""
    return len(ours) == len(theirs) and all(
        a == b or (b != round(b) and math.isclose(a, b, rel_tol=1e-9, abs_tol=1e-12))
        for a, b in zip(ours, theirs)
    )


def compare(args, values):
    pairs = defaultdict(list)
    for _ in range(args.repeats):
        theirs, ours = run_twin(args, values), run_tessel(args, values)
        for name, (microseconds, result) in ours.items():
            if not agree(result, theirs[name][1]):
                sys.exit(f"{name}: Tessel gives {result}, but the twin {theirs[name][1]}")
            pairs[name].append((microseconds, theirs[name][0]))

    print(f"\n{args.n} processes, {values:,} values each\n{'':20}{'Tessel':>10}{'MPI':>10}   ratio (range)")
    medians = []
    for name, times in pairs.items():
        ours, theirs = (statistics.median(side) for side in zip(*times))
        ratios = [a / b for a, b in times]
        medians.append(statistics.median(ratios))
        print(f"{name:20}{ours:10.1f}{theirs:10.1f}   {medians[-1]:.2f} ({min(ratios):.2f}-{max(ratios):.2f})")
    print(f"{'geometric mean':43}{statistics.geometric_mean(medians):.2f}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("values", type=int, nargs="*", help="for each process; with --summaries, a multiple of 500")
    parser.add_argument("--summaries", dest="suite", action="store_const", const="summaries", default="reductions")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("-n", type=int, default=len(os.sched_getaffinity(0)), help="processes")
    parser.add_argument("--repeats", type=int, default=3, help="pairs of runs")
    parser.add_argument("--batch", type=float, default=0.1, help="seconds, roughly")
    parser.add_argument("--tessel", default=HERE.parent / "build/bin/tessel")
    parser.add_argument("--twin", help="the twin, if it is built already")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as work:
        if not args.twin:
            args.twin = f"{work}/{args.suite}_mpi"
            subprocess.check_call(["make", "-s", "-C", HERE / "yardstick", f"OUT={work}", args.twin])
        for values in args.values or {"reductions": [1000, 1000000], "summaries": [50000, 4000000]}[args.suite]:
            compare(args, values)


if __name__ == "__main__":
    main()
