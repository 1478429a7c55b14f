#!/usr/bin/python3
"""Compares the bytes that a product sends with those of the two textbook placements.

Tessel's are the difference between a long run and a short one. The others are counted here, from
the matrix alone. It fails if Tessel sends more than twice the better of the two.
"""

import argparse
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


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    matrices.add_options(parser)
    args = parser.parse_args()
    print("| Matrix | Tessel, A x | A^T x | Row split | Column split | Over the better | Imbalance |")
    print("|---|---|---|---|---|---|---|")
    worst = 0
    for name in args.names:
        directory = matrices.prepare(name, args.work)
        sent = []
        for transposed in (False, True):
            short, long = (matrices.run_tessel(args, directory, n, transposed)[0] for n in (2, 12))
            sent.append((long["sent_bytes"] - short["sent_bytes"]) // 10)
        matrix = sparse.load_npz(directory / "A.npz")
        splits = [8 * values_for_split(side, args.n) for side in (matrix, matrix.T)]
        ratio = max(sent) / max(1, min(splits))
        worst = max(worst, ratio)
        counts = " | ".join(f"{count:,}" for count in sent + splits)
        print(f"| {name} | {counts} | {ratio:.2f} | {long['nonzero_imbalance']:.2f} |", flush=True)
    sys.exit(worst > 2)


if __name__ == "__main__":
    main()
