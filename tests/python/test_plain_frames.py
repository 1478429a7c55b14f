"""pandas's and SciPy's objects where a plain array is wanted."""

import sys

import pandas as pd
import pytest
import scipy.sparse

from support import ROOT, TESSEL

sys.path.insert(0, str(ROOT / "python"))
import tessel as package


@pytest.mark.parametrize("value, rank, total", [
    ([pd.DataFrame([[1.0, 2]], columns=[10, 20]), pd.DataFrame([[3.0, 4]], columns=[30, 40])], 3, 10),
    (scipy.sparse.coo_matrix(([True, True], ([0, 0], [1, 1])), (2, 2)), 2, 1),
], ids=["columns that are numbers", "a mask that lists a cell twice"])
def test_they_give_their_numbers(monkeypatch, value, rank, total):
    monkeypatch.setenv("TESSEL", str(TESSEL))
    program = f"input a: [{', '.join(['0..?'] * rank)}] f64\nprint sum(a)\n"
    assert package.run(program, {"a": value}, processes=2).printed == f"{total}\n"
