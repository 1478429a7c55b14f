#!/usr/bin/python3
"""Runs the yardstick's versus.py with checkpoints, and publishes what it measured.

Every pair of times goes to bench/results/main-job.json, from which the table in README.md is made.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
RESULTS = ROOT / "bench/results/main-job.json"
SHAPES = ["grid", "rays", "latency", "skew"]
PAIR = re.compile(r"(\w+): MPI ([\d.]+) s, Tessel ([\d.]+) s")


def measure(args):
    """Returns {shape: [[MPI's seconds, Tessel's], ...]}."""
    command = [ROOT / "bench/yardstick/versus.py", "-n", args.n, "--outer", args.outer]
    command += ["--repeats", args.repeats, "--checkpoints"]
    pairs = {shape: [] for shape in SHAPES}
    with subprocess.Popen(map(str, command), cwd=ROOT, stdout=subprocess.PIPE, text=True) as versus:
        for line in versus.stdout:
            print(line, end="", flush=True)
            if found := PAIR.match(line):
                pairs[found[1]].append([float(found[2]), float(found[3])])
    if versus.returncode:
        sys.exit("a run failed, so nothing was published")
    return pairs


def ratios(pairs):
    """Returns the median, least and greatest of Tessel's time over MPI's."""
    each = [ours / theirs for theirs, ours in pairs]
    return statistics.median(each), min(each), max(each)


def table(results):
    each = [ratios(results["pairs"][shape]) for shape in SHAPES]
    cells = ["**{:.2f}** ({:.2f}-{:.2f})".format(*ratio) for ratio in each]
    mean = statistics.geometric_mean(median for median, _, _ in each)
    return (
        f"| {' | '.join(f'`{shape}`' for shape in SHAPES)} | Geometric mean |\n{'|---' * (len(SHAPES) + 1)}|\n"
        f"| {' | '.join(cells)} | {mean:.2f} |\n\n{results['setting']}\n"
    )


def publish(results):
    readme = ROOT / "README.md"
    marked = re.compile(r"(<!-- scripts/bench -->\n).*(<!-- end -->)", re.S)
    readme.write_text(marked.sub(lambda old: old[1] + table(results) + old[2], readme.read_text()))
    print(table(results))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("-n", type=int, default=len(os.sched_getaffinity(0)), help="processes")
    parser.add_argument("--outer", type=int, default=40, help="passes of 200 iterations")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--redraw", action="store_true", help="publish the stored results again")
    args = parser.parse_args()
    if not args.redraw:
        processor = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
        results = {"pairs": measure(args)}
        results["setting"] = (
            f"Median (range) of {args.repeats} alternating runs of {200 * args.outer:,} iterations,"
            f" {args.n} processes, {processor[1] if processor else 'one machine'}."
        )
        RESULTS.parent.mkdir(exist_ok=True)
        RESULTS.write_text(json.dumps(results, indent=1) + "\n")
    publish(json.loads(RESULTS.read_text()))


if __name__ == "__main__":
    main()
