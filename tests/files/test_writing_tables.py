"""Tables as outputs, against what NumPy reads."""

import numpy as np
import pytest
from copying import DTYPES, copy, read, refusal


@pytest.mark.parametrize("ending, separator", [("csv", ","), ("tsv", "\t"), ("txt", None)])
@pytest.mark.parametrize("element, values", [
    ("f64", np.random.default_rng(0).standard_normal((3000, 17)) * 10.0 ** np.arange(-160, 180, 20)),
    ("f64", [[np.nan, np.nan], [np.inf, -0.0], [5e-324, -np.inf]]), ("f64", [[1.234, 12.125]]), ("f64", [1.234, np.nan]),
    ("f32", np.random.default_rng(0).standard_normal((500, 6)) * 10.0 ** np.arange(-10, 20, 5)),
    ("int", [[12, 500], [1, 250]]), ("int", [-2**63, 2**63 - 1]), ("bool", [[True, False]])])
def test_every_number_comes_back(tmp_path, ending, separator, element, values):
    values, table = np.array(values, DTYPES[element]), tmp_path / f"a.{ending}"
    np.save(tmp_path / "a.npy", values)
    copy(tmp_path / "a.npy", table, values.shape, element, by="runs", parts=3)
    np.testing.assert_array_equal(np.loadtxt(table, values.dtype, delimiter=separator).reshape(values.shape), values)
    np.testing.assert_array_equal(read(table, values.shape, element), values)


def test_records_get_a_header_and_are_read_back(tessel):
    printed = tessel("run", "-n", 3, "--simulate-machines", 2, tessel.write("""
        record Pick { event: i32, time: f64, is_good: bool, at_depth: f32[2] }
        var picks: [0..2] Pick
        [i in 0..2] picks = Pick(i32(i), i / 8, i > 0, [f32(0.1), f32(i)])
        write picks to "again.csv"
        input again: [0..?] Pick
        print again[1]""")).stdout
    assert (tessel.directory / "again.csv").read_text() == "event,time,is_good,at_depth[0],at_depth[1]\n0,0,0,0.1,0\n1,0.125,1,0.1,1\n"
    assert printed == "Pick{event = 1, time = 0.125, is_good = true, at_depth = [0.1, 1]}\n"


@pytest.mark.parametrize("shape, element, said", [([2, 2, 2], "f64", "in 3 dimensions"), ([2], "c128", "no complex numbers")])
def test_what_has_no_rows_and_columns_is_refused(tmp_path, shape, element, said):
    np.save(tmp_path / "a.npy", np.ones(shape))
    assert said in refusal(tmp_path / "a.npy", shape, element, target=tmp_path / "a.csv")


@pytest.mark.parametrize("element, value", [("(int, f64, bool)", "(2^62 + i, i / 8, i > 0)"), ("(f64, f64)", "(i, 0.1)"),
                                            ("f64[2, 2]", "[[0.5, 1], [2.0, f64(i)]]"), ("(int, (a: f64, b: int))", "(i, (0.1, 7))"),
                                            ("(a: f64, b: int)[2]", "[(a = 0.5, b = i), (a = 1.5, b = 7)]")])
def test_elements_without_names_are_read_back(tessel, element, value):
    assert tessel("run", "--interpret", tessel.write(f"""
        var first: [0..3] {element}
        [i in 0..3] first = {value}
        write first to "again.csv"
        input again: [0..?] {element}
        print size(again), "{{again[2]}}" == "{{first[2]}}"
        """)).stdout == "3 true\n"


@pytest.mark.parametrize("values", [[], np.zeros((0, 3)), [0, 0.5], [[0, 1], [5, 7]], [[0, 1, 2], [0.5, 0.5, 0.5]]], ids=str)
@pytest.mark.parametrize("ending", ["csv", "tsv", "txt"])
def test_what_is_written_is_not_doubted(tmp_path, ending, values):
    values = np.array(values, float)
    np.save(tmp_path / "a.npy", values)
    copy(tmp_path / "a.npy", tmp_path / f"a.{ending}", values.shape)
    np.testing.assert_array_equal(read(tmp_path / f"a.{ending}", values.shape), values, strict=True)
