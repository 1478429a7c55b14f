"""A key or a store that is outside only at skipped zeros is an error, or else changes no value."""

import random

import pytest

HEAD = """param n = 300
region R = [0..n]
var A, B: sparse [R, R] f64 border 0
[i in R where i < 90] A[i, 7 * i % 90] = i % 5 - 2
var label: [R] int
[i in R] label = if i == 200 then 7 else i % 5
var h: [0..5] f64
"""


@pytest.mark.parametrize(
    "statement",
    [
        "[0..5] h = sum[i in R, j in R per j div 50](A)",
        "[0..5] h = sum[i in R, j in R per (j - i + 90) div 45](A)",
        "[i in R, j in R] h[j div 50] += A",
        "[0..n + 1, R] B = 2 * A",
    ],
)
def test_a_formula_that_strays_at_a_corner_is_an_error_without_a_visit(tessel, statement):
    program = tessel.write(f"{HEAD}{statement}\nprint sum(h), sum(B)")
    assert "outside" in tessel("run", program, "-n", 2, "--set", "n=1000000", status=1).stderr


@pytest.mark.parametrize(
    ("statement", "status"),
    [
        ("[0..5] h = sum[i in R, j in R per label[j]](A)", 1),
        ("[0..5] h = sum[i in R, j in R where label[i] > 2 per label[i]](A)", 1),
        ("[i in R, j in R] h[label[j]] += A", 1),
        ("[0..5] h = sum[i in R, j in R where label[j] < 5 per label[j]](A)", 0),
        ("[0..5] h = sum[i in 0..n div n - 1, j in R per label[j]](A)", 0),
    ],
)
def test_so_is_a_key_from_an_array(tessel, statement, status):
    program = tessel.write(f"{HEAD}{statement}\nprint h")
    assert ("outside" in tessel("run", program, "-n", 2, "--set", "n=1000000", status=status).stderr) == (status == 1)


def test_a_read_that_its_condition_keeps_inside_visits_no_zero(tessel):
    text = "var w: [0..10] f64 = 2\n[i in R, j in R] B = if A > 0 and i < 10 then w[i] else 0\nprint sum(B), sum[(i, j) in nonzero(A)](if i < 10 then w[i] else 0)"
    assert tessel("run", tessel.write(HEAD + text), "-n", 2, "--set", "n=1000000").stdout == "8 16\n"


STILL_OPEN = pytest.mark.xfail(strict=True, reason="journal/bugs/stray_key_or_store_at_a_zero_goes_unreported.md")


@pytest.mark.parametrize(("bracket", "status"), [
    ("per min(label[i], label[j])", 1),
    ("where i != j per min(label[i], label[j])", 0),
    pytest.param("per (if label[i] - label[j] == 7 then 5 else 0)", 1, marks=STILL_OPEN)])
def test_so_is_a_key_that_follows_all_the_indices(tessel, bracket, status):
    program = tessel.write(f"{HEAD}[0..5] h = sum[i in R, j in R {bracket}](A)\nprint h")
    assert ("outside" in tessel("run", program, "-n", 2, status=status).stderr) == (status == 1)


KEYS = ["label[j]", "label[i]", "label[i] + label[j] div 7", "(if i + j == 333 then -1 else (i + j) % 5)"]
REDUCTIONS = ["sum[IN](A)", "max[IN](A)", "min[IN](A)", "mean[IN](A)", "count[IN](A == 0)", "count[IN](A > 0)"]


def strays_and_their_reference(rng):
    """The reference leaves out the indices that stray."""
    key, reduction, mask = rng.choice(KEYS), rng.choice(REDUCTIONS), rng.choice(["", " where i < j + 20", " where A < 1"])
    for inside in "", f" where contains(0..5, {key})":
        yield f"{HEAD}[0..5] h = {reduction.replace('IN', f'i in R, j in R{mask}{inside} per {key}')}\nprint \"{{h:.9f}}\""


@pytest.mark.parametrize("seed", range(8))
def test_any_other_stray_is_an_error_or_is_left_out(tessel, seed):
    strays, reference = strays_and_their_reference(random.Random(seed))
    result = tessel("run", tessel.write(strays), "-n", 2, status=None)
    if result.returncode == 0:
        assert result.stdout == tessel("run", tessel.write(reference), "--interpret").stdout
    else:
        assert result.returncode == 1 and "outside" in result.stderr
