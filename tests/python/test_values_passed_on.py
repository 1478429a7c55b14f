"""What one run, or pandas, gives can be given to the next."""
import sys

import numpy as np
import pytest

from support import ROOT, TESSEL

sys.path.insert(0, str(ROOT / "python"))
import tessel as package  # noqa: E402

pandas = pytest.importorskip("pandas")


@pytest.fixture(autouse=True)
def command(monkeypatch):
    monkeypatch.setenv("TESSEL", str(TESSEL))


def test_a_finished_job_returns_its_outputs_after_a_move(tmp_path, monkeypatch):
    def run(project, a):
        (tmp_path / project).mkdir(exist_ok=True)
        monkeypatch.chdir(tmp_path / project)
        return package.run("input a: [0..?] f64\nvar u = a\niterate k in 0..3 { u += 1 }\noutput u", {"a": [a]}, job="job", processes=1)["u"].tolist()

    assert run("first", 1.0) == [4]
    (tmp_path / "first").rename(tmp_path / "kept")
    assert (run("first", 100.0), run("kept", 1.0), run("kept", 1.0)) == ([103], [4], [4])


def test_an_output_that_is_one_value_is_the_next_runs_parameter():
    first = package.run("output level = 2.5\noutput place = [1.0, 2.0]\noutput pick = (n = 3, t = 0.5)", interpret=True)
    second = "param level: f64, place: f64[2], pick: (n: int, t: f64)\nprint level, place, pick.n"
    assert package.run(second, params=first, interpret=True).printed == "2.5 [1, 2] 3\n"


def test_nullable_columns_and_rows_with_dates():
    frame = pandas.DataFrame({"t": pandas.Series([1.5, None], dtype="Float64"), "day": pandas.to_datetime(["2020", "2021"])})
    for value, element, field in (frame.t, "f64", ""), (list(frame.itertuples()), "(t: f64)", ".t"):
        np.testing.assert_array_equal(package.run(f"input a: [0..?] {element}\noutput t = a{field}", {"a": value}, interpret=True)["t"], [1.5, np.nan])
