"""Sizes decide whether an array is sparse, however its stores are spelt; and that changes no meaning.

The vast arrays here fit in no memory, and a visit to all their indices would never end, so processor time is capped.
"""

import signal

import numpy as np
import pytest

from support import events_in, files_in

LOW = {"TESSEL_LOW_THRESHOLDS": "1"}
N = 10**6


def printed(tessel, text, *options, **how):
    return tessel("run", tessel.write(text), *options, prefix=["prlimit", "--cpu=100"], **how).stdout.split()


def declared(word):
    return f"param n = {N}\nregion R = [0..n]\nvar A: {word} [R, R] f64\n"


@pytest.mark.parametrize("word", ["sparse", ""])
@pytest.mark.parametrize("stores, total", [
    ("for e in 0..10000 { [i in 0..2, j in 0..2] A[e + i, e + j] += 1 }", 40000),
    ("for e in 0..10000 { [i in e..e + 2, j in e..e + 2 where i != j] A -= 1 }", -20000),
    ("[0..3, 0..3] A = 2\n[0..2, 0..2] A *= 3\nA[2, 2] /= 2\n[1..9, 0..1] A = 0", 25),
    ("fn put<S>(inout B: [S] f64, e: int) { [e..e + 2, 5..7] B = 1 }\nfor e in 0..9 { put(A, 3 * e) }", 36),
    ("for i in 0..3000 { [j in R where abs(i - j) <= 1] A[i, j] = 1 }", 8999),
    ("[R, R] A = 0\n[i in 0..10, j in 0..10] A[i * i, j * j] += 1\nA[n - 1, 0] = 5", 105),
    ("[0..9, 0..9] A = 1\n[e in 0..6 where e != 3] A[e div 2, e div 2] *= 3\n[e in 0..2] A[e * e + 7, 0] /= 2", 98),
    ("A[3, 4] = 1\nvar B = 2 * A\n[0..2, 0..2] B = 1\nA = B", 6),
    ("[i in 0..90, j in 0..90] A = if i > j then 1 else 0", 4005),
    ("[i in 1..n - 1, j in 1..n - 1 where i == j] A = 1", N - 2)],
    ids=["element matrices", "under a mask", "updates", "in a function", "masked rows", "by keys", "scaled by key", "a copy", "a corner by formula", "the inside by formula"])
def test_few_stores_leave_a_vast_matrix_sparse(tessel, word, stores, total):
    assert printed(tessel, declared(word) + stores + "\nprint sum(A)", "-n", 2) == [str(total)]


@pytest.mark.parametrize("word", ["sparse", ""])
def test_few_stores_leave_a_vast_vector_sparse(tessel, word):
    text = f"var a: {word} [0..10^12] i32\nfor k in 0..50 {{ a[k * k] += 2 }}\n[i in 7..17] a = 1\n[i in 0..10^12 where i >= 10^12 - 3] a = 4\nprint sum(a)"
    assert printed(tessel, text, "-n", 3) == [str(96 + 10 + 12)]


@pytest.mark.parametrize("stores, total", [
    ("[i in R, j in R where j >= i - 1 and j <= i + 1] A = 1", 3 * N - 2),
    ("[i in R, j in R] A = if i == j then 4 else if abs(i - j) == 1 or abs(i - j) == 1000 then -1 else 0", 2002),
    ("[i in R, j in R] A = -f64(j == (i + 1) % n) + 3 * f64(i == j)", 2 * N),
    ("[i in R, j in R where i div 2 == j div 2] A = 1", 2 * N),
    ("var p: [0..9] int = 1\n[i in R, j in R where (i - j)^2 < 1] A = p[j % 9]", N),
    ("A[5, 900] = 1\n[i in R, j in R where abs(i - j) <= 1] A += 1\n[i in R, j in R where i == j] A = 2 * A + 1", 5 * N - 1),
    ("param w = 1.5\n[i in R, j in R where abs(i - j) < w] A = 1", 3 * N - 2),
    ("param h = 0.25\n[i in R, j in R] A = if sqrt(h * (i - j)^2) > 0.6 then 0 else 1", 3 * N - 2),
    ("var x: [R, 0..3] f64 = 1\n[i in R, j in R where i == j] A = sum[k in 0..3](x[i, k] * x[j, k])", 3 * N),
    ("var x: [R] f64 = 1\nA[0, 5] = 1\n[i in R, j in R where j == i + 5] A += max[k in 0..3](x[i] * k + x[j])", 3 * N - 14)],
    ids=["two bounds", "branches", "periodic", "blocks", "a gather", "updates", "a float", "a distance", "a sum", "added maxima"])
def test_a_formula_is_visited_only_within_its_bounds(tessel, stores, total):
    assert printed(tessel, declared("") + stores + "\nprint sum(A)", "-n", 2) == [str(total)]


@pytest.mark.parametrize("mask, value", [
    ("7 div (j - i - 200) > -9 and abs(i - j) <= 1", "1"),
    ("i >= 0", "if x[j - i + 300] > 0 and i == j then 1 else 0"),
    ("abs(i - j) <= 1 or i div (n - 400) == 9", "1")], ids=["in the mask", "in the value", "by a scalar"])
def test_bounds_hide_no_error(tessel, mask, value):
    text = f"param n = 400\nregion R = [0..n]\nvar x: [0..600] f64\nvar A: sparse [R, R] f64\n[i in R, j in R where {mask}] A = {value}\nprint sum(A)"
    for way in (["--interpret"], ["-n", 2]):
        tessel("run", tessel.write(text), *way, status=1)


def test_bounds_allow_for_overflow_and_signs(tessel):
    text = """
        param far = 9223372036854775708
        region R = [-150..150]
        var A, B: [R, R by 3] f64
        [i in R, j in R by 3 where far + j - i < 0] A = 1
        [i in R, j in R by 3] B = -2 * f64(i == j)
        print sum(A), count(1 / B < 0)"""
    assert printed(tessel, text, "-n", 2) == printed(tessel, text, "--interpret")


def test_bounds_of_floats_allow_for_what_is_no_number(tessel):
    program = tessel.write("""
        param w: f64
        region R = [-150..150]
        var A, B, C, D: [R, R] f64
        [i in R, j in R where not (abs(i - j) * w > 2)] A = 1
        [i in R, j in R where not (sqrt(i + j + w) <= 300)] B = 1
        [i in R, j in R where w / (i - j) > 0.5] C = 1
        [i in R, j in R where -w * i * (j + 0.5) <= -20000] D = 1
        print sum(A), sum(B), sum(C), sum(D)""")
    for w in "1", "-1", "0", "inf", "nan", "1e-320", "1e307":
        assert tessel("run", program, "--set", f"w={w}", "-n", 2, env=LOW).stdout == tessel("run", program, "--set", f"w={w}", "--interpret").stdout


BOUNDS = """
var low, p: [R] int
var start: [0..n + 1] i32
var x: [R] f64
var narrow: [R] f32
var picked: [R] bool
[i in R] { low = i; p = i * 7919 % n; x = i / 4; narrow = f32(i); picked = i % (n div 2) == 5 }
[i in 0..n + 1] start = i32(i)
"""


@pytest.mark.parametrize("stores, total", [
    ("[i in R, j in R where j >= low[i] and j <= low[i]] A = 1", N),
    ("[i in R, j in R where j >= start[i] and j < start[i + 1]] A = 1", N),
    ("[i in 1..n - 1, j in R where j >= low[i - 1] and j <= low[i + 1]] A += 1", 3 * N - 6),
    ("[i in R, j in R where j == p[i] and x[j] >= 0] A = 1", N),
    ("[i in R, j in R] A = if i == p[j] then 1 else 0", N),
    ("[i in R, j in R where abs(x[i] - x[j]) < 0.3] A = 1", 3 * N - 2),
    ("[i in R, j in R where abs(j - f64(narrow[i])) < 0.5] A = 1", N),
    ("[i in R, j in R where picked[i]] A = 1", 2 * N)],
    ids=["a band", "rows' starts", "neighbours", "a permutation", "of columns", "a distance", "f32", "some rows"])
def test_a_band_between_arrays_is_visited_only_within_its_bounds(tessel, stores, total):
    text = declared("") + BOUNDS + stores + "\nprint sum(A), sum(low) + sum(p) + sum(start) + sum(x) + sum(narrow) + count(picked) > 0"
    assert printed(tessel, text, "-n", 2) == [str(total), "true"]


@pytest.mark.parametrize("stores, total", [
    ("[i in R, j in R where j == low[p[i]]] A = 1", N),
    ("[i in 1..n, j in R where j >= start[low[i - 1]] and j < start[low[i] + 1]] A = 1", 2 * N - 2),
    ("[i in R, j in R where low[i] > 5 and abs(x[j] - x[low[low[i] - 6]]) < 0.1] A = 1", N - 6),
    ("var V: sparse [R, R] int\n[i in R] V[i, 0] = i\n[i in R, j in R where j == V[i, 0]] A = 1", N)],
    ids=["a permutation", "rows' starts", "nested and guarded", "from a vast matrix"])
def test_so_is_one_whose_bounds_are_gathered(tessel, stores, total):
    test_a_band_between_arrays_is_visited_only_within_its_bounds(tessel, stores, total)


def test_bounds_as_many_as_a_vast_matrix_has_elements_are_not_stored(tessel):
    text = declared("sparse") + """
        var C: [R, R, R] f64
        A[3, 3] = 1
        [i in R, j in R, k in R where i == j and j == k and A[i, j] == 0] C = 1
        print sum(C)"""
    assert printed(tessel, text, "-n", 1, "--set", "n=100000") == ["99999"]


def test_a_gathered_bound_fails_only_where_it_is_read(tessel):
    program = tessel.write("""
        param first: int
        region R = [0..40]
        var A: sparse [R, R] int
        var low, p: [R] int
        [i in R] { low = i; p = 7 * i % 40 }
        [i in R, j in R where i + j >= first and j < 9 and j == low[40 div p[i] - 1] and j != low[p[i] + 1]] A = 1 + i
        print sum(A)""")
    for first, error in (8, "division by zero"), (9, "is outside `low`"), (26, ""):
        meant = tessel("run", program, "--set", f"first={first}", "--interpret", status=1 if error else 0)
        got = tessel("run", program, "--set", f"first={first}", "-n", 1, env=LOW, status=1 if error else 0)
        assert got.stdout == meant.stdout and error in meant.stderr and error in got.stderr


@pytest.mark.parametrize("store", ["[i in R, j in R where i == j] A += 1", "[i in R, j in R where i == j and A == 0] A = 1"], ids=["value", "mask"])
def test_a_formula_may_read_the_zeros_that_it_replaces(tessel, store):
    assert printed(tessel, declared("") + store + "\nprint sum(A)", "-n", 2) == [str(N)]


BESIDE_A = """
var B: [R, R] f64
var T: [0..2, R, R] f64
var x: [R] f64 = 1
[e in 0..10] A[e, 2 * e] = 2
"""
LAYER = "T[1, 3, 3] = 7\nfor k in 0..2 {{ [i in R, j in R] T[k, i, j] {} A }}\n[i in R, j in R] B = T[1, i, j]"


@pytest.mark.parametrize("store, total", [
    ("[i in R, j in R] B = A * exp(-abs(x[i] - x[j]))", 20),
    ("[i in R, j in R] B = exp(-(x[i] - x[j])^2 / (2 * x[i])) * A", 20),
    ("[i in R, j in R] B = sum[k in R](A[k, i] * A[k, j]) + 2 * f64(i == j)", 40 + 2 * N),
    ("[i in R, j in R] B = A + (if abs(i - j) == 1 then 1 else 0)", 18 + 2 * N),
    (LAYER.format("="), 20),
    (LAYER.format("+="), 27)],
    ids=["a taper", "a Gaussian", "damping", "a band", "a layer", "added to a layer"])
def test_what_is_made_of_a_sparse_matrix_is_sparse(tessel, store, total):
    assert printed(tessel, declared("") + BESIDE_A + store + "\nprint sum(B)", "-n", 2) == [str(total)]


def test_a_taper_that_overflows_still_spreads_its_nans(tessel):
    store = "param c: f64\nx[5] = 900\n[i in R, j in R] B = A * exp(-c * abs(x[i] - x[j]))\nprint count(B != B)"
    program = tessel.write(declared("") + BESIDE_A + store)
    for c, nans in ("1", 0), ("-1", 61), ("nan", 1024):
        assert tessel("run", program, "--set", "n=32", "--set", f"c={c}", "-n", 2, env=LOW).stdout == f"{nans}\n"


def test_a_sum_at_each_index_of_a_band_between_arrays_leaves_it_sparse(tessel):
    text = declared("") + BOUNDS + "[i in R, j in R where j == low[i]] A = sum[k in 0..3](x[i] * k + x[j])\nprint count(A > 0)"
    assert printed(tessel, text, "-n", 2) == [str(N - 1)]


THREE_FACTORS = """
var S, B: [R, R] f64
var q: [R] f64 = 2
var r: [0..n + extra] f64 = 2
[e in 0..10] { A[e, 2 * e] = 1; S[2 * e, e + 1] = 3 }
"""


@pytest.mark.parametrize("factor", ["q[k]", "r[k]"], ids=["over the same region", "over a longer one"])
def test_a_product_of_three_factors_stays_sparse_under_a_mask_of_its_sum(tessel, factor):
    product = f"[i in R, j in R where i != j] B = sum[k in R where k != j](A[i, k] * S[k, j] * {factor})"
    assert printed(tessel, declared("") + "param extra = 5" + THREE_FACTORS + product + "\nprint sum(B)", "-n", 1) == ["54"]


def test_its_masks_still_hide_a_nan_and_a_missing_element(tessel):
    program = tessel.write(declared("") + "param extra: int\nparam bad: int" + THREE_FACTORS + """
        r[bad] = 0 / 0.0
        [i in R, j in R where j < 22] B = sum[k in R where k < j](A[i, k] * S[k, j] * r[k])
        print count(B != B), sum[R, R where B == B](B)""")
    for extra, bad, status in (0, 23, 0), (0, 4, 0), (-3, 20, 0), (-4, 0, 1):
        command = ["run", program, "--set", "n=24", "--set", f"extra={extra}", "--set", f"bad={bad}"]
        assert tessel(*command, "-n", 2, env=LOW, status=status).stdout == tessel(*command, "--interpret", status=status).stdout


def test_a_bound_three_gathers_deep_skips_indices(tessel):
    text = declared("") + BESIDE_A + "var p: [R] int\n[i in R] p = 7 * i % n\n[i in R, j in R where j == p[p[p[i]]]] B = 1\nprint sum(B)"
    assert printed(tessel, text, "-n", 1) == [str(N)]


@pytest.mark.parametrize("store, total", [
    ("fn checked(a: int) -> int { assert a >= 0; return a }\n[i in R, j in R where j == p[checked(p[i])]] B = 1", N),
    ("[i in R, j in R] B = A * exp(x[i] - x[j])", 20),
    ("[i in R, j in R] B = A + (if j == p[i] then 1 else 0)", 20 + N),
    ("[i in R, j in R] B = A * f64(i != j) + (if j == p[i] then 1 else 0)", 18 + N)],
    ids=["a subscript that can fail", "exp of either sign", "a band from an array", "and a masked term"])
def test_these_too_skip_their_zeros(tessel, store, total):
    text = declared("") + BESIDE_A + "var p: [R] int\n[i in R] p = 7 * i % n\n" + store + "\nprint sum(B)"
    assert tessel("run", tessel.write(text), "-n", 1, prefix=["prlimit", "--cpu=10"]).stdout == f"{total}\n"


def test_a_nan_that_fills_a_vast_masked_product_is_refused(tessel):
    program = tessel.write(declared("") + "param extra = 0" + THREE_FACTORS + """
        q[4] = 0 / 0.0
        [i in R, j in R where i != j] B = sum[k in R where k != j](A[i, k] * S[k, j] * q[k])
        print sum(B)""")
    assert "error[memory]" in tessel("run", program, "-n", 1, prefix=["prlimit", "--cpu=10"], status=1).stderr


def test_an_array_read_along_diagonals_is_not_scanned_for_bounds(tessel):
    text = declared("sparse").replace("[R, R]", "[R, R, 0..3]") + """
        var x: [0..2 * n] f64 = 1
        [i in R, j in R, k in 0..3 where i == j and x[i + j] > 0] A = 1
        print sum(A)"""
    assert printed(tessel, text, "-n", 1) == [str(3 * N)]


@pytest.mark.parametrize("mask", ["sin(f64(i) * j) > 2", "p[i] * p[j] % 1009 * (p[i] + p[j]) % 1013 * 2 == 77"], ids=["a sine", "arrays"])
@pytest.mark.parametrize("processes", [1, 3])
def test_a_vast_update_that_can_skip_nothing_is_refused_at_once(tessel, mask, processes):
    text = declared("sparse") + BOUNDS + f"A[1, 1] = 1\n[i in R, j in R where {mask}] A += 1\nprint sum(A)"
    refusal = tessel("run", tessel.write(text), "-n", processes, prefix=["prlimit", "--cpu=100"], status=1)
    assert "error[memory]" in refusal.stderr


def test_bounds_from_arrays_hide_no_error_and_no_nan(tessel):
    text = f"param n = 300\nparam beyond = 0\nregion R = [0..n]\nvar A, B, C: [R, R] f64{BOUNDS}" + """
        x[7] = nan; x[100] = inf; x[200] = 1e-320; x[250] = -0.0; low[9] = -2^62; low[10] = 2^62
        [i in R, j in R where not (abs(x[i] - x[j]) > 1)] A = 1
        [i in R, j in R where j - 2 * low[i] == -i or int(x[j]) == i - 200] B = i
        [i in R, j in R where j < 5 and start[i + 1 + beyond] < 3] C = 1
        print sum(A), sum(B), sum(C)"""
    expected = printed(tessel, text, "--interpret")
    for processes in 1, 3:
        assert printed(tessel, text, "-n", processes, env=LOW) == expected
        assert "outside" in tessel("run", tessel.write(text), "-n", processes, "--set", "beyond=1", env=LOW, status=1).stderr


@pytest.mark.parametrize("word", ["sparse", ""])
def test_a_scaling_by_key_leaves_complex_numbers_sparse(tessel, word):
    text = declared(word).replace("f64", "c128") + """
        A[1, 1] = complex(2, 1); A[2, 2] = 8; A[7, 7] = complex(inf, 0); A[8, 8] = complex(1, -0.0)
        [e in 0..6] A[e div 2, e div 2] *= 3
        [e in 0..2] A[2 + e div 2, 2] /= complex(0, 2)
        [e in 0..2] A[7 + e div 2, 7] *= complex(0, 2 * e - 1)
        print A[0, 0], A[1, 1], A[2, 2], A[7, 7], A[8, 8]"""
    assert printed(tessel, text, "-n", 2) == printed(tessel, text, "--set", "n=9", "--interpret")


def test_a_column_costs_a_search_in_each_row_and_not_a_pass_over_all_entries(tessel):
    text = declared("") + """
        [i in 0..4, j in 0..500000] A[i, 2 * j] = 1
        var total = 0.0
        for t in 0..20000 { total += sum[k in 0..n](A[k, t]) }
        print total"""
    assert printed(tessel, text, "-n", 1) == ["40000"]


def test_products_either_way_leave_vast_vectors_sparse(tessel):
    text = """
        region Earth = [0..10^12]
        var L: [0..50, Earth] f64
        var s, g: [Earth] f64
        var t: [0..50] f64
        [h in 0..5000] { s[h * 2400007] = 1; L[h % 50, h * 2400007] += 2 }
        for k in 0..2 {
          [p in 0..50] t = sum[c in Earth](L[p, c] * s[c])
          [c in Earth] g = sum[p in 0..50](L[p, c] * t[p])
          s += g
        }
        print sum(s)"""
    assert printed(tessel, text, "-n", 2) == [str(5000 * 401**2)]


def test_sizes_come_from_parameters_inputs_and_data(tessel):
    np.save(tessel.directory / "x.npy", np.ones(N))
    build = "\nvar A: [0..n, 0..n] f64\nfor i in 0..100 { A[i, 2 * i] = 1 }\nprint sum(A)"
    assert printed(tessel, "param n = 300" + build, "--set", f"n={N}") == ["100"]
    assert printed(tessel, "region R = [0..?]\ninput x: [R] f64\nlet n = size(R)" + build) == ["100"]
    assert printed(tessel, "region R = [0..?]\ninput x: [R] f64\nlet n = int(sum(x))" + build) == ["100"]


def test_a_large_matrix_with_few_stores_is_sparse_though_it_would_fit(tessel):
    text = "param n = 8000\nvar A: [0..n, 0..n] f64\nfor i in 0..100 { [j in 0..3] A[i, j] = 1 }\nprint sum(A)"
    assert "`A` is sparse" in tessel("explain", tessel.write(text), "--input", ".").stdout
    assert "visiting where" not in tessel("explain", tessel.write(text), "--set", "n=800").stdout


@pytest.mark.parametrize("loop", [
    "for t in 0..9 { total += sum[k in 0..n](A[t, k]) }",
    "var t = 0\nwhile t < 9 { [k in 0..n] u += A[k, t]; t += 1 }",
    "for t in 0..9 { total += max[t..t + 9, t..t + 9](A) }",
    "fn row<S>(B: [S] f64, t: int) -> f64 { return sum[k in 0..n](B[t, k]) }\nfor t in 0..9 { total += row(A, t) }"],
    ids=["rows", "columns", "windows", "in a function"])
def test_a_matrix_that_a_loop_reads_in_pieces_is_dense_if_it_fits(tessel, loop):
    text = f"param n = 8000\nvar A: [0..n, 0..n] f64\n[0..800, 0..800] A = 1\nvar u: [0..n] f64\nvar total = 0.0\n{loop}\nprint sum(A), sum(u), total"
    assert "visiting where" not in tessel("explain", tessel.write(text)).stdout
    assert "visiting where" in tessel("explain", tessel.write(text), "--set", f"n={N}").stdout


WAVE = """
param n = 60
region Grid = [0..n, 0..n]
var u, v, w: [Grid] f64 border 0
var trace: [0..2000, 0..9] f64
var K: [0..300, 0..300] f64
u[n div 2, n div 2] = 1
var total = 0.0
iterate t in 0..2000 {
  w = u + 0.2 * (u@(1, 0) + u@(-1, 0) + u@(0, 1) + u@(0, -1) - 4 * u) + (u - v)
  v = u
  u = w
  [k in 0..9] trace[t, k] = u[3 * k, 7]
  let now = sum(u * u)
  total += now
  [i in 0..2, j in 0..2] K[t div 20 + i, t % 3 + j] += now
}
print total, sum(K), sum(trace)
output u, K
"""


def test_a_wave_is_left_dense_unless_it_is_vast_on_each_tile(tessel):
    def has_queries(*options):
        return "visiting where" in tessel("explain", tessel.write(WAVE), *options).stdout

    assert not has_queries("--set", "n=10000") and has_queries("--set", "n=1000000")
    assert not has_queries("--set", "n=1000000", "--tiles", 20000)


def test_a_job_whose_arrays_fill_up_resumes_with_the_same_bits(tessel):
    command = ["run", tessel.write(WAVE), "--tiles", 4]
    whole = tessel(*command, "-n", 4, "--no-fusion", "--output", "whole", env=LOW)
    expected = tessel("run", tessel.write(WAVE.replace("var u, v, w:", "var u, v, w: dense").replace("K:", "K: dense"), "dense.tsl"))
    assert [float(word) for word in whole.stdout.split()] == pytest.approx([float(word) for word in expected.stdout.split()])

    command += ["--job", "job", "--simulate-machines", 2, "--events", "events", "--output", "resumed"]
    running = tessel.start(*command, "-n", 4, env=LOW)
    running.wait_for_event(tessel.directory / "events", "saved", lambda event: event["iteration"] > 0)
    running.signal(signal.SIGINT)
    running.wait(75)
    tessel(*command, "-n", 3, "--allow-resize", env=LOW)
    assert events_in(tessel.directory / "events", "resumed")[-1]["iteration"] > 0
    assert files_in(tessel.directory / "resumed") == files_in(tessel.directory / "whole")
