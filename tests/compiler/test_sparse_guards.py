"""Over a sparse array, what a guard keeps from failing does not fail, and what fails at a nonzero does."""

import pytest

PRELUDE = """
region R = [0..24]
region K = [0..5]
var A, S, B: [R, R] f64
var t: [K] int = 1
var W: [K, K] f64 = 1
var y: [R] f64
var h: [K] f64
[i in R where i != 3] { A[i, i div 2] = 1 + i; A[i, i] = 2; S[i, 5 * i % 24] = 2 }
"""
TOTAL = "\nprint sum(B), sum(y), sum(h)"


@pytest.mark.parametrize("statement", [
    "[i in R where i < 3] y = sum[j in R where j < i](A[i, j] * t[j])",
    "[i in R where i < 3] y = sum[j in R where A[i, j] != 0](A[i, j] * t[j])",
    "[i in R] y = if i < 3 then max[j in R](if A[i, j] > 0 then t[j] else 0) else 0",
    "for s in 0..2 { [i in R where i < 3] y = sum[j in R where j <= i](A[i, j] * t[j]) }",
    "[i in R, k in R where i < 3] B = sum[j in R](if A[i, j] != 0 then S[j, k] * t[j] else 0)"],
    ids=["a triangle", "nonzeros", "two ifs", "in a loop", "two matrices"])
def test_a_row_that_is_masked_out_reads_nothing(means_the_same, statement):
    means_the_same(PRELUDE + statement + TOTAL)


@pytest.mark.parametrize("statement", [
    "[i in R, j in R where j < 5] B = if A != 0 then sum[k in K](W[k, j]) else 0",
    "[i in R where i < 5] y = sum[j in R](if A[i, j] != 0 then sum[k in K](W[k, i]) else 0)",
    "[i in R, j in R] B = if i < 5 and j < i then A * sum[k in K](W[k, j]) else 0",
    "[i in R, j in R] B = if i < 5 and j < i then A / max[k in R where k <= j](W[k, k]) else 0",
    "[i in R, j in R] B = if j > i + 30 then A * sum[k in R](W[k, k] * i) else 0"],
    ids=["a mask", "a mask of rows", "a factor", "a masked divisor", "nowhere"])
def test_nor_does_an_inner_reduction_where_it_is_not_wanted(means_the_same, statement):
    means_the_same(PRELUDE + statement + TOTAL)


@pytest.mark.parametrize("statement, error", [
    ("[i in R, j in R] B = A * t[if i == 3 and j == 5 then 9 else 1]", "outside"),
    ("[i in R] y = sum[j in R](A[i, j] * int(S[if i == 3 then -1 else i, j]))", "outside"),
    ("[K] h = sum[i in R, j in R per j % 5](A * t[(i - j) div 23 + 4])", "outside"),
    ("[K] h = max[i in R, j in R per if 10 div (i - 3) > 0 and A != 0 then 1 else 2](A)", "division")],
    ids=["a whole factor", "a converted factor", "by key", "a key's condition"])
def test_an_error_is_reported_at_a_nonzero_and_at_a_dense_zero(means_the_same, statement, error):
    means_the_same(PRELUDE + "A[3, 5] = 1; A[23, 0] = 1\n" + statement + TOTAL, error)
    means_the_same(PRELUDE.replace(": [R, R]", ": dense [R, R]") + statement + TOTAL, error)


def test_a_condition_may_have_a_check_whose_bounds_follow_the_indices(means_the_same):
    means_the_same(PRELUDE + "print sum[i in R, j in R where flatten((1, 1), [0..i + 2, 0..3]) > 0](A * t[int(A) % 5])")
    means_the_same(PRELUDE + "print sum[i in R, j in R where unflatten(j, [0..i + 30, 0..3]).0 > 0](A * t[int(A) % 5])")


@pytest.mark.parametrize("statement", [
    "[i in 0..none] y = sum[j in R](A[i, j] * t[j])",
    "[i in R, k in 0..none] B = sum[j in R](A[i, j] * t[j])",
    "[i in R, k in 0..none] B = max[j in R](A[i, j] * t[j])",
    "[i in R where y > 5] y = max[j in R](A[i, j] * sum[k in R](t[k] * j))"],
    ids=["no rows", "no vectors", "a query", "a mask that holds nowhere"])
def test_a_statement_without_indices_reads_nothing(means_the_same, statement):
    means_the_same("param none = 0" + PRELUDE + f"for s in 0..2 {{ {statement} }}" + TOTAL)


@pytest.mark.parametrize("mask, inner, error", [
    ("y[i] > 5", "sum[l in R](t[l] * k)", None),
    ("y[i] > 5", "sum[l in K](W[k, l])", None),
    ("i > j + 30", "t[k]", None),
    ("i != j", "sum[l in R where l < 5](t[l] * k)", None),
    ("i != j", "sum[l in K](W[k, l])", "outside"),
    ("i != j", "t[k]", "outside")])
def test_a_product_of_sparse_matrices_fails_only_if_it_is_wanted(means_the_same, mask, inner, error):
    statement = f"[i in R, j in R where {mask}] B = sum[k in R](A[i, k] * S[k, j] * {inner})"
    means_the_same(PRELUDE + statement + TOTAL, error)


VAST = """
param n = 1000000
param m = 1000000
region R = [0..n]
var A, S, B: [R, R] f64
var q: [0..m] f64 = 2
var U: [R, 0..4] f64 = 1
[e in 0..200] { A[400 * e, 7 * e] = 1; S[7 * e, e] = 3 }
"""


@pytest.mark.parametrize("statement, total", [
    ("[i in R, j in R] B = A * sum[k in R where k < j](S[j, k] * q[k])", 6 * 199),
    ("[i in R, j in R where i != j] B = sum[k in R](A[i, k] * S[k, j] * sum[l in 0..3](U[k, l]))", 9 * 199)],
    ids=["a factor", "a masked product"])
def test_a_sum_that_only_seems_to_stray_leaves_a_vast_statement_sparse(tessel, statement, total):
    program = tessel.write(VAST + statement + "\nprint sum(B)")
    assert tessel("run", program, "-n", 2, timeout=120).stdout == f"{total}\n"
