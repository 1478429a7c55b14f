#!/usr/bin/python3
"""Times equivalent spellings of random programs against one another, and compares their results.

A seed fixes a task and its formula. For each, this prints the slowest spelling's time over the fastest's.
"""

import argparse
import math
import statistics
import subprocess
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path

from tasks import TASKS, spell

COLUMNS, BATCHES, ELEMENTS_IN_A_BATCH = 500, 8, 20_000_000


def run(args: argparse.Namespace, program: Path) -> tuple[float, float]:
    """Gives the ns for an element and the last result. The language has no clock, so this times printed lines."""
    steps = max(2, ELEMENTS_IN_A_BATCH * args.n // (args.rows * COLUMNS))
    command = [args.tessel, "run", program, "-q", "-n", args.n, "--checkpoint", "off"]
    for name, value in {"n": args.rows, "m": COLUMNS, "steps": steps, "batches": BATCHES}.items():
        command += ["--set", f"{name}={value}"]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True) as job:
        lines = [(time.monotonic(), line) for line in job.stdout or []]
    if job.returncode:
        sys.exit(f"{program} failed")
    gap = statistics.median(after[0] - before[0] for before, after in pairwise(lines))
    return 1e9 * gap / (steps * args.rows * COLUMNS), float(lines[-1][1])


def compare(args: argparse.Namespace, seed: int, folder: Path) -> float:
    names = {}
    for number in range(args.spellings):
        program = folder / f"{seed}_{number}.tsl"
        names[program], text = spell(seed, number)
        program.write_text(text)
    times, expected = dict.fromkeys(names, math.inf), None
    for program in list(names) * args.repeats:
        each, result = run(args, program)
        expected = result if expected is None else expected
        if not math.isclose(result, expected, rel_tol=1e-7, abs_tol=1e-7):
            sys.exit(f"{program.name} gives {result}, but the plain spelling {expected}")
        times[program] = min(times[program], each)
    best = min(times.values())
    print(f"seed {seed}: {max(times.values()) / best:.2f}")
    for program, each in times.items():
        print(f"  {program.stem:8}{each:7.2f} ns {each / best:6.2f}  {names[program]}", flush=True)
    return max(times.values()) / best


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", type=int, nargs="*", default=range(len(TASKS)), help="by default one for each task")
    parser.add_argument("-n", type=int, default=1, help="processes")
    parser.add_argument("--rows", type=int, default=200, help=f"each of {COLUMNS} elements")
    parser.add_argument("--spellings", type=int, default=6)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--worst", type=float, default=math.inf, help="fail if a ratio is higher")
    parser.add_argument("--keep", type=Path, help="a folder for the programs")
    parser.add_argument("--tessel", default=Path(__file__).resolve().parents[2] / "build/bin/tessel")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as work:
        folder = args.keep or Path(work)
        folder.mkdir(parents=True, exist_ok=True)
        ratios = [compare(args, seed, folder) for seed in args.seeds]
    print(f"worst {max(ratios):.2f}; geometric mean {statistics.geometric_mean(ratios):.2f}")
    return int(max(ratios) > args.worst)


if __name__ == "__main__":
    sys.exit(main())
