#!/usr/bin/python3
"""Compares random programs with their NumPy twins. See README.md.

    tests/oracle/campaign.py 1000 2000          try the seeds 1000 to 1999
    tests/oracle/campaign.py 1234 --keep DIR    replay one; if it differs, shrink it and leave it in DIR
    tests/oracle/campaign.py 0 20000 --names    try statements without subscripts, from names.py
"""

import argparse
import os
import shutil
import sys
import tempfile
import traceback
from multiprocessing import Pool
from pathlib import Path

if __name__ == "__main__":
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    sys.path[0] = str(Path(__file__).resolve().parents[1])

from oracle.comparing import Runner, draw_compiler, draw_trials
from oracle.names import try_names
from oracle.programs import generate


def try_seed(tessel, seed, directory, shrinking=False, compiler=None):
    """Gives None if all is well, and otherwise what differed."""
    program = generate(seed)
    runner = Runner(tessel, directory, compiler or draw_compiler(seed, program))
    for trial in draw_trials(seed, program):
        if difference := runner.find_difference(program, trial):
            return f"seed {seed}: {runner.shrink(program, trial, difference) if shrinking else difference}"


def attempt(task):
    arguments, seed = task
    with tempfile.TemporaryDirectory() as directory:
        try:
            shrinking = arguments.keep and not arguments.no_shrink
            if arguments.names:
                failure, _ = try_names(arguments.tessel.resolve(), seed, Path(directory))
            else:
                failure = try_seed(arguments.tessel.resolve(), seed, Path(directory), shrinking, arguments.compiler)
        except Exception:
            failure = f"seed {seed}: the oracle itself failed\n{traceback.format_exc()}"
        if failure and arguments.keep:
            Path(directory, "failure.txt").write_text(failure)
            shutil.copytree(
                directory, arguments.keep / str(seed), ignore=shutil.ignore_patterns("cache"), dirs_exist_ok=True
            )
        return failure


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("first", type=int)
    parser.add_argument("end", type=int, nargs="?")
    parser.add_argument("--step", type=int, default=1, help="13 keeps to one theme")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--keep", type=Path, help="where to leave the programs that differ")
    parser.add_argument("--compiler", help="for every program's kernels; g++ optimises them all")
    parser.add_argument("--names", action="store_true", help="draw statements whose arrays have no subscripts")
    parser.add_argument("--no-shrink", action="store_true")
    parser.add_argument("--tessel", type=Path, default=Path(__file__).parents[2] / "build/bin/tessel")
    arguments = parser.parse_args()
    seeds = range(arguments.first, arguments.end or arguments.first + 1, arguments.step)
    failures = 0
    with Pool(min(arguments.jobs, len(seeds))) as pool:
        for count, failure in enumerate(pool.imap_unordered(attempt, [(arguments, seed) for seed in seeds]), 1):
            failures += failure is not None
            if failure:
                print(failure, flush=True)
            if count % 100 == 0 or count == len(seeds):
                print(f"{count} programs, {failures} differed", flush=True)
    return failures > 0


if __name__ == "__main__":
    sys.exit(main())
