"""DataFrames where a plain array is wanted."""

import sys

import pandas as pd

from support import ROOT, TESSEL

sys.path.insert(0, str(ROOT / "python"))
import tessel as package


def test_columns_that_are_numbers_need_not_agree(monkeypatch):
    monkeypatch.setenv("TESSEL", str(TESSEL))
    frames = [pd.DataFrame([[1.0, 2]], columns=[10, 20]), pd.DataFrame([[3.0, 4]], columns=[30, 40])]
    assert package.run("input a: [0..?, 0..?, 0..?] f64\nprint sum(a)\n", {"a": frames}, processes=2).printed == "10\n"
