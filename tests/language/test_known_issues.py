"""Where a call does not yet mean what the same function means elsewhere. See journal/bugs/."""

import pytest

START = "var x, y: [0..2] f64 = 1\n"


@pytest.mark.xfail(strict=True, reason="a parameter that is written out in place still names its sparse array")
def test_a_zero_that_is_passed_is_an_ordinary_zero(tessel):
    program = START + """var S: sparse [0..2] f64
x = inf
fn times(a: f64, i: int) = a * x[i]
[i in 0..2] y = times(S[i], i)
print y[0], times(S[0], 0)"""
    assert tessel("run", tessel.write(program)).stdout == "nan nan\n"


@pytest.mark.xfail(strict=True, reason="what a function that is written out in place does not use is not evaluated")
def test_an_unused_argument_is_evaluated(tessel):
    program = START + "fn first(i: int, unused: f64) = x[i]\n[i in 0..2] y = first(i, x[i + 9])\nprint y"
    tessel("run", tessel.write(program), status=1)


@pytest.mark.xfail(strict=True, reason="within an expression, `unchanged(x)` is `x` itself")
def test_unchanged_gives_a_copy_within_an_expression(tessel):
    program = START + "fn bump() -> f64 { x += 10; return 0 }\ny = unchanged(x) + bump()\nprint y"
    assert tessel("run", tessel.write(program)).stdout == "[1 1]\n"
