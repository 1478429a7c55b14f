"""Long rows, crowded keys and the shortcuts of vector loops, against NumPy."""

import re

import numpy as np
import pytest

HEAD = """
region Rows = [0..?]
region Columns = [0..?]
input x: [Rows, Columns] f64
"""


def run(tessel, text, inputs, tiles=3):
    """Fusion and threads may change no bit."""
    for name, values in inputs.items():
        np.save(tessel.directory / f"{name}.npy", values)
    found = []
    for options in ["-n", 1, "--threads", 2, "--no-fusion"], ["-n", min(tiles, 2)]:
        tessel("run", tessel.write(HEAD + text), "--input", ".", "--output", "out", "--tiles", tiles, *options)
        found.append({path.stem: np.load(path) for path in (tessel.directory / "out").glob("*.npy")})
    np.testing.assert_equal(*found)
    return found[1]


def test_crowded_keys_take_each_element_once_though_some_blocks_run_twice(tessel):
    text = """
region Keys = [0..50]
var visits, rises: [Keys] int
var levels: [Keys] int[16]
var total, best: [Keys] f64
fn key_of(v: f64) -> int = int(v * 1000) % 50
[Keys] visits = count[Rows, Columns per key_of(x)](true)
[Keys] rises = count[Rows, Columns where x < 1 per key_of(x)](x > 0)
[Keys] levels = histogram(16, -1, 1)[Rows, Columns per key_of(x)](x)
[Keys] total = sum[Rows, Columns per key_of(x)](min(x, 5))
[Keys] best = bottom_k(3)[Rows, Columns per key_of(x)](x)[2].value
let whole = histogram(16, -1, 1)[Rows, Columns](x)
output visits, rises, levels, total, best, whole"""
    random = np.random.default_rng(11)
    x = random.normal(size=(301, 517))
    x[100:110] = 0.25  # A run of one key.
    x[random.random(x.shape) < 1e-4] = 2.0**50  # Too large for the short way to an int.
    key = (x * 1000).astype(np.int64) % 50

    def counts(values):
        return np.histogram(np.clip(values, -1, 1), 16, (-1, 1))[0].tolist()

    found = run(tessel, text, {"x": x})
    groups = [x[key == k] for k in range(50)]
    assert found["visits"].tolist() == [len(group) for group in groups]
    assert found["rises"].tolist() == [((group > 0) & (group < 1)).sum() for group in groups]
    assert found["levels"].tolist() == [counts(group) for group in groups]
    assert found["best"].tolist() == [np.sort(group)[2] for group in groups]
    assert found["whole"].tolist() == counts(x)
    np.testing.assert_allclose(found["total"], [np.minimum(group, 5).sum() for group in groups], atol=1e-9)


def test_lines_of_every_length_take_each_element_once(tessel):
    text = """
reduction digits(v: int) noncommutative {
  state { value, scale: int }
  identity { scale = 1 }
  accumulate { value = 3 * value + v; scale *= 3 }
  combine(right) { value = value * right.scale + right.value; scale *= right.scale }
  finalize { return value }
}
var total, most, band, spread: [Rows] f64
var number: [Rows] int
var classes: [0..5] f64
[i in Rows] total = sum[j in Columns](x[i, j])
[i in Rows] most = max[j in Columns](x[i, j]) + total
[i in Rows] band = sum[j in Columns where 3 * i < j and j < 9 * i](x[i, j])
[i in Rows] spread = variance[j in Columns](x[i, j] - total[i])
[i in Rows] number = digits[j in Columns](int(x[i, j]))
[0..5] classes = sum[i in Rows, j in Columns where i % 6 < 5 per i % 6](j * x[i, j])
let whole = variance(x)
output total, most, band, spread, number, classes, whole"""
    for length in 5, 48, 63, 64, 105, 511, 512, 1003:
        x = np.random.default_rng(length).integers(-999, 999, (37, length))
        i, j = np.indices(x.shape)
        found = run(tessel, text, {"x": x.astype(float)}, tiles=1 + length % 2)
        assert found["total"].tolist() == x.sum(1).tolist()
        assert found["most"].tolist() == (x.max(1) + x.sum(1)).tolist()
        assert found["band"].tolist() == (x * ((3 * i < j) & (j < 9 * i))).sum(1).tolist()
        assert found["number"].tolist() == (x @ 3 ** np.arange(length)[::-1]).tolist()
        assert found["classes"].tolist() == [(j * x)[k::6].sum() for k in range(5)]
        np.testing.assert_allclose([*found["spread"], found["whole"].item()], [*x.var(1), x.var()], rtol=1e-12)
    assert re.search(r"\d +sum along dimensions\n.*\d +max along dimensions", tessel("explain", "program.tsl", "--input", ".").stdout)


@pytest.mark.parametrize("real, dtype", [("f64", np.float64), ("f32", np.float32)])
def test_a_remainder_of_floats_is_exact(tessel, real, dtype):
    random = np.random.default_rng(2)
    y = (random.normal(size=(64, 2048)) * 10.0 ** random.integers(-9, 9, (64, 1))).astype(dtype)
    x = y * np.round(random.normal(size=y.shape) * 2.0 ** np.arange(64)[:, None]).astype(dtype)
    x = np.nextafter(x, x * random.choice([0, 1, 2], x.shape).astype(dtype))  # At and beside whole multiples.
    x[:, ::5] *= dtype(0.37)
    x[9, :6], y[9, :6] = [np.inf, 1, -1, 1, np.nan, -0.0], [1, np.inf, np.inf, 0, 1, 3]
    text = f"input y: [Rows, Columns] {real}\nvar rest: [Rows, Columns] {real} = x\nrest = rest % y\noutput rest"
    found = run(tessel, text, {"x": x.astype(float), "y": y})["rest"]
    with np.errstate(invalid="ignore"):
        wanted = x % y
    np.testing.assert_array_equal(found, wanted)
    assert (np.signbit(found) == np.signbit(wanted))[~np.isnan(wanted)].all()


def test_a_table_repeats_near_its_ends_and_far_beyond(tessel):
    text = """
var round_trip: [-3..97] int border wrap
var mirror: [-3..97] int border reflect
[i in -3..97] { round_trip = i + 3; mirror = i + 3 }
var wrapped, reflected: [Rows, Columns] int
wrapped += round_trip[int(x)]
reflected += mirror[int(x)]
output wrapped, reflected"""
    random = np.random.default_rng(4)
    position = random.integers(-100, 200, (12, 2048))
    position[3:9, 7] = -101, 200, 2**62, -(2**62), -201, 300
    x = (position - 3).astype(float)
    turn = (x.astype(np.int64) + 3) % 200
    found = run(tessel, text, {"x": x})
    assert np.array_equal(found["wrapped"], turn % 100)
    assert np.array_equal(found["reflected"], np.minimum(turn, 199 - turn))


def test_a_stored_mask_serves_every_form(tessel):
    text = """
input keep: [Rows, Columns] bool
var rows: [Rows] f64
var columns: [Columns] f64
var row_levels: [Rows] int[8]
var column_levels: [Columns] int[8]
var keyed: [0..8] f64
[i in Rows] rows = sum[j in Columns where keep[i, j]](x[i, j])
[j in Columns] columns = sum[i in Rows where keep[i, j]](x[i, j])
[i in Rows] row_levels = histogram(8, 0, 8)[j in Columns where keep[i, j]](x[i, j])
[j in Columns] column_levels = histogram(8, 0, 8)[i in Rows where keep[i, j]](x[i, j])
[0..8] keyed = sum[Rows, Columns where keep per int(x)](x + 1)
let whole = histogram(8, 0, 8)[Rows, Columns where keep](x)
output rows, columns, row_levels, column_levels, keyed, whole"""
    random = np.random.default_rng(8)
    x, keep = random.integers(0, 8, (150, 237)), random.random((150, 237)) < 0.6
    found = run(tessel, text, {"x": x.astype(float), "keep": keep})
    hits = (x[..., None] == np.arange(8)) & keep[..., None]
    wanted = {"rows": (x * keep).sum(1), "columns": (x * keep).sum(0), "whole": hits.sum((0, 1))}
    wanted |= {"row_levels": hits.sum(1), "column_levels": hits.sum(0), "keyed": wanted["whole"] * np.arange(1, 9)}
    np.testing.assert_equal(found, wanted)


def test_the_scatters_of_a_block_share_a_round(tessel):
    text = """
var charge, current: [0..40] f64
[Rows, Columns] { charge[int(x)] += 1; charge[int(x) + 1] += x; current[int(x)] -= x }
output charge, current"""
    x = np.random.default_rng(6).integers(0, 39, (50, 90))
    found, visits = run(tessel, text, {"x": x.astype(float)}), np.bincount(x.ravel(), minlength=40)
    assert found["charge"].tolist() == (visits + np.roll(visits * np.arange(40), 1)).tolist()
    assert found["current"].tolist() == (-visits * np.arange(40)).tolist()
    assert tessel("explain", "program.tsl").stdout.count("ROUND") == 1
