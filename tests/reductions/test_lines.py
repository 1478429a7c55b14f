"""Reductions and scans along dimensions, at sizes that fill strips, lanes and batches, against NumPy."""

import numpy as np
import pytest

from support import events_in

# `flat` and `bulky` hash their elements in order, so one that is lost, doubled or moved shows.
PROGRAM = """
region I = [0..?]
region J = [0..?]
region K = [0..?]
input x: [I, J, K] int
reduction flat(v: int) noncommutative {
  state { hash, power: int }
  identity { power = 1 }
  accumulate { hash = 31 * hash + v; power *= 31 }
  combine(right) { hash = hash * right.power + right.hash; power *= right.power }
  finalize { return hash }
}
reduction bulky(v: int) noncommutative {
  state { hash, power: int; seen: int[200] }
  identity { power = 1 }
  accumulate { seen[clamp(v * v % 200, 0, 199)] += 1; hash = 31 * hash + v; power *= 31 }
  combine(right) { hash = hash * right.power + right.hash; power *= right.power; seen += right.seen }
  finalize { return hash + seen[1] }
}
var by_i: [I] int
var by_k: [K] int
var by_ij: [I, J] int
var by_kj: [K, J] int
var by_ik: [I, K] int
var gram: [K, K] int
var along_i, along_k, along_ij, along_jk, along_ki: [I, J, K] int
[i in I] by_i = STEP[j in J, k in K MASK](x[i, j, k])
[k in K] by_k = STEP[i in I, j in J MASK](x[i, j, k])
[i in I, j in J] by_ij = STEP[k in K MASK](x[i, j, k])
[k in K, j in J] by_kj = STEP[i in I MASK](x[i, j, k])
[i in I, k in K] by_ik = STEP[j in J MASK](x[i, j, k])
let j = 1
[a in K, k in K] gram = STEP[i in I MASK](x[i, j, a] * x[i, j, k])
[i in I, j in J, k in K] {
  along_i = scan STEP[i in I MASK](x[i, j, k])
  along_k = exclusive scan STEP[k in K MASK](x[i, j, k])
  along_ij = scan STEP[i in I, j in J MASK](x[i, j, k])
  along_jk = scan STEP[j in J, k in K MASK](x[i, j, k])
  along_ki = scan STEP[k in K, i in I MASK](x[i, j, k])
}
output by_i, by_k, by_ij, by_kj, by_ik, gram, along_i, along_k, along_ij, along_jk, along_ki
output whole = STEP[i in I, j in J, k in K MASK](x[i, j, k])
"""


def scanned(step, values, keep, axes):
    """The running results over `axes`, taken in that order."""
    ends = list(range(-len(axes), 0))
    moved, kept = (np.moveaxis(a, axes, ends) for a in (values, np.broadcast_to(keep, values.shape)))
    lines, kept = (a.reshape(*moved.shape[: -len(axes)], -1) for a in (moved, kept))
    results, state = np.empty_like(lines), np.zeros((*lines.shape[:-1], 1), int)
    for n in range(lines.shape[-1]):
        state = np.where(kept[..., n : n + 1], state * (1 if step == "sum" else 31) + lines[..., n : n + 1], state)
        results[..., n : n + 1] = state
    if step == "bulky":
        results += np.cumsum(kept & (lines * lines % 200 == 1), axis=-1)
    return np.moveaxis(results.reshape(moved.shape), ends, axes)


@pytest.mark.parametrize("masked", [False, True], ids=["all", "masked"])
@pytest.mark.parametrize("step", ["sum", "flat", "bulky"])
def test_agree_with_numpy_in_order(tessel, step, masked):
    program = tessel.write(PROGRAM.replace("STEP", step).replace("MASK", "where x[i, j, k] % 3 != 0" if masked else ""))
    for shape in [(150, 5, 77), (3, 4, 600), (40, 45, 3)]:
        x = np.random.default_rng(1).integers(-99, 99, shape)
        np.save(tessel.directory / "x.npy", x)
        keep = (x % 3 != 0) | (not masked)
        along = lambda *axes: scanned(step, x, keep, axes)
        pairs = x[:, 1, :, None] * x[:, 1, None, :]
        expected = dict(
            by_i=along(1, 2)[:, -1, -1], by_k=along(0, 1)[-1, -1], by_ij=along(2)[..., -1], by_kj=along(0)[-1].T,
            by_ik=along(1)[:, -1], gram=scanned(step, pairs, keep[:, 1, None, :], [0])[-1], along_i=along(0),
            along_k=np.pad(along(2), [(0, 0), (0, 0), (1, 0)])[..., :-1], along_ij=along(0, 1), along_jk=along(1, 2),
            along_ki=along(2, 0), whole=along(0, 1, 2)[-1, -1, -1:],
        )  # fmt: skip
        for how in [["-n", 1, "--tiles", 1, "--threads", 2], ["-n", 2], ["-n", 2, "--tiles", 24]]:
            tessel("run", program, *how)
            for name, values in expected.items():
                np.testing.assert_array_equal(np.load(tessel.directory / f"{name}.npy"), values, f"{name} {shape} {how}")


WHOLE = """
param n: int
region Grid = [0..20, 0..n, 0..n]
reduction ordered(v: int) noncommutative {
  state { hash, power: int }
  identity { power = 1 }
  accumulate { hash = 31 * hash + v + index; power *= 31 }
  combine(right) { hash = hash * right.power + right.hash; power *= right.power }
}
var x: [Grid] int
[c in Grid] x = random_int(1, c, 1000)
iterate pass in 0..20 { print STATEMENT }
"""


@pytest.mark.parametrize("statement, n", [("ordered[Grid where x > 99](x).hash", 150), ("quantile_of(50000, 0.3)(x)", 50)])
def test_a_whole_reduction_moves_the_fewer_of_its_elements_and_its_states(tessel, statement, n):
    program = tessel.write(WHOLE.replace("STATEMENT", statement))
    alone = tessel("run", program, "--set", f"n={n}", "-n", 1, "--tiles", 1).stdout
    assert tessel("run", program, "--set", f"n={n}", "-n", 8, "--events", "events").stdout == alone
    sent = events_in(tessel.directory / "events", "finished")[-1]["sent_bytes"]
    assert sent / 20 < (0.1 if "ordered" in statement else 1.2) * 8 * 20 * n * n


BY_KEY = """
input x: [0..?] int
input key: [region_of(x)] int
param keys: int
var hashed: [0..keys] int
[0..keys] hashed = bulky[region_of(x) where x % 3 != 0 per key](x)
output hashed
"""


@pytest.mark.parametrize("keys", [3, 500, 20_000])
def test_large_states_by_key_keep_order_and_send_the_fewer_bytes(tessel, keys):
    random = np.random.default_rng(2)
    x, key = random.integers(-99, 99, 30_000), random.integers(0, keys, 30_000)
    expected = np.zeros(keys, np.uint64)
    for v, k in zip(x[x % 3 != 0].tolist(), key[x % 3 != 0]):
        expected[k] = (31 * int(expected[k]) + v) % 2**64
    expected = expected.astype(int) + np.bincount(key[(x % 3 != 0) & (x * x % 200 == 1)], minlength=keys)
    np.save(tessel.directory / "x.npy", x)
    np.save(tessel.directory / "key.npy", np.where(x % 3 != 0, key, -5))
    program = tessel.write(PROGRAM[PROGRAM.index("reduction bulky") : PROGRAM.index("var by_i")] + BY_KEY)
    for how in [["-n", 1], ["-n", 2, "--tiles", 11], ["-n", 5, "--events", "events"]]:
        tessel("run", program, "--set", f"keys={keys}", *how)
        np.testing.assert_array_equal(np.load(tessel.directory / "hashed.npy"), expected)
    assert events_in(tessel.directory / "events", "finished")[-1]["sent_bytes"] < (50e3 if keys == 3 else 500e3)


BANDS = """
param n, width: int
region R = [0..n]
var a: [R, R] f64
var x, rows, columns, ratio, spread: [R] f64
var counts: [R] int[20]
[i in R, j in R] a = (7 * i + j * j) % 11
[i in R] x = i % 5 + 1
[i in R] rows = sum[j in R where abs(i - j) <= width](a[i, j])
[j in R] columns = sum[i in R where i < j and j <= i + width](a[i, j])
[j in R] counts = histogram(20, 0, 20)[i in R where 2 * i > j + width](a[i, j])
[i in R] ratio = sum[j in R where j <= i](x[j] * a[i, j]) / sum[k in R where k <= i](x[k])
[i in R] {
  let total = sum[j in R](a[i, j])
  spread = total + max[j in R](a[i, j] - total) - count[j in R where j < width](a[i, j] > 3)
}
output rows, columns, counts, ratio, spread
"""


@pytest.mark.parametrize("n, width", [(301, 0), (301, 45), (301, 400), (21, 3)])
def test_masks_that_bound_the_lines_and_reductions_that_share_a_loop(tessel, n, width):
    i, j = np.ogrid[:n, :n]
    a, x = (7 * i + j * j) % 11, j % 5 + 1
    expected = dict(
        rows=(a * (abs(i - j) <= width)).sum(1),
        columns=(a * ((i < j) & (j <= i + width))).sum(0),
        counts=((a[..., None] == np.arange(20)) & (2 * i > j + width)[..., None]).sum(0),
        ratio=(x * a * (j <= i)).sum(1) / (x * (j <= i)).sum(1),
        spread=a.max(1) - ((a > 3) & (j < width)).sum(1),
    )
    for how in [["-n", 1], ["-n", 3, "--tiles", 7]]:
        tessel("run", tessel.write(BANDS), "--set", f"n={n}", "--set", f"width={width}", *how)
        for name, values in expected.items():
            np.testing.assert_array_equal(np.load(tessel.directory / f"{name}.npy"), values, f"{name} {how}")


def test_short_rows_are_prefetched(tessel):
    program = tessel.write("""var a: [0..203, 0..37] f64
[i in 0..203, j in 0..37] a = random(1, (i, j))
var most: [0..203] f64
iterate pass in 0..2 {
  [i in 0..203] most = max[j in 0..37](a[i, j] + pass)
  print sum(most)
}""")
    assert "+ trip * 8);" in tessel("explain", program, "--kernels").stdout


def test_the_row_sums_of_a_dense_input_make_it_no_operator(tessel):
    np.save(tessel.directory / "x.npy", np.ones((5, 70)))
    program = tessel.write("""region R = [0..?]; region C = [0..?]
input x: [R, C] f64
print max[i in R](sum[j in C](x[i, j]))""")
    assert "operator" not in tessel("explain", program, "--input", ".").stdout


def test_a_short_window_is_written_out_however_often_its_result_is_used(tessel):
    program = tessel.write("""region Map = [0..90, 0..90]; region Around = [-1..2, -1..2]
var height: [Map] f64 border inf = 1
var lowest: [Map] (int, int)
[c in Map] lowest = c + unflatten(min_at[d in Around](height@d).index, Around)
print lowest[3, 4]""")
    assert "along dimensions" not in tessel("explain", program).stdout
