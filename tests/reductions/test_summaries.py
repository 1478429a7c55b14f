"""Histograms, top-k and moments along rows, along columns and by key, alone and in one pass, against NumPy."""

import re

import numpy as np
import pytest

HEAD = """
region Rows = [0..?]
region Columns = [0..?]
input x: [Rows, Columns] f64
"""


def run(tessel, text, inputs, *options, **settings):
    for name, values in inputs.items():
        np.save(tessel.directory / f"{name}.npy", values)
    tessel("run", tessel.write(HEAD + text), "--input", ".", "--output", "out", *options, **settings)
    return {path.stem: np.load(path) for path in (tessel.directory / "out").glob("*.npy")}


def awkward(shape):
    """With many ties, and some NaNs and infinities."""
    random = np.random.default_rng(7)
    x = np.round(random.normal(size=shape) * 8) / 16
    return np.where(random.random(shape) < 0.02, random.choice([np.nan, np.inf, -np.inf], shape), x)


@pytest.mark.parametrize("k", [1, 7, 32, 33])
def test_the_best_of_each_column_and_row_put_nan_first_and_ties_by_index(tessel, k):
    text = f"""
var top: [Columns] int[{k}]
var bottom: [Rows] int[{k}]
fn places<K>(best: (value: f64, index: int)[K]) {{ var all: int[K]; for j in 0..K {{ all[j] = best[j].index }}; return all }}
[j in Columns] top = places(top_k({k})[i in Rows](x[i, j]))
[i in Rows] bottom = places(bottom_k({k})[j in Columns](x[i, j]))
output top, bottom"""

    def best(lines):
        order = [sorted(range(len(line)), key=lambda i: (0, 0) if np.isnan(line[i]) else (1, -line[i])) for line in lines]
        return [(places + [-1] * k)[:k] for places in order]

    for shape, processes in ((300, 131), 1), ((300, 131), 3), ((5, 3), 2):
        x = awkward(shape)
        found = run(tessel, text, {"x": x}, "-n", processes)
        assert found["top"].tolist() == best(x.T)
        assert found["bottom"].tolist() == best(-x)


@pytest.mark.parametrize("bins", [16, 512])
def test_a_histogram_of_each_column(tessel, bins):
    text = f"""
var all, some: [Columns] int[{bins}]
[j in Columns] all = histogram({bins}, -1, 1)[i in Rows](x[i, j])
[j in Columns] some = histogram({bins}, -1, 1)[i in Rows where j < i](x[i, j])
output all, some"""
    x = awkward((300, 131))

    def counts(column):
        return np.histogram(np.clip(column[~np.isnan(column)], -1, 1), bins, (-1, 1))[0].tolist()

    for processes in 1, 3:
        found = run(tessel, text, {"x": x}, "-n", processes)
        assert found["all"].tolist() == [counts(column) for column in x.T]
        assert found["some"].tolist() == [counts(column[j + 1 :]) for j, column in enumerate(x.T)]


SEVERAL = """
var total, most: [Rows] f64
var spread, last, least: [Columns] f64
reduction latest(v: f64) noncommutative {
  state { value: f64; seen: bool }
  accumulate { assert v < 100, "too large"; value = v; seen = true }
  combine(right) { if right.seen { state = right } }
  finalize { return value }
}
[i in Rows] total = mean[j in Columns](x[i, j])
[j in Columns] spread = variance[i in Rows](x[i, j])
[i in Rows] most = max[j in Columns](x[i, j])
[j in Columns] last = latest[i in Rows](x[i, j])
[j in Columns] least = bottom_k(3)[i in Rows](x[i, j])[2].value
output total, most, spread, last, least"""


@pytest.mark.parametrize("shape, environment", [((3001, 70), {}), ((41, 13), {"TESSEL_LOW_THRESHOLDS": "1"})], ids=["large", "small"])
def test_reductions_that_share_a_pass_keep_their_bits(tessel, shape, environment):
    x = np.random.default_rng(3).normal(size=shape)
    wanted = {"total": x.mean(1), "most": x.max(1), "spread": x.var(0), "last": x[-1], "least": np.sort(x, 0)[2]}
    for tiles in 1, 4:
        apart = run(tessel, SEVERAL, {"x": x}, "--tiles", tiles, "-n", 1, "--no-fusion", env=environment)
        together = run(tessel, SEVERAL, {"x": x}, "--tiles", tiles, "-n", min(tiles, 3), env=environment)
        for name, values in wanted.items():
            assert together[name].tobytes() == apart[name].tobytes()
            np.testing.assert_allclose(together[name], values, atol=1e-12)
    told = tessel("explain", "program.tsl").stdout
    assert re.search(r"mean along dimensions\n.*max along", told) and told.count("one pass, a band of Rows") == 1 and told.count(" over [Rows, Columns]") == 4 and "one pass over [Rows" not in told


def test_an_error_in_a_shared_pass_is_reported(tessel):
    x = np.zeros((3001, 70))
    x[40, 5] = 200
    np.save(tessel.directory / "x.npy", x)
    for processes in 1, 2:
        failed = tessel("run", tessel.write(HEAD + SEVERAL), "--input", ".", "--output", "out", "-n", processes, status=1)
        assert "too large" in failed.stderr


def test_runs_of_one_key_take_each_element_once(tessel):
    text = """
input key: [Rows, Columns] int
var total, rises, spread: [0..200] f64
reduction signed(v: f64) commutative {
  state { up, down, n: f64 }
  accumulate { if v > 0 { up += v } else { down += 2 * v }; n += if v > 3 then 2 else 1 }
  combine(right) { up += right.up; down += right.down; n += right.n }
  finalize { return up + down + n }
}
[0..200] total = sum[Rows, Columns per key](x)
[0..200] rises = signed[Rows, Columns per key](x)
[0..200] spread = variance[Rows, Columns per key](x)
output total, rises, spread"""
    random = np.random.default_rng(5)
    lengths = random.choice([1, 7, 40, 47, 48, 49, 100, 600, 1500], 1200)
    key = np.repeat(np.arange(1200) * 37 % 200, lengths)[: 100 * 2003].reshape(100, 2003)
    key[::7, 29::131] = 3  # Inside what looks like a run from its ends and its middle.
    x = random.integers(-9, 9, key.shape).astype(float)
    found = run(tessel, text, {"x": x, "key": key}, "--tiles", 3, "-n", 2)
    assert found["total"].tolist() == np.bincount(key.ravel(), x.ravel()).tolist()
    assert found["rises"].tolist() == np.bincount(key.ravel(), (np.where(x > 0, x, 2 * x) + 1 + (x > 3)).ravel()).tolist()
    np.testing.assert_allclose(found["spread"], [x[key == k].var() for k in range(200)], atol=1e-12)
    assert found["spread"].tobytes() == run(tessel, text, {}, "--tiles", 3, "-n", 3, "--no-fusion")["spread"].tobytes()


def test_a_named_constant_needs_no_check(tessel):
    program = tessel.write("""
let prime = 7
reduction modular(v: int) commutative {
  state { total: int }
  accumulate { total = (total + v) % prime }
  combine(right) { total = (total + right.total) % prime }
}
print modular[i in 0..100](i)""")
    assert tessel("run", program, "-n", 2).stdout == f"{4950 % 7}\n"
    assert "tk::nonzero" not in tessel("explain", program, "--kernels").stdout
