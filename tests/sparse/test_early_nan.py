"""A product in a loop searches its vector for NaNs in its own first iteration, whatever ran before."""

import pytest

PROGRAM = """region R = [0..1025]
var A: [R, R] f64
[i in R] A[i, 7 * i % 1025] = 1
AROUND {
  var x, y, other: [R] f64
  if s == 1 { x[5] = nan }
  iterate t in 0..2 * s { other += 1 }
  iterate t in 0..3 { [i in R] y += sum[j in R](A[i, j] * x[j]) }
  print count(is_nan(y)), max(other)
}
"""


@pytest.mark.parametrize("around", ["for s in 1..2", "for s in 0..2", "iterate s in 0..2", "each s in 0..2 on 2 tiles"])
def test_an_earlier_loop_does_not_hide_a_nan(tessel, around):
    printed = tessel("run", tessel.write(PROGRAM.replace("AROUND", around)), "-n", 2).stdout
    assert printed.splitlines()[-1] == "1025 2"
