"""A sparse array gives the dense answer and the dense errors, and totals are 64 bits wide on every path."""

import subprocess

import numpy as np
import pytest
import scipy.sparse as sparse

LAYOUTS = ["-n", 1], ["-n", 3], ["-n", 2, "--tiles", 5]


def check(tessel, program, expected, storages=("", "sparse", "dense")):
    for storage in storages:
        for layout in LAYOUTS:
            assert tessel("run", tessel.write(program.replace("STORAGE", storage)), *layout).stdout == expected, (storage, layout)


@pytest.mark.parametrize("given, total, result", [("f32", "f64", "f64"), ("f64", "f64", "f32"), ("c64", "c128", "c128")])
def test_a_sum_whose_result_has_another_type(tessel, given, total, result):
    program = f"""
reduction total(x: {given}) commutative {{
  state {{ t: {total} }}
  accumulate {{ t += x }}
  combine(right) {{ t += right.t }}
  finalize {{ return {result}(t) }}
}}
region R = [0..60]
var A: STORAGE [R, R] {given}
[i in R] A[i, i div 2] = 3
var G, H: STORAGE [R, R] {result}
[i in R, k in R] G = total[c in R](A[i, c] * A[k, c])
[R, R] H = total[i in R, j in R per (j, j)](A)
print abs(sum(G)), abs(sum(H))
"""
    check(tessel, program, "1080 180\n")


HOW_MANY = """
reduction how_many() commutative {
  state { n: int }
  accumulate { n += 1 }
  combine(right) { n += right.n }
}
region Rows = [0..20]
region Columns = [0..30]
"""


def test_a_reduction_without_inputs_counts_the_zeros(tessel):
    program = """
var A: STORAGE [Rows, Columns] int
[i in 1..4] A[i, i * i] = i
var counts: [0..3] int
var entries, small: [Rows] int
[0..3] counts = how_many[Rows, Columns per A % 3]()
[i in Rows] entries = how_many[j in Columns where A[i, j] != 0]()
[i in Rows] small = how_many[j in Columns where A[i, j] < 2]()
print counts[0], counts[1], counts[2], sum(entries), sum(small)
"""
    check(tessel, HOW_MANY + program, "598 1 1 3 598\n")


def test_a_reduction_without_inputs_runs_along_a_dimension(tessel):
    program = "var before: [Columns] int\n[i in Columns] before = how_many[j in Columns where j < i]()\nprint sum(before)\n"
    check(tessel, HOW_MANY + program, "435\n", [""])


def test_each_statement_adds_its_own_total(tessel):
    program = """
var a: STORAGE [0..1000, 0..1000] f64
var b: STORAGE [0..1000, 0..1000] f32
[i in 0..100] { a[i, i] = 1; b[i, i] = 16777216 }
var at: [0..2] int = 5
var v: [0..2] f64
v[0] = 1e20; v[1] = -1e20
[e in 0..2] a[at[e], at[e]] += v[e]
for k in 0..9 { b[5, 5] += 1 }
[e in 0..2] b[at[e] + 1, 6] += 1
print a[5, 5], b[5, 5], b[6, 6]
"""
    check(tessel, program, "1 16777216 16777218\n")


def test_terms_that_cancel_leave_a_negative_zero(tessel):
    program = """
var a: [0..1000, 0..1000] f64
[i in 0..100] a[i, i] = -0.0 * i
var at: [0..2] int = 5
[e in 0..2] a[at[e], at[e]] += 2 * e - 1
print 1 / a[5, 5]
"""
    check(tessel, program, "-inf\n", [""])


@pytest.mark.parametrize("element", ["f32", "f64", "c64"])
def test_no_bit_depends_on_when_updates_are_sorted_in(tessel, element):
    """A save may sort them in, as a read does."""
    program = tessel.write(f"""
param every: int
var A: sparse [0..300, 0..300] {element}
var seen = 0
for k in 0..40 {{
  [n in 0..500] A[random_int(k, n, 20), random_int(k + 50, n, 20)] += {element}(random(k, n))
  if k % 7 == 0 {{ [n in 0..20] A[n, random_int(k, n, 20)] = 0.1 }}
  if k % every == 0 {{ seen += count(A != 0) }}
}}
assert seen > 0
var B: dense [0..20, 0..20] {element}
[i in 0..20, j in 0..20] B = A[i, j]
output B
""")
    results = set()
    for every, workers in (1, 4), (3, 2), (100, 4), (100, 1):
        tessel("run", program, f"--set=every={every}", "-n", workers, "--tiles", 4, "--output", f"out{every}-{workers}")
        results.add(np.load(tessel.directory / f"out{every}-{workers}/B.npy").tobytes())
    assert len(results) == 1


def test_a_product_of_matrices_keeps_wide_totals(tessel):
    column = np.ones(1002, np.float32)
    column[0], column[-1] = 2**24, -(2**24)
    for name, values in ("A", column), ("B", np.ones_like(column)):
        sparse.save_npz(tessel.directory / name, sparse.csr_matrix((values, np.zeros(1002, int), np.arange(1003)), shape=(1002, 50)))
    program = """
region Rays = [0..1002]
region Cells = [0..50]
input A, B: STORAGE [Rays, Cells] f32
var G: [Cells, Cells] f32
[c in Cells, d in Cells] G = sum[i in Rays](A[i, c] * B[i, d])
print G[0, 0]
"""
    check(tessel, program, "1000\n")


@pytest.mark.parametrize("kind", ["f32", "c64"])
def test_entries_that_a_file_repeats_have_a_wide_total(tessel, kind):
    values = np.ones(2004, np.float32)
    values[:2], values[-2:] = 2**24, -(2**24)
    sparse.save_npz(tessel.directory / "A", sparse.coo_matrix((values, (np.arange(2004) % 2, np.zeros(2004, int))), shape=(50, 50)))
    program = f"input A: STORAGE [0..50, 0..50] {kind}\nprint real(A[0, 0]), real(A[1, 0])"
    check(tessel, program, "1000 1000\n")
    assert tessel("run", tessel.write(program.replace("STORAGE", "")), "--interpret").stdout == "1000 1000\n"


@pytest.mark.parametrize("kind, large", [("i32", 2**31 - 1), ("int", 2**63 - 1)])
def test_integers_that_a_file_repeats_do_not_wrap(tessel, kind, large):
    def save(*values):
        entries = np.array([-large, *values]), ([0, *[40] * len(values)], [0, *[7] * len(values)])
        sparse.save_npz(tessel.directory / "A", sparse.coo_matrix(entries, shape=(50, 50)))

    program = f"input A: STORAGE [0..50, 0..50] {kind}\nprint A[40, 7]"
    save(large, large, -large, -1)
    check(tessel, program, f"{large - 1}\n")
    for sign in 1, -1:
        save(sign * large, sign * 2)
        for storage, how in ("sparse", ["-n", 3]), ("dense", ["-n", 3]), ("", ["--interpret"]):
            assert "add up to more" in tessel("run", tessel.write(program.replace("STORAGE", storage)), *how, status=1).stderr


def test_entries_that_a_row_repeats_have_a_wide_total(tessel):
    source = tessel.write("""#include <stdint.h>
int64_t row(int64_t r, int64_t* positions, float* values, int64_t room) {
  for (int64_t i = 0; i < 1002 && i < room; ++i) positions[i] = r, values[i] = i == 0 ? 0x1p24 : i == 1001 ? -0x1p24 : 1;
  return 1002;
}""", "row.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", tessel.directory / "row.so", source], check=True)
    program = """region R = [0..50]
extern fn row(r: int) -> [R] f32 from "./row.so"
var A: STORAGE [R, R] f32
[r in R] A[r, R] = row(r)
print A[0, 0], A[49, 49]"""
    check(tessel, program, "1000 1000\n")
    assert tessel("run", tessel.write(program.replace("STORAGE", "")), "--interpret").stdout == "1000 1000\n"


def test_a_sum_over_a_chain_keeps_wide_totals(tessel):
    program = """
region R = [0..100]
var A, B, C: STORAGE [R, R] f32
A[0, 0] = 1; A[0, 1] = 1
B[0, 0] = 16777216; B[0, 1] = 1; B[1, 0] = -16777216
C[0, 0] = 1
var y, z: [R] f32
[i in R] y = sum[j in R, k in R](A[i, j] * B[j, k])
[h in R] z = sum[i in R, j in R, k in R](C[h, i] * A[i, j] * B[j, k])
print y[0], z[0]
"""
    check(tessel, program, "1 1\n")


def test_a_short_window_keeps_a_wide_total(tessel):
    program = """
region Line = [0..30]
var x, y: STORAGE [Line] f32 border 0
x[3] = 16777216; x[4] = 1; x[5] = -16777216
x[13] = 3e38; x[14] = 3e38; x[15] = -3e38
[Line] y = sum[d in -1..2](x@d)
print y[4], is_finite(y[14])
"""
    check(tessel, program, "1 true\n")


def test_signs_of_zeros_show_through_a_transform(tessel):
    program = """
var spikes: STORAGE [0..8, 0..16] f64
[r in 0..4] spikes[r, 3 * r] = 1
let spectra = fft(-spikes)
print "{abs(arg(spectra[6, 0])):.4f}"
"""
    check(tessel, program, "3.1416\n", ["", "dense"])


def test_an_entry_that_narrows_to_zero_wins_against_infinity(tessel):
    program = """
region R = [0..20]
var A: sparse [R, R] f64
[i in R] A[i, i] = 1e-60
var x, y: [R] f32
x[0] = inf
[i in R] y = sum[j in R](f32(A[i, j]) * x[j])
print y[0]
"""
    check(tessel, program, "0\n", [""])


def three_factors(entry, w, u, term="A[i, c] * w[i] * u[i]", mode=""):
    return f"""{mode}
region R = [0..200]
var A: STORAGE [R, R] f64
[i in R] A[i, i] = {entry}
var s: f64 = {w}
var w: [R] f64 = {w}
var u: [R] f64 = {u}
var y: [R] f64
iterate k in 0..2 {{
  [c in R] y = sum[i in R]({term})
  u[0] = u[1]; s = w[1]
}}
print "{{y[5]:.6e}}"
"""


UNDERFLOWS = [(4e15, 2.7e-162, ""), (4e15, 5e-156, "flush subnormals"), (1000, 1e-155, "flush subnormals")]


@pytest.mark.parametrize("entry, w, u, mode", [*((entry, factor, factor, mode) for entry, factor, mode in UNDERFLOWS),
                                               (2, 1e-5, 1e-303, ""), (1e200, 1e200, 1e-200, ""), (1e-200, 1e200, 1e200, "")])
def test_three_factors_overflow_and_underflow_as_written(tessel, entry, w, u, mode):
    check(tessel, three_factors(entry, w, u, mode=mode), f"{entry * w * u:.6e}\n", ["", "sparse"])


@pytest.mark.parametrize("term", ["A[i, c] * u[i] * max(w)", "s * A[i, c] * (u[i] + min(w) - 2)"])
def test_a_factor_may_hold_a_reduction(tessel, term):
    check(tessel, three_factors(3, 2, 5, term), "3.000000e+01\n", [""])


def test_a_product_may_fade_to_nothing(tessel):
    check(tessel, three_factors(2, 1e-5, 1e-305, mode="flush subnormals"), "0.000000e+00\n", [""])


@pytest.mark.parametrize("entry, factor, mode", [*UNDERFLOWS, (1e-200, 1e200, "")])
def test_a_product_with_a_scalar_is_computed_as_written(tessel, entry, factor, mode):
    for term in "s * A[i, c] * u[i]", "A[i, c] * u[i] * s":
        check(tessel, three_factors(entry, factor, factor, term, mode), f"{entry * factor * factor:.6e}\n", [""])


@pytest.mark.parametrize("term", ["A[i, c] * w[i] * u[i]", "s * A[i, c] * u[i]"])
def test_plain_zeros_and_infinities_have_not_left_the_range(tessel, term):
    check(tessel, three_factors(1e30, -0.5, 0, term), "0.000000e+00\n")
    for w, u in (2, "inf"), ("inf", 2):
        check(tessel, three_factors(3, w, u, term), "nan\n", ["", "dense"])
        check(tessel, three_factors(3, w, u, term), "inf\n", ["sparse"])


STRAYS = """
region R = [0..300]
var A, B: STORAGE [R, R] f64 border 0
[i in R] A[i, i % 100] = 1
var label: [R] int
label[250] = 5
ENTRY
var h: [0..5] f64
STATEMENT
print sum(h) + sum(B)
"""


@pytest.mark.parametrize("statement", [
    "[0..5] h = sum[i in R, j in R per j div 50](A)",
    "[0..5] h = sum[i in R, j in R per label[j]](A)",
    "[0..5] h = sum[i in R, j in R where i < j per j - i - 1](A)",
    "[i in R, j in R] h[(i + j) div 100] += A",
    "[0..301, R] B = 2 * A@(-1, 0)",
    "[i in 0..301, j in R where j > 200] B = 2 * A[i - 1, j]",
])
def test_a_key_or_store_outside_is_an_error_at_a_nonzero_and_at_any_index_if_interpreted(tessel, statement):
    program = STRAYS.replace("STATEMENT", statement)
    for storage in "", "sparse", "dense":
        stored = program.replace("STORAGE", storage).replace("ENTRY", "A[299, 250] = 1; A[0, 250] = 1")
        assert "outside" in tessel("run", tessel.write(stored), "-n", 2, status=1).stderr
    only_at_zeros = program.replace("STORAGE", "sparse").replace("ENTRY", "")
    assert "outside" in tessel("run", tessel.write(only_at_zeros), "--interpret", status=1).stderr


@pytest.mark.parametrize("statement, total", [
    ("[0..5] h = sum[i in R, j in R per j div 50](A)", 300),
    ("[0..5] h = sum[i in R, j in R per label[j]](A)", 300),
    ("[0..5] h = max[i in R, j in R per label[j]](A)", None),
    ("[0..5] h = sum[i in R, j in R where i < j per j - i - 1](A)", 0),
    ("[0..301, R] B = 2 * A", 600),
    ("[i in 0..301, j in R where j > 200] B = 2 * A", 0),
])
def test_one_that_is_outside_only_at_zeros_is_an_error_unless_they_are_skipped(tessel, statement, total):
    """A maximum counts its zeros, and a dense array has none to skip."""
    for storage in "", "sparse", "dense":
        program = STRAYS.replace("STATEMENT", statement).replace("STORAGE", storage).replace("ENTRY", "")
        done = tessel("run", tessel.write(program), "-n", 2, status=None)
        if done.returncode == 0:
            assert storage != "dense" and done.stdout == f"{total}\n"
        else:
            assert done.returncode == 1 and "outside" in done.stderr


UNREPORTED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/stray_key_or_store_at_a_zero_goes_unreported.md")


@pytest.mark.parametrize("statement", [
    "[0..5] h = sum[i in R, j in R per j div 50](A)",
    "[0..5] h = sum[i in R, j in R per label[j]](A)",
    "[0..301, R] B = 2 * A",
    pytest.param("[0..5] h = sum[i in R, j in R where i < j per j - i - 1](A)", marks=UNREPORTED),
    pytest.param("[i in 0..301, j in R where j > 200] B = 2 * A", marks=UNREPORTED),
])
def test_it_is_an_error_in_every_storage(tessel, statement):
    for storage in "", "sparse":
        program = STRAYS.replace("STATEMENT", statement).replace("STORAGE", storage).replace("ENTRY", "")
        assert "outside" in tessel("run", tessel.write(program), "-n", 2, status=1).stderr


VAST = """
region R = [0..1000000]
var A, B: [R, R] f64
[i in R] A[i, i] = 1
var label: [R] int
var x: [R] f64
[i in R] { label = i % 3; x = i / 1000000 }
var h: [0..9] f64
"""


@pytest.mark.parametrize("mask, key", [("true", "label[i] * 3 + label[j]"), ("true", "int(8 * abs(x[i] - x[j]))"),
                                       ("x[i] < 2 and label[j] < 3", "(i >> 19) * 4 + (j & 3)")])
def test_no_key_makes_a_sum_visit_a_vast_array(tessel, mask, key):
    program = VAST + f"[0..9] h = sum[i in R, j in R where {mask} per {key}](A)\nprint sum(h)"
    assert tessel("run", tessel.write(program), "-n", 2).stdout == "1000000\n"


@pytest.mark.parametrize("statement", ["[0..9] h = sum[i in R, j in R per j div 100000](A)",
                                       "[0..9] h = sum[i in R, j in R per label[i] * 4 + label[j]](A)",
                                       "[i in R, j in 0..1000001] B[i, j] = A[i, j - 1] * 2"])
def test_a_key_or_store_outside_a_vast_array_is_reported_without_a_visit(tessel, statement):
    program = VAST.replace("f64", "f64 border 0", 1) + statement + "\nprint sum(h) + sum(B)"
    assert "outside" in tessel("run", tessel.write(program), "-n", 2, status=1).stderr


def test_a_key_that_is_outside_only_at_zeros_changes_no_value(tessel):
    program = VAST + "[0..9] h = sum[i in R, j in R per int(20 * abs(x[i] - x[j]))](A)\nprint h[0], sum(h)"
    assert tessel("run", tessel.write(program), "-n", 2).stdout == "1000000 1000000\n"


def test_keys_that_stay_inside_leave_a_vast_array_unvisited(tessel):
    program = """
region R = [0..1000000]
var A: [R, R] f64
[i in R] A[i, i] = 1
var label: [R] int
var a, b, c, d: [-4..100] f64
[-4..100] a = sum[i in R, j in R per i div 100000 * 10 + j div 100000](A)
[-4..100] b = sum[i in R, j in R where abs(i - j) < 5 per j - i](A)
[-4..100] c = sum[i in R, j in R per label[j]](A)
[-4..100] d = sum[i in R, j in R per i * j % 3](A)
print sum(a), sum(b), sum(c), sum(d)
"""
    assert tessel("run", tessel.write(program), "-n", 2).stdout == "1000000 1000000 1000000 1000000\n"


CONDITIONS = """
param n = 100
region R = [0..n]
var A, B: [R, R] f64
var K: [R, R] int
[i in R] { A[i, i div 2] = 1; K[i, i div 2] = 2 }
var x, y: [R] f64 = 1
var p: [R] int
p[n - 9] = n
let t = [1, 2, 3]
fn f(k: int) -> bool { assert k != 77; return k > 0 }
STATEMENT
print sum(B), sum(y)
"""


@pytest.mark.parametrize("statement, error", [
    ("[i in R, j in R where 5 div (j - i - 7) > 0] B = A", "divi"),
    ("print count[i in R, j in R](5 % (j - i - 7) > 0 and A > 0)", "divi"),
    ("[i in R, j in R] B = if x[p[j]] > 0 then A else 0", "outside"),
    ("[i in R, j in R] B = if t[5 * j div n] > 0 then A else 0", "outside"),
    ("[i in R] y = sum[j in R where f(j)](A[i, j] * x[j])\nprint 1", "k != 77"),
    ("[i in R] y = sum[j in R where f(j - i)](A[i, j] * x[j])", "k != 77"),
    ("[i in R, j in R] B = if 1 div K > 0 then A else 0", "divi"),
    ("[R] y = sum[i in R, j in R per 5 div (j - i - 7) % 3](A)", "divi"),
    ("[i in R, j in R] B = if sum[k in 0..3](x[abs(i - j) + k] * (i + j + k)) > 0 then A else 0", "outside"),
    ("[i in R, j in R] B = if sum[k in 0..200](x[abs(i - j) + k div 99] * (i + j + k)) > 0 then A else 0", "outside"),
    ("[i in R, j in R where max[k in 0..3 where k > 0](sum[m in 0..2](5 div (j - i - k - m))) < 9] B = A", "divi"),
    ("print max[i in R, j in R where i != j](if 5 div (j - i - 7) > 0 then A else 0)", "divi")],
    ids=["a mask", "and", "a gather", "a small array", "a call", "a call with both indices", "by a zero", "a key",
         "a sum", "a long sum", "two reductions", "counted zeros"])
def test_a_condition_that_fails_is_an_error_at_a_nonzero_and_at_any_index_if_interpreted(tessel, statement, error):
    stored = tessel.write(CONDITIONS.replace("STATEMENT", "[j in R] A[0, j] = 1\n" + statement))
    for n in 100, 10**6:
        assert error in tessel("run", stored, "--set", f"n={n}", "-n", 2, status=1).stderr
    only_at_zeros = tessel.write(CONDITIONS.replace("STATEMENT", statement))
    assert error in tessel("run", only_at_zeros, "--interpret", status=1).stderr
    dense = tessel.write(CONDITIONS.replace("STATEMENT", statement).replace(": [R, R]", ": dense [R, R]"))
    assert error in tessel("run", dense, "-n", 2, status=1).stderr


@pytest.mark.parametrize("statement", [
    "[i in R, j in R where j != i + 7 and 5 div (j - i - 7) < 0] B = A",
    "[i in R, j in R] B = if p[j] < n and x[p[j]] > 0 then A else 0",
    "[i in R, j in R] B = if K != 0 and 4 div K > 1 then A else 0",
    "[i in R, j in R] B = if i * j % (1 + i * j % 5) >= 0 then A else 0",
    "[i in R, j in R] B = if sum[k in 0..3 where j + k < n](x[j + k] * (i + 1)) > 0 then A else 0",
    "[i in R, j in R] B = if sum[k in 0..n - size(R)](x[i + j]) == 0 then A else 0"],
    ids=["runs", "a gather", "a pattern", "bounds", "a masked sum", "an empty sum"])
def test_a_condition_that_is_guarded_is_no_error_and_needs_no_visit(tessel, statement):
    program = tessel.write(CONDITIONS.replace("STATEMENT", statement))
    for n in 100, 10**6:
        assert tessel("run", program, "--set", f"n={n}", "-n", 2).stdout == f"{n} {n}\n"
