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


@pytest.mark.xfail(strict=True, reason="journal/bugs/max_of_a_sparse_product_visits_every_index.md")
def test_a_negative_factor_does_not_make_it_visit_every_index(tessel):
    assert tessel("run", tessel.write(PROGRAM), "-n", 1).stdout == "3 3\n"
