"""The library's reductions against NumPy, on data with ties, NaNs and a large offset."""

import numpy as np
import pytest

PROGRAM = """
region Line = [0..?]
input x: [Line] f64
let (lowest, highest) = (bottom_k(5)(x), top_k(5)(x))
output plain = [sum(x), product(1 + x / 1e12), dot(x, x), norm(x), mean(x), variance(x), moments(x).mean, moments(x).variance]
output extremes = [min(x), max(x), max_abs(x), min_at(x).value, max_at(x).value]
output places = [min_at(x).index, max_at(x).index, count(x > 0), int(any(x > 0)), int(all(x > 0))]
var ranked: int[2, 5]
for j in 0..5 { ranked[0, j] = lowest[j].index; ranked[1, j] = highest[j].index }
output ranked, counts = histogram(7, -2, 5)(x)
"""


def samples():
    random = np.random.default_rng(1)
    ties = random.integers(-3, 7, 3000).astype(float)
    mostly_zero = np.where(random.random(100_000) < 0.001, -random.random(100_000), 0)
    return {
        "ties": ties,
        "nans": np.where(random.random(3000) < 0.1, np.nan, ties),
        "offset": 1e9 + random.normal(size=3000),
        "mostly_zero": mostly_zero,
        "infinite": np.full(7, np.inf),
        "short": np.array([2.0, -1.0]),
    }


def first_five(order, x):
    kept = [i for i in order if not np.isnan(x[i])][:5]
    return kept + [-1] * (5 - len(kept))


@pytest.mark.parametrize("how", [["--interpret"], ["-n", "3", "--tiles", "11"]], ids=["interpreted", "compiled"])
@pytest.mark.parametrize("name", samples())
def test_agree_with_numpy(tessel, tmp_path, name, how):
    x = samples()[name]
    np.save(tmp_path / "x.npy", x)
    tessel("run", tessel.write(PROGRAM), "--input", ".", "--output", ".", *how)

    def got(output):
        return np.load(tmp_path / f"{output}.npy")

    if name != "infinite":
        plain = [x.sum(), np.prod(1 + x / 1e12), x @ x, np.linalg.norm(x), x.mean(), x.var(), x.mean(), x.var()]
        np.testing.assert_allclose(got("plain"), plain, rtol=1e-11)
    least, most = np.nanmin(x), np.nanmax(x)
    assert list(got("extremes")) == [least, most, np.nanmax(abs(x)), least, most]
    assert list(got("places")) == [np.nanargmin(x), np.nanargmax(x), (x > 0).sum(), (x > 0).any(), (x > 0).all()]
    assert got("ranked").tolist() == [first_five(np.argsort(key, kind="stable"), x) for key in (x, -x)]
    assert list(got("counts")) == list(np.histogram(np.clip(x[~np.isnan(x)], -2, 5), 7, (-2, 5))[0])


def test_of_nothing(tessel):
    program = """
    var x: [0..0] f64
    var n: [0..0] i32
    print sum(x), product(x), min(x), max(n), mean(x), norm(x), min_at(x).index, top_k(1)(n)[0].index
    print count(x > 0), any(x > 0), all(x > 0), histogram(2, 0, 1)(x)
    """
    lines = tessel("run", tessel.write(program), "-n", "2").stdout.splitlines()
    assert lines == ["0 1 inf -2147483648 nan 0 -1 -1", "0 false true [0, 0]"]


def test_keep_their_laws(tessel):
    tessel("check", tessel.write(PROGRAM), "--laws")
