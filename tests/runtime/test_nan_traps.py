"""Where `--trap-nan` looks, and what it lets pass."""

import os

import pytest

HEAD = """region R = [0..6]
var a, b, gaps, other: [R] f64
var whole: [R] int
[i in R] b = 1 - i
gaps[1] = nan
fn add_root(inout to: [R] f64) { to += sqrt(b) }
fn add_one(inout to: [R] f64) { to += 1 + abs(b) }
"""
both_ways = pytest.mark.parametrize("way", ["--interpret", "-n2"])


@both_ways
@pytest.mark.parametrize("statement, place", [
    ("each s in 0..2 { other += 1 }; a = sqrt(b) + a", " at index 2"),
    ("each s in 0..2 { a += 0 * s }; a *= 1 / (b + 1)", " at index 2"),
    ("each s in 0..2 { a = sqrt(b) + a }", " at index 2"),
    ("each s in 0..2 { add_root(a) }", " at index 2"),
    ("whole = int(sqrt(b))", " at index 2"),
    ("[i in R] a = other[int(sqrt(b))]", " at index 2"),
    ("[i in R] a[int(sqrt(b))] = 1", " at index 2"),
    ("[R where sqrt(b) > 0] a = 1", " at index 2"),
    ("a = if sqrt(b) > 0.5 then 1 else 0", " at index 2"),
    ("[i in R] a = sum[j in R](other[int(sqrt(b[i] + 0 * j))])", " at index 2"),
    ("a[1] = inf; a[2] = inf; let f = fft(a); print size(f)", " at index"),
    ("print max_at(sqrt(b)).index", "\n"),
    ("var t: [0..2, R] f64 = -1; each s in 0..2 { [i in R] t[s, i] += sqrt(t[s, i]) }", " at index"),
    ("print count(sqrt(b) > 0)", "\n"),
    ("var x = 2.0; while sqrt(x) >= 0 { x -= 1 }", "\n"),
])
def test_a_computed_nan_stops_the_program(tessel, statement, place, way):
    said = tessel("run", tessel.write(HEAD + statement + "\noutput a, whole"), way, "--trap-nan", status=1).stderr
    assert "this computes a NaN" + place in said


@both_ways
def test_one_that_is_fetched_guarded_or_asked_about_does_not(tessel, way):
    program = tessel.write(HEAD + """print gaps
        let window = gaps[0..2]
        print window, count(gaps > 0), count(is_nan(sqrt(b))), count(is_finite(sqrt(b)))
        [R where b >= 0 and sqrt(b) > 0] a = 1
        [R where b < 0 or sqrt(b) > 0] a += 1
        whole = if b >= 0 then int(sqrt(b)) else 7
        each s in 0..2 { add_one(a); other = b + other }
        var t: [0..2, R] f64
        each s in 0..2 { [i in R] t[s, i] += if t[s, i] > 0 then log(b[i]) else 0 }
        print a, whole, other, sum[i in R where b >= 0](other[int(sqrt(b))])""")
    assert tessel("run", program, way, "--trap-nan").stdout == tessel("run", program, "--interpret").stdout


@pytest.mark.parametrize("reduction", ["sum[i in R, j in R where {} < 1e9](A)", "sum[i in R](sum[j in R](if {} < 1e9 then A[i, j] else 0))"])
def test_only_the_nonzeros_of_a_vast_matrix_are_visited(tessel, reduction):
    head = "param n = 10^7\nregion R = [0..n]\nvar A: sparse [R, R] f64\n[i in 0..50] A[i, i + 1] = 2\nprint "
    assert tessel("run", tessel.write(head + reduction.format("sqrt(j - i)")), "-n2", "--trap-nan").stdout == "100\n"
    assert "computes a NaN" in tessel("run", tessel.write(head + reduction.format("sqrt(i - j)")), "-n2", "--trap-nan", status=1).stderr


@both_ways
@pytest.mark.parametrize("statement", ["each s in 0..2 { a += gaps }", "let middle = median(gaps); print middle", "a = median(gaps)",
                                       "each s in 0..2 { a += (s - 0.5) * inf }", "var t = 0.0; each s in 0..2 { t += (s - 0.5) * inf }",
                                       "fn f(x: f64) { var t = 0.0; each s in 0..2 { t += (s - 0.5) * x }; return t }; each r in 0..2 { a += f(1) }; print f(inf)"])
def test_totals_and_the_library_pass_a_gap_on(tessel, way, statement):
    assert "computes a NaN" in tessel("run", tessel.write(HEAD + statement), "--trap-nan", way, status=1).stderr


@both_ways
def test_a_gap_that_is_asked_about_or_left_alone_passes(tessel, way):
    program = tessel.write(HEAD + "each s in 0..2 { [0..0] gaps += 1 }\nprint is_nan(median(gaps))")
    assert tessel("run", program, "--trap-nan", way).stdout == "true\n"


@both_ways
def test_a_row_from_c_is_looked_at(tessel, way):
    source = tessel.write("long row(long r, long* p, double* v, long room) { if (room) { *p = r; *v = 0. / (r - 2); } return 1; }", "row.c")
    tessel.start_other("cc", "-shared", "-fPIC", source, "-o", "row.so").wait()
    program = tessel.write(HEAD + 'extern fn row(r: int) -> [R] f64 from "./row.so"\nvar A: [R, R] f64\n[r in R] A[r, R] = row(r)\noutput A')
    assert "computes a NaN at index (2, 2)" in tessel("run", program, "--trap-nan", way, status=1).stderr


@pytest.mark.parametrize("formula, total", [("if i == j then 2 * w[i] else if abs(i - j) == 1 then -w[i] else 0", "2"),
                                            ("if i == j then A + w[i] else A", "2000000"),
                                            ("if A > 0 then A / sqrt(w[i]) else 0", "1000000"),
                                            ("if i == j then (if abs(w[i]) > 0 then 1 / w[i] else 1) else 0", "1000000")])
def test_a_vast_band_is_tested_at_its_nonzeros(tessel, formula, total):
    program = tessel.write(f"""param has_gap = false
        region R = [0..1_000_000]
        var A: [R, R] f64
        [i in R] A[i, 7 * i % size(R)] = 1
        var w: [R] f64 = 1
        if has_gap {{ w[0] = nan }}
        [i in R, j in R] A = {formula}
        print int(sum(A))""")
    assert tessel("run", program, "--trap-nan", "-n2").stdout == total + "\n"
    assert "NaN at index (0, 0)" in tessel("run", program, "--trap-nan", "-n2", "--set", "has_gap=true", status=1).stderr


@pytest.mark.parametrize("statement", ["where i > 0] A = if i == j then sqrt(w[i]) else 0", "where i == j] A = sqrt(w[i])"])
def test_so_is_one_under_a_mask(tessel, statement):
    program = tessel.write(f"region R = [0..1_000_000]; var A: [R, R] f64; var w: [R] f64 = 1; w[7] = -1\n[i in R, j in R {statement}\nprint sum(A)")
    assert "NaN at index (7, 7)" in tessel("run", program, "--trap-nan", "-n2", status=1).stderr


@pytest.mark.parametrize("statement, words", [
    ("] B = if i < 10 and j < 10 then 2 * C[i, j] else 0", "sum 200"),
    ("] B = if i < 10 and j < 10 then sqrt(w[j]) * C[i, j] else 0", "NaN at index (0, 7)"),
    ("where A != 0] B += sqrt(abs(w[i]))", "sum 1000000"),
    ("where A != 0] B += sqrt(w[i])", "NaN at index (7, 7)"),
    ("where i == j] B = if sqrt(w[i]) > 0.5 then 1 else 0", "NaN at index (7, 7)"),
    ("where log(w[i]) > -1 and i == j] B = 1", "NaN at index (7, 0)"),
    ("where abs(i - j - w[i]) < 0.5] B = 1", "sum 999999"),
    ("where abs(i - j - sqrt(w[i])) < 0.5] B = 1", "NaN at index (7, 0)"),
    ("where w[i] * inf + abs(w[j]) > 0 and i == j] B = 1", "sum 999999"),
    ("where A * w[j] > 1] B = 1", "sum 999999"),
    pytest.param("where log(w[i] + w[j]) > 0 and i == j] B = 1", "NaN at index (7, 7)",
                 marks=pytest.mark.xfail(strict=True, reason="journal/bugs/trap_nan_reads_a_block_outside_its_guard.md"))])
def test_more_vast_stores(tessel, statement, words):
    if "where" not in statement and os.environ.get("TESSEL_SANITIZED") == "thread":
        pytest.skip("`B` takes 8 TB of addresses, which this sanitizer does not leave")
    program = tessel.write(f"""region R = [0..1_000_000]; var A, B: [R, R] f64; var w: [R] f64 = 1; w[7] = -1
        var C: [0..10, 0..10] f64 = 1
        [i in R] A[i, i] = 2
        [i in R, j in R {statement}
        print "sum", int(sum(B))""")
    done = tessel("run", program, "--trap-nan", "-n1", status=None)
    assert words in done.stdout + done.stderr
