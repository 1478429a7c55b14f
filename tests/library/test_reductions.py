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
output skipping = [nansum(x), nanproduct(1 + x / 1e12), nanmean(x), nanvariance(x)]
output skipping_extremes = [nanmin(x), nanmax(x), nanmin_at(x).value, nanmax_at(x).value, f64(nanmin_at(x).index), f64(nanmax_at(x).index)]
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
    kept = sorted(order, key=lambda i: not np.isnan(x[i]))[:5]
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
        skipping = [np.nansum(x), np.nanprod(1 + x / 1e12), np.nanmean(x), np.nanvar(x)]
        np.testing.assert_allclose(got("skipping"), skipping, rtol=1e-11)
    np.testing.assert_array_equal(got("extremes"), [x.min(), x.max(), abs(x).max(), x.min(), x.max()])
    assert list(got("skipping_extremes")) == 2 * [np.nanmin(x), np.nanmax(x)] + [np.nanargmin(x), np.nanargmax(x)]
    assert list(got("places")) == [x.argmin(), x.argmax(), (x > 0).sum(), (x > 0).any(), (x > 0).all()]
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


@pytest.mark.parametrize("bins, low, high, element", [
    (3, 0, 147, "f64"), (49, 0, 1, "f64"), (10, 0, 1, "f64"), (30, -0.3, 2.7, "f64"), (1, 0, 1, "f64"), (1000, 1e9, 1e9 + 1, "f64"),
    (60, 2, 8, "f32"), (30, -0.3, 2.7, "f32")])
def test_bins_have_numpys_edges(tessel, bins, low, high, element):
    edges = np.linspace(low, high, bins + 1).astype({"f64": "f8", "f32": "f4"}[element])
    x = np.clip(np.concatenate([edges, np.nextafter(edges, np.inf), np.nextafter(edges, -np.inf)]), edges[0], edges[-1])
    np.save(tessel.directory / "x.npy", x)
    arguments = f"{bins}, {low}, {high}"
    tessel("run", tessel.write(f"input x: [0..?] {element}\noutput counts = histogram({arguments})(x), places = bin_of(x, {arguments})"))
    assert list(np.load(tessel.directory / "counts.npy")) == list(np.histogram(x, edges)[0])
    assert list(np.load(tessel.directory / "places.npy")) == list(np.minimum(np.digitize(x, edges), bins) - 1)


def test_integers_meet_edges_that_are_not_whole(tessel):
    program = "print histogram(4, 0, 10)[i in 0..10](i), histogram(4, 0, 10)[i in 0..10](i32(i)), bin_of(2, 4, 0, 10)"
    assert tessel("run", tessel.write(program), "--interpret").stdout.strip() == "[3, 2, 3, 2] [3, 2, 3, 2] 0"


LONG = """
region Line = [0..40_000_000]
region Few = [0..2]
let tenth = f32(0.1)
fn term(i: int) -> f32 = if i < 0 then 0 else tenth
var rows, columns, by_key, scattered: [Few] f32
[k in Few] rows = sum[i in Line](term(i + k))
var table: [0..4_000_000, Few] f32 = tenth
[k in Few] columns = 10 * sum[i in 0..4_000_000](table[i, k])
[Few] by_key = sum[i in Line per i div size(Line)](term(i))
[i in Line] scattered[i div size(Line)] += term(i)
var running: [0..4_000_000] f32
[i in 0..4_000_000] running = 10 * scan sum[i](term(i))
let (pair, small) = (sum[i in Line]((term(i), i32(100))), sum[i in Line]([term(i); 5]))
output totals = [sum[i in Line](term(i)), rows[1], columns[1], by_key[0], scattered[0], running[3_999_999],
                 dot[i in Line](term(i), f32(1)), imag(sum[i in Line](complex(term(i), term(i)))), pair.0, small[4],
                 nansum[i in Line](term(i)), 10 * sum([tenth; 4_000_000])]
print pair.1
"""


def test_long_single_precision_sums_are_accurate(tessel):
    assert tessel("run", tessel.write(LONG), "-n", 1, "--tiles", 1).stdout == "4000000000\n"
    totals = np.load(tessel.directory / "totals.npy")
    assert totals.dtype == np.float32
    np.testing.assert_allclose(totals, 4e6, rtol=2e-7)


def test_keep_their_laws(tessel):
    tessel("check", tessel.write(PROGRAM), "--laws")


def test_the_most_negative_integers_have_a_size(tessel):
    program = "print max_abs([i32(5), i32(-inf)]), max_abs([5, int(-inf)]), is_finite(max_abs([complex(f32(3e38), f32(3e38))]))"
    narrow, wide, is_finite = tessel("run", tessel.write(program)).stdout.split()
    assert (float(narrow), float(wide), is_finite) == (2**31, 2**63, "true")


@pytest.mark.parametrize("how", [["--interpret"], ["-n", "2", "--tiles", "3"]], ids=["interpreted", "compiled"])
def test_an_infinity_anywhere_is_the_mean_of_moments(tessel, how):
    program = "for at in 0..6 { print moments[i in 0..6](if i == at then -inf else 1.0) }"
    assert tessel("run", tessel.write(program), *how).stdout == "{mean = -inf, variance = nan}\n" * 6


@pytest.mark.parametrize("name", ["variance[{}]({})", "nanvariance[{}]({})", "moments[{}]({}).variance"])
def test_a_first_spike_does_not_swamp_a_long_variance(tessel, name):
    n = 30_000_000
    value = name.format(f"t in 0..{n} per 0", "if t == 0 then 0.1 else 0")
    found = tessel("run", tessel.write(f"var v: [0..2] f64\n[0..2] v = {value}\nprint v[0]"), "-n", 1).stdout
    assert float(found) == pytest.approx(0.01 / n * (1 - 1 / n), rel=1e-6, abs=0)


def test_bins_of_subnormal_width(tessel):
    program = "for k in 0..4 { print bin_of((k + 0.5) * 1e-310, 4, 0, 4e-310) }"
    assert tessel("run", tessel.write(program)).stdout.split() == ["0", "1", "2", "3"]


def test_random_integers_are_uniform_up_to_the_largest(tessel):
    program = "let n = 6 * 10^18\nprint mean[i in 0..10000](f64(random_int(1, i, n) < n div 2))"
    assert float(tessel("run", tessel.write(program)).stdout) == pytest.approx(0.5, abs=0.02)
