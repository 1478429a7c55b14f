#!/usr/bin/python3
"""Compares the bytes that a product sends with what its placement needs, and with two textbook splits.

Tessel's are the difference between a long run and a short one. The others are counted here. It fails
if Tessel sends over 1.25 times what is needed, or twice what the better split does. It needs
scripts/build --tests. A side of a few thousand positions, like the rays of `latency`, is summed whole in
a reduction round to save a step, and does not meet these limits.
"""

import argparse
import subprocess
import sys

import numpy as np
import scipy.sparse as sparse

import matrices


def values_for_split(matrix, parts):
    """Values sent when whole rows are dealt out in runs with equal nonzeros.

    A part needs each column that it touches and does not own. A square matrix's columns are owned
    like its rows, and any other's in equal runs.
    """
    matrix = matrix.tocsr()
    rows, columns = matrix.shape
    edges = np.searchsorted(matrix.indptr, np.arange(parts + 1) * matrix.nnz / parts)
    owned = edges if rows == columns else np.arange(parts + 1) * columns // parts
    count = 0
    for part in range(parts):
        touched = np.unique(matrix.indices[matrix.indptr[edges[part]] : matrix.indptr[edges[part + 1]]])
        count += np.count_nonzero((touched < owned[part]) | (touched >= owned[part + 1]))
    return count


def values_for_placement(args, directory, matrix):
    """The distinct pairs of a row or column and a tile that touches it but does not own it."""
    tool = args.tessel.resolve().parents[1] / "tests/print_placement"
    command = [tool, directory / "A.npz", args.n, *matrices.grid_of(directory).values()]
    numbers = np.frombuffer(subprocess.check_output(list(map(str, command))), np.int32)
    holders, *owners = np.split(numbers, [matrix.nnz, matrix.nnz + matrix.shape[0]])
    entries = matrix.tocoo()
    count = 0
    for positions, owner in zip((entries.row, entries.col), owners):
        remote = owner[positions] != holders
        count += len(np.unique(positions[remote].astype(np.int64) * args.n + holders[remote]))
    return count


def count_bytes(args, directory):
    """Returns the bytes of A x, of A^T x, that are needed, of a row split and of a column split."""
    sent = []
    for transposed in (False, True):
        short, long = (matrices.run_tessel(args, directory, n, transposed)[0] for n in (2, 12))
        sent.append((long["sent_bytes"] - short["sent_bytes"]) // 10)
    matrix = sparse.load_npz(directory / "A.npz").tocsr()
    matrix.sum_duplicates()
    matrix.eliminate_zeros()
    splits = [8 * values_for_split(side, args.n) for side in (matrix, matrix.T)]
    return *sent, 8 * values_for_placement(args, directory, matrix), *splits


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    matrices.add_options(parser)
    args = parser.parse_args()
    print("| Matrix | A x | A^T x | Needed | Row split | Column split | Over needed | Over the better split |")
    print("|---|---|---|---|---|---|---|---|")
    passed = True
    for name in args.names:
        counts = count_bytes(args, matrices.prepare(name, args.work))
        over_needed, over_split = (max(counts[:2]) / max(1, least) for least in (counts[2], min(counts[3:])))
        passed &= over_needed <= 1.25 and over_split <= 2
        columns = " | ".join(f"{count:,}" for count in counts)
        print(f"| {name} | {columns} | {over_needed:.2f} | {over_split:.2f} |", flush=True)
    sys.exit(not passed)


if __name__ == "__main__":
    main()
