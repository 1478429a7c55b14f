#!/usr/bin/python3
"""Times Tessel's sparse products against PETSc's MatMult and MatMultTranspose, in turn.

Run it after scripts/build. Times are medians, and both answers are checked against SciPy's.
Planning is all that Tessel does between reading the matrix and the first product: placing the
nonzeros, moving them, assembling them and working out the messages. Both are given in products.
"""

import argparse
import math
import os
import statistics
import subprocess
import sys

import numpy as np
import scipy.sparse as sparse

import matrices

sys.path.insert(0, str(matrices.ROOT / "bench/yardstick"))
from versus import OPEN_MPI  # noqa: E402


def build_rival(work):
    flags = subprocess.check_output("pkg-config --cflags --libs PETSc".split(), text=True).split()
    source, rival = matrices.HERE / "products_petsc.cpp", work / "products_petsc"
    subprocess.run(["mpicxx.openmpi", "-O2", "-DOMPI_SKIP_MPICXX", source, "-o", rival, *flags], check=True)
    return rival


def save_for_petsc(matrix, path):
    with open(path, "wb") as file:
        for part in ([1211216, *matrix.shape, matrix.nnz], np.diff(matrix.indptr), matrix.indices):
            np.asarray(part, ">i4").tofile(file)
        matrix.data.astype(">f8").tofile(file)


def run_petsc(args, rival, path, transposed):
    crowded = args.n > len(os.sched_getaffinity(0)) or os.environ.get("TESSEL_PIN") == "0"
    placement = "--oversubscribe --bind-to none" if crowded else "--use-hwthread-cpus --bind-to hwthread"
    command = ["mpirun.openmpi", "-n", args.n, *placement.split(), rival, path, args.repeats, int(transposed)]
    output = subprocess.check_output(list(map(str, command)), env=os.environ | OPEN_MPI, text=True)
    return map(float, output.split())


def compare(args, rival, directory, matrix, transposed):
    expected = np.linalg.norm(matrix.sum(axis=0 if transposed else 1))
    ours, theirs, setups, readings = [], [], [], []
    for _ in range(args.runs):
        finished, our_norm = matrices.run_tessel(args, directory, args.repeats, transposed)
        seconds, their_norm = run_petsc(args, rival, directory / "A.petsc", transposed)
        if not all(math.isclose(norm, expected, rel_tol=1e-9) for norm in (our_norm, their_norm)):
            sys.exit(f"wrong answer: Tessel {our_norm}, PETSc {their_norm}, SciPy {expected}")
        ours.append(finished["solve_s"] / args.repeats)
        theirs.append(seconds)
        setups.append(finished["setup_s"])
        readings.append(matrices.run_program(args, "read.tsl", directory)[0]["setup_s"])
    ratios = [a / b for a, b in zip(ours, theirs)]
    our, their, setup, reading, ratio = map(statistics.median, (ours, theirs, setups, readings, ratios))
    print(
        f"| {directory.name} | {'A^T x' if transposed else 'A x'} | {our * 1e6:.0f} | {their * 1e6:.0f} "
        f"| {ratio:.2f} ({min(ratios):.2f}-{max(ratios):.2f}) | {reading / our:.0f} | {(setup - reading) / our:.0f} |",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    matrices.add_options(parser)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--repeats", type=int, default=1000)
    args = parser.parse_args()
    args.work.mkdir(parents=True, exist_ok=True)
    rival = build_rival(args.work)
    print("| Matrix | Product | Tessel, us | PETSc, us | Ratio | Reading | Planning |\n|---|---|---|---|---|---|---|")
    for name in args.names:
        directory = matrices.prepare(name, args.work)
        matrix = sparse.load_npz(directory / "A.npz").tocsr()
        matrix.sort_indices()
        save_for_petsc(matrix, directory / "A.petsc")
        for transposed in (False, True):
            compare(args, rival, directory, matrix, transposed)


if __name__ == "__main__":
    main()
