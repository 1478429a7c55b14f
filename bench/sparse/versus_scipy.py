#!/usr/bin/python3
"""Times the programs of solvers/ against their SciPy twins, in turn, and checks their answers.

A trip's time is the difference between a long run and a short one, so it leaves out reading and
planning. Those are in the short run's time. Each time is the least of several runs.
"""

import argparse
import json
import math
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import scipy.sparse as sparse

import twins

HERE = Path(__file__).resolve().parent
FEW_TRIPS = 3
OF_TWO_MATRICES = ("triangles", "square")


def make_matrix(size, per_row=16):
    """Besides the diagonal, most entries lie near it and one in eight lies anywhere."""
    random = np.random.default_rng(1)
    rows = np.repeat(np.arange(size), per_row - 1)
    near = (rows + random.integers(-1000, 1000, rows.size)) % size
    columns = np.where(random.random(rows.size) < 1 / 8, random.integers(0, size, rows.size), near)
    scattered = sparse.coo_matrix((random.random(rows.size), (rows, columns)), (size, size))
    return (scattered + sparse.identity(size)).tocsr()


def run_tessel(args, name, directory, trips):
    command = [args.tessel, "run", HERE / "solvers" / f"{name}.tsl", "-n", args.n, "--input", directory]
    with tempfile.NamedTemporaryFile("r") as events:
        command += ["--set", f"trips={trips}", "--events", events.name]
        result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
        if result.returncode != 0:
            sys.exit(result.stderr)
        finished = json.loads(events.readlines()[-1])
    return finished["solve_s"], finished["setup_s"], float(result.stdout)


def run_scipy(name, matrix, trips):
    twin = getattr(twins, name)(matrix)
    for _ in range(FEW_TRIPS):
        next(twin)
    start = time.perf_counter()
    for _ in range(trips):
        answer = next(twin)
    return (time.perf_counter() - start) / trips, answer()


def compare(args, name, directory):
    """Returns Tessel's seconds a trip, SciPy's, and Tessel's for the short run."""
    trips = max(2, args.trips // 20) if name in OF_TWO_MATRICES else args.trips
    matrix = sparse.load_npz(directory / "A.npz")
    short, long, whole, theirs = [], [], [], []
    for _ in range(args.runs):
        solving, setting_up, _ = run_tessel(args, name, directory, FEW_TRIPS)
        short.append(solving), whole.append(solving + setting_up)
        solving, _, ours = run_tessel(args, name, directory, FEW_TRIPS + trips)
        seconds, expected = run_scipy(name, matrix, trips)
        long.append(solving), theirs.append(seconds)
        if not math.isclose(ours, expected, rel_tol=1e-9):
            sys.exit(f"wrong answer from {name}: Tessel {ours}, SciPy {expected}")
    return (min(long) - min(short)) / trips, min(theirs), min(whole)


def main():
    everything = sorted(path.stem for path in (HERE / "solvers").glob("*.tsl"))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=everything)
    parser.add_argument("-n", type=int, default=1)
    parser.add_argument("--size", type=int, default=100_000)
    parser.add_argument("--trips", type=int, default=100)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--tessel", type=Path, default=HERE.parents[1] / "build/bin/tessel")
    args = parser.parse_args()
    print("| Program | Tessel, ms a trip | SciPy | Ratio | In plain products | Reading and three trips, ms |")
    print("|---|---|---|---|---|---|")
    with tempfile.TemporaryDirectory() as directory:
        sparse.save_npz(Path(directory, "A.npz"), make_matrix(args.size), compressed=False)
        plain = None
        for name in ["product", *(name for name in args.names if name != "product")]:
            ours, theirs, start = compare(args, name, Path(directory))
            plain = plain or ours
            print(
                f"| {name} | {ours * 1e3:.2f} | {theirs * 1e3:.2f} | {ours / theirs:.2f} "
                f"| {ours / plain:.1f} | {start * 1e3:.0f} |",
                flush=True,
            )


if __name__ == "__main__":
    main()
