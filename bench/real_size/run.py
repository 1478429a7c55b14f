#!/usr/bin/python3
"""Runs the main job with the typical job's proportions at any size, checks it, and prints its counts.

    bench/real_size/run.py 256 -n 64 --simulate-machines 16
    bench/real_size/run.py 2714 -n 544 --hosts ...            the real size

Options that it does not know go to `tessel run`. The job runs twice, with 10 iterations and with more, and the
counts of an iteration are the difference. The check takes about a minute for each 3e8 nonzeros.
"""

import argparse
import json
import sys
import tempfile
from pathlib import Path
from typing import Any, Sequence

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests"))
from rays import Survey, mistakes, program
from support import Tessel

FEW = 10
BYTES_A_NONZERO = 12  # In a file: a 32-bit column and a value.


def summary_of(tessel: Tessel, words: Sequence[Any], sums: dict[str, int]) -> dict[str, Any]:
    job = Path(tempfile.mkdtemp(dir=tessel.directory))
    result = tessel("run", tessel.write(program()), *words, "--profile", "--job", job, timeout=None)
    if wrong := mistakes(result.stdout, sums):
        raise SystemExit("wrong answers: " + "; ".join(wrong))
    return json.loads((job / "summary.json").read_text())


def counts(tessel: Tessel, survey: Survey, options: Sequence[Any], iterations: int, grid_first: bool = False) -> dict[str, float]:
    sums = survey.exact_sums()
    short, long = (summary_of(tessel, [*survey.settings(count, grid_first), *options], sums) for count in (FEW, iterations))
    each = {name: (long[name] - short[name]) / (iterations - FEW) for name in ("sent_bytes", "network_bytes", "max_received_bytes")}
    placing = [step for step in long["steps"] if step["kind"] == "prepare"]
    processes, matrix_bytes = len(long["busy_s"]), BYTES_A_NONZERO * sums["nonzeros"]
    return {
        "cells": survey.n**3,
        "nonzeros": sums["nonzeros"],
        "nonzero_imbalance": long["nonzero_imbalance"],
        "work_imbalance": long["work_imbalance"],
        "seconds an iteration": long["median_iteration_s"],
        "bytes sent an iteration": each["sent_bytes"],
        "of those, between machines": each["network_bytes"],
        "the most that a process receives in one, over the mean": each["max_received_bytes"] * processes / max(1, each["sent_bytes"]),
        "seconds to place A": sum(step["max_s"] for step in placing),
        "bytes sent to place A, over its file's": sum(step["sent_bytes"] for step in placing) / matrix_bytes,
        "bytes of the largest process": long["peak_memory_bytes"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False)
    parser.add_argument("width", type=int, help="of the grid, which is a cube")
    parser.add_argument("--rays", type=int, help="by default, enough for 0.217 nonzeros a cell")
    parser.add_argument("--iterations", type=int, default=40)
    parser.add_argument("--grid-first", action="store_true", help="use the grid before the first product")
    args, options = parser.parse_known_args()
    if args.iterations <= FEW:
        parser.error(f"--iterations must be over {FEW}")
    survey = Survey(args.width, args.rays) if args.rays else Survey.typical(args.width)
    with tempfile.TemporaryDirectory() as directory, Tessel(directory) as tessel:
        for name, value in counts(tessel, survey, options, args.iterations, args.grid_first).items():
            print(f"{name:56}{value:12.4g}")
    print("the answers are right")


if __name__ == "__main__":
    main()
