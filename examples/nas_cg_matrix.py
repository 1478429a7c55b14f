"""Writes the matrix and parameters of a NAS CG class, for nas_cg.tsl.

    python3 nas_cg_matrix.py CLASS DIRECTORY

The benchmark defines its matrix by a serial stream of random numbers, so it is made here, once.
"""

import json
import sys
from pathlib import Path

import numpy as np
import scipy.sparse

CLASSES = {  # Unknowns, entries of each random vector, sweeps, shift.
    "S": (1400, 7, 15, 10),
    "W": (7000, 8, 15, 12),
    "A": (14000, 11, 15, 20),
    "B": (75000, 13, 75, 60),
    "C": (150000, 15, 75, 110),
}
SMALLEST_WEIGHT = 0.1


def random_numbers():
    state = 314159265
    while True:
        state = state * 5**13 % 2**46
        yield state / 2**46


def matrix(size, entries, shift):
    """A weighted sum of the outer products of sparse random vectors, with a shifted diagonal."""
    numbers = random_numbers()
    next(numbers)
    span = 1 << (size - 1).bit_length()
    vectors = scipy.sparse.lil_matrix((size, size))
    for row in range(size):
        vector = {}
        while len(vector) < entries:
            value, column = next(numbers), int(span * next(numbers))
            if column < size:
                vector.setdefault(column, value)
        vector[row] = 0.5
        vectors[row, list(vector)] = list(vector.values())
    weights = scipy.sparse.diags(SMALLEST_WEIGHT ** (np.arange(size) / size))
    return vectors.T @ weights @ vectors + (SMALLEST_WEIGHT - shift) * scipy.sparse.identity(size)


def main(name, directory):
    size, entries, sweeps, shift = CLASSES[name]
    directory = Path(directory)
    directory.mkdir(parents=True, exist_ok=True)
    scipy.sparse.save_npz(
        directory / "A.npz", matrix(size, entries, shift).tocsr(), compressed=False
    )
    (directory / "params.json").write_text(json.dumps({"shift": shift, "sweeps": sweeps}))


if __name__ == "__main__":
    if len(sys.argv) != 3 or sys.argv[1] not in CLASSES:
        sys.exit(f"{__doc__}\nThe classes are {', '.join(CLASSES)}.")
    main(*sys.argv[1:])
