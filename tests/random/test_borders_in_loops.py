"""Loops that read what they store, through every border, against a model in Python."""

import itertools
import random

import pytest
from compare import QUICK_COMPILER

N = 7
FOLDS = {
    "0": lambda i: i,
    "clamp": lambda i: min(max(i, 0), N - 1),
    "wrap": lambda i: i % N,
    "reflect": lambda i: min(i % (2 * N), 2 * N - 1 - i % (2 * N)),
}
CELLS = list(itertools.product(range(N), repeat=2))
# A nest, its subscripts, and the cells that each of its trips stores at once.
NESTS = [
    ("for d in 0..2 * n - 1 { [i in max(0, d - n + 1)..min(d + 1, n)] STORE }", ("i", "d - i"), sum),
    ("for d in 1 - n..n { [i in max(0, -d)..min(n - d, n)] STORE }", ("i", "d + i"), lambda cell: cell[1] - cell[0]),
    ("for j in 0..n { [i in 0..n] STORE }", ("i", "j"), lambda cell: cell[1]),
    ("for i in reverse 0..n { [j in 0..n] STORE }", ("i", "j"), lambda cell: -cell[0]),
    ("for i in 0..n { for j in 0..n { STORE } }", ("i", "j"), lambda cell: cell),
]


def checksum(fold, trip_of, shifts):
    table = {(i, j): 10 * i + j for i, j in CELLS}

    def new(i, j):
        return (1 + sum(table.get((fold(i + a), fold(j + b)), 0) for a, b in shifts)) & 1023

    for _, cells in itertools.groupby(sorted(CELLS, key=trip_of), trip_of):
        table.update({cell: new(*cell) for cell in cells})
    return sum(value * (1 + N * i + j) for (i, j), value in table.items())


@pytest.mark.parametrize("seed", range(2))
def test_a_trip_reads_all_before_it_writes(tessel, seed):
    rng = random.Random(seed)
    lines, meant = [f"param n = {N}"], []
    for border, (nest, (i, j), trip_of) in itertools.product(FOLDS, NESTS):
        shifts = [(rng.randint(-2, 2), rng.randint(-2, 2)) for _ in range(2)]
        if j == "j" and rng.random() < 0.7:  # Along each index's own row, as a private loop needs.
            shifts = [(a * ("for i" in nest), b * ("for j" in nest)) for a, b in shifts]
        reads = " + ".join(f"T[{i} + {a}, {j} + {b}]" for a, b in shifts)
        lines += [
            f"iterate once in 0..1 {{\nvar T: [0..n, 0..n] int border {border}",
            "[(i, j) in region_of(T)] T = 10 * i + j",
            nest.replace("STORE", f"T[{i}, {j}] = (1 + {reads}) & 1023"),
            "print sum[(i, j) in region_of(T)](T * (1 + n * i + j))\n}",
        ]
        meant.append(str(checksum(FOLDS[border], trip_of, shifts)))
    for processes in (1, 3):
        result = tessel("run", tessel.write("\n".join(lines)), "-n", processes, env={"TESSEL_CXX": QUICK_COMPILER})
        assert result.stdout.split() == meant
