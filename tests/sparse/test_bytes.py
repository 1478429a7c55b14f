"""The bytes that a product sends, as bench/sparse/bytes_sent.py counts them."""

import json
import sys
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
import scipy.sparse as sparse

from support import ROOT, TESSEL

sys.path.insert(0, str(ROOT / "bench/sparse"))
import bytes_sent  # noqa: E402
import matrices  # noqa: E402


def with_a_heavy_line(size=60_000):
    rows, columns = np.random.default_rng(1).integers(0, size, (2, 2 * size))
    rows[:size], columns[:size] = 7, np.arange(size)
    return sparse.coo_matrix((np.ones(2 * size), (rows, columns)), (size, size))


def with_empty_columns():
    """Only one in 400 of the cells of a 100^3 grid is ever touched."""
    rows, columns = np.random.default_rng(1).integers(0, [[5000], [2500]], (2, 40_000))
    return sparse.coo_matrix((np.ones(40_000), (rows, 400 * columns)), (5000, 100**3))


MATRICES = {
    "banded": lambda: matrices.banded(20_000, 201),
    "graph": lambda: matrices.graph(13),
    "heavy row": with_a_heavy_line,
    "heavy column": lambda: with_a_heavy_line().T,
    "empty columns": with_empty_columns,
}


@pytest.mark.parametrize("name", MATRICES)
def test_a_product_sends_what_its_placement_needs_and_less_than_twice_a_plain_split(tessel, name):
    matrix = MATRICES[name]().tocsr()
    sparse.save_npz(tessel.directory / "A.npz", matrix, compressed=False)
    if matrix.shape[0] != matrix.shape[1]:
        (tessel.directory / "params.json").write_text(json.dumps(dict(nx=100, ny=100, nz=100)))
    *sent, needed, by_rows, by_columns = bytes_sent.count_bytes(
        SimpleNamespace(tessel=Path(TESSEL), n=7), tessel.directory
    )
    assert needed <= min(sent) and max(sent) <= min(1.25 * needed, 2 * by_rows, 2 * by_columns)
