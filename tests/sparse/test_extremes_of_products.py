"""The greatest term of each row of a vast matrix."""

import pytest

PROGRAM = """region R = [0..2_000_000]
var A: [R, R] f64
[i in 0..3] A[i, i] = 3
var x, y: [R] f64 = 1
x[100] = -1
[i in R] y = max[j in R](A[i, j] * x[j])
print y[0], y[1]
"""


def test_a_negative_factor_does_not_make_it_visit_every_index(tessel):
    assert tessel("run", tessel.write(PROGRAM), "-n", 1).stdout == "3 3\n"


@pytest.mark.parametrize("picked", ["max_at[j in R](A[i, j] * x[j])", "top_k(2)[j in R](A[i, j] * x[j])[0]", "max_at[k in R, j in R](A[k, j] * x[j])"])
def test_nor_one_that_gives_places(tessel, picked):
    text = PROGRAM.replace("max[j in R](A[i, j] * x[j])", picked + ".value")
    assert tessel("run", tessel.write(text), "-n", 1).stdout == "3 3\n"


def test_nor_two_factors(tessel):
    assert tessel("run", tessel.write(PROGRAM.replace("* x[j]", "* x[j] * x[i]")), "-n", 1).stdout == "3 3\n"


@pytest.mark.xfail(strict=True, reason="journal/bugs/max_of_a_sparse_product_visits_every_index.md")
def test_nor_a_factor_that_follows_both_indices(tessel):
    assert tessel("run", tessel.write(PROGRAM.replace("* x[j]", "* (x[j] + 2 * x[i] - 2)")), "-n", 1).stdout == "3 3\n"


def test_a_picked_zero_has_its_own_sign(tessel):
    program = tessel.write("""region R = [2..42]
        var A: [R, R] f64
        [i in 5..40] { A[i, 2 + 7 * i % 40] = i % 9 - 2; A[i, 2 + i % 2] = -1 }
        var x: [R] f64
        [j in R] x = j % 3 - 1 - j % 2
        var most, least: [R] (value: f64, index: int)
        var best: [R] (value: f64, index: int)[3]
        [i in R] { most = max_at[j in R](A[i, j] * -x[j]); best = top_k(3)[j in R](A[i, j] * x[j]) }
        [i in R where i % 3 > 0] least = min_at[j in R](x[i] * A[j, i])
        print most, least, best, top_k(3)[i in R, j in R](abs(A) * -abs(x[j]))""")
    expected = tessel("run", program, "--interpret").stdout
    assert "value = -0" in expected and tessel("run", program, "-n", 3).stdout == expected


SIGNS = """param positive = 0
region R = [0..40]
reduction signs(x: f64) commutative {
  state { plus, minus: int, total: f64 }
  accumulate { if copysign(1.0, x) < 0 { minus += 1 } else { plus += 1 }; total += x }
  combine(right) { state += right }
}
var A: [R, R] f64
[i in 3..40] { A[i, 7 * i % 40] = i % 9 - 2; A[i, 0] = -1 }
var x, most, least: [R] f64
var counts: [R] (int, int, f64)
[j in R] x = if j < positive then 2 else -1 - j % 2
[i in R] { most = max[j in R](A[i, j] * x[j]); least = min[j in R](x[i] * A[i, j]); counts = signs[j in R](A[j, i] / x[j]) }
print counts
[i in R] counts = signs[j in R](-x[i] * A[i, j] / x[j]); print counts
[i in R] counts = signs[j in R](A[j, i] * x[j] * (x[i] + 1)); print counts
print least, signs[i in R, j in R](A * x[j])
if positive == 0 { print most }
"""


@pytest.mark.parametrize("positive", [0, 17])
def test_each_zero_keeps_its_sign(tessel, positive):
    command = ["run", tessel.write(SIGNS), "--set", f"positive={positive}"]
    compiled = tessel(*command, "-n", 3, env={"TESSEL_LOW_THRESHOLDS": "1"})
    assert compiled.stdout == tessel(*command, "--interpret").stdout
