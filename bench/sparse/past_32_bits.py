#!/usr/bin/python3
"""Checks products past 2^31 nonzeros, and past 2^32 cells of a dense vector.

Not for CI: the first needs 18 GB of disk and 90 GB of memory, and the second 20 GB of memory.
"""

import argparse
import subprocess
import tempfile
import zipfile
from pathlib import Path

import numpy as np
import scipy.sparse as sparse

import matrices

# Every sum is a small whole number, so f32 is exact.
PROGRAM = """
param rows, columns: int
region Rows = [0..rows]
region Columns = [0..columns]
input A: [Rows, Columns] f32
var x: [Columns] f32
var y: [Rows] f32
[j in Columns] x = f32(j % 7)
x[5] = 5                               // So that x is really stored.
[i in Rows] y = sum[j in Columns](A[i, j] * x[j])
[j in Columns] x = sum[i in Rows](A[i, j] * f32(i % 3))
print sum[j in Columns](int(x) * (j % 1009))
output y
"""


def expected_of(rows, columns, values):
    """For entries given as a row of `columns` and `values` for each of `rows`."""
    values = values.astype(np.int64)
    return (values * (columns % 7)).sum(1), int((values * (columns % 1009)).sum(1) @ (rows % 3))


def many_nonzeros(path, shape=(8_400_000, 8_400_000 + 2048), width=256, batch=20_000):
    """Writes a CSR file a batch at a time. Rows repeat their values every 21 columns."""

    def batches():
        for first in range(0, shape[0], batch):
            rows = np.arange(first, first + batch, dtype=np.int32)
            yield rows, rows[:, None] + np.arange(width, dtype=np.int32) * 5

    def stream(name, dtype, parts):
        with archive.open(name + ".npy", "w", force_zip64=True) as file:
            header = dict(descr=dtype, fortran_order=False, shape=(shape[0] * width,))
            np.lib.format.write_array_header_1_0(file, header)
            for part in parts:
                file.write(np.ascontiguousarray(part, dtype).data.cast("B"))

    values = np.tile(np.arange(width, dtype=np.float32) % 21 + 1, (batch, 1))
    np.savez(path, format=b"csr", shape=shape, indptr=np.arange(shape[0] + 1) * width)
    with zipfile.ZipFile(path, "a") as archive:
        stream("indices", "<i4", (columns for _, columns in batches()))
        stream("data", "<f4", (values for _ in range(shape[0] // batch)))

    # Both results repeat from row to row, every 3 * 7 * 1009 rows.
    rows = np.arange(21 * 1009)
    columns = rows[:, None] + np.arange(width) * 5
    y, whole = expected_of(rows, columns, values[:1])
    periods, rest = divmod(shape[0], len(rows))
    return shape, np.resize(y, shape[0]), periods * whole + expected_of(rows[:rest], columns[:rest], values[:1])[1]


def many_cells(path, shape=(10_000, 4_400_000_000), width=100):
    random = np.random.default_rng(1)
    rows = np.arange(shape[0])
    columns = random.integers(0, shape[1], (shape[0], width))
    values = random.integers(1, 50, columns.shape).astype(np.float32)
    sparse.save_npz(path, sparse.coo_matrix((values.ravel(), (rows.repeat(width), columns.ravel())), shape))
    return shape, *expected_of(rows, columns, values)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["many_nonzeros", "many_cells"])
    parser.add_argument("-n", type=int, default=32)
    parser.add_argument("--tessel", type=Path, default=matrices.ROOT / "build/bin/tessel")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        work = Path(name)
        (rows, columns), y, checksum = globals()[args.case](work / "A.npz")
        (work / "program.tsl").write_text(PROGRAM)
        command = [args.tessel, "run", work / "program.tsl", "-n", args.n, "--input", work, "--output", work]
        command += ["--set", f"rows={rows}", "--set", f"columns={columns}", "--events", work / "events"]
        printed = subprocess.check_output(list(map(str, command)))
        assert int(printed) == checksum and (np.load(work / "y.npy") == y).all(), "a wrong answer"
        print("right:", (work / "events").read_text().splitlines()[-1])


if __name__ == "__main__":
    main()
