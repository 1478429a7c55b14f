"""`median` and `quantile` give NumPy's bits, however the values are spread."""

import numpy as np
import pytest

LEVELS = [0, 0.001, 0.25, 0.5, 0.7, 0.999, 1]
PROGRAM = f"""
input x: [0..?] TYPE
let levels = {LEVELS}
var found: f64[{len(LEVELS)}]
for j in 0..size(levels) {{ found[j] = nanquantile(x, levels[j]) }}
output found, middle = nanmedian(x), spreading = [median(x), quantile(x, 0.7)]
"""
RANDOM = np.random.default_rng(1)
SAMPLES = {
    "normal": RANDOM.normal(size=20_000),
    "ties": RANDOM.integers(-3, 7, 3001),
    "single": RANDOM.normal(size=1000).astype("f4"),
    "nans": np.where(RANDOM.random(3000) < 0.3, np.nan, RANDOM.normal(size=3000)),
    "every_magnitude": RANDOM.choice([-1, 1], 500) * 10 ** RANDOM.uniform(-320, 308, 500),
    "neighbours": 1 + RANDOM.integers(0, 900, 1000) * 2.0**-52,
    "one": np.array([2.5]),
}
HOWS = pytest.mark.parametrize("how", [["--interpret"], ["-n", 3, "--tiles", 11]], ids=["interpreted", "compiled"])


def quantiles(tessel, x, how):
    np.save(tessel.directory / "x.npy", x)
    tessel("run", tessel.write(PROGRAM.replace("TYPE", {"f8": "f64", "f4": "f32", "i8": "int"}[x.dtype.str[1:]])), *how)
    return np.load(tessel.directory / "found.npy"), np.load(tessel.directory / "middle.npy")[0]


@HOWS
@pytest.mark.parametrize("name", SAMPLES)
def test_agree_with_numpy(tessel, name, how):
    found, middle = quantiles(tessel, SAMPLES[name], how)
    np.testing.assert_array_equal(found, np.nanquantile(SAMPLES[name].astype(float), LEVELS))
    x = SAMPLES[name].astype(float)
    assert middle == np.nanmedian(x)
    np.testing.assert_array_equal(np.load(tessel.directory / "spreading.npy"), [np.median(x), np.quantile(x, 0.7)])


@HOWS
def test_extremes(tessel, how):
    found, middle = quantiles(tessel, np.array([np.inf, 1.7e308, -np.inf, 1.5e308, -1.7e308, 1.6e308]), how)
    assert (found[0], found[1], middle, found[-1]) == (-np.inf, -np.inf, 1.55e308, np.inf)
    assert np.isnan(quantiles(tessel, np.array([np.nan]), how)[1])
    assert np.isnan(quantiles(tessel, np.zeros(0), how)[1])


ALONG = """
param most = 41, q = 0.5
region Rows = [0..?]
region Columns = [0..?]
input x: [Rows, Columns] f64
var stack: [Columns] f64
var by_key: [0..20] f64
[j in Columns] stack = nanquantile_of(most, q)[i in Rows](x[i, j])
[0..20] by_key = quantile_of(most, q)[i in Rows per i % 20](x[i, 1])
output stack, by_key
"""


@HOWS
@pytest.mark.filterwarnings("ignore:All-NaN")
@pytest.mark.parametrize("q", [0, 0.3, 0.5, 1])
def test_along_a_dimension_and_by_key(tessel, q, how):
    random = np.random.default_rng(2)
    x = np.where(random.random((40, 300)) < 0.2, np.nan, random.normal(size=(40, 300)).round(1))
    x[:, 7], x[:, 8] = np.nan, 1
    np.save(tessel.directory / "x.npy", x)
    tessel("run", tessel.write(ALONG), "--set", f"q={q}", *how)
    np.testing.assert_array_equal(np.load(tessel.directory / "stack.npy"), np.nanquantile(x, q, axis=0))
    by_key = np.quantile(x[:, 1].reshape(2, 20), q, axis=0)
    np.testing.assert_array_equal(np.load(tessel.directory / "by_key.npy"), by_key)


@HOWS
def test_too_many_elements_are_an_error(tessel, how):
    np.save(tessel.directory / "x.npy", np.ones((42, 3)))
    assert "more elements than" in tessel("run", tessel.write(ALONG), *how, status=1).stderr
