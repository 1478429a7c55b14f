"""The short side of a sparse operator is copied on every process, and must behave like any array."""

import numpy as np
import pytest
import scipy.sparse

from support import files_in

PROGRAM = """
region Short = [0..13]
region Long = [0..40000]
input A: [Short, Long] f64
var x: [Long] f64 border 0
var y, running, bins: [Short] f64 border wrap
var table: [0..4, Short] f64
[j in Long] x = j % 5
iterate k in 0..4 {
  [i in Short] y = sum[j in Long](A[i, j] * x[j])
  [Short] y = y@(1) + 2 * y@(-2)
  [i in Short] y += x[3000 * i + k] + x[(i * i * 997) % 40000]
  [j in Long where j % 1000 == k] y[j div 1000 % 11] = x + j
  [Short] running = scan sum[Short](y)
  [Short] bins = sum[j in Long per j % 13](x)
  [Short] bins += sum[i in Short per i * i % 13](y)
  [i in Short] table[k, i] = running + bins
  [i in Short] y += sum[t in 0..4](table[t, i])
  y[k] = y[12 - k] + max(y)
  [i in Short] y = f64(int(y) % 7)
  [j in Long] x = f64(int(sum[i in Short](A[i, j] * y[i]) + y[j % 13]) % 5)
  [j in 100..113] x = y[j - 100]
  [Long] x += sum[i in Short per 3000 * i](y)
  print "{sum(y)} {sum(x)} {max_at(running)}"
}
output x, y, table
"""


@pytest.mark.parametrize("crew", [("-n", 1, "--tiles", 4), ("-n", 3), ("-n", 4, "--tiles", 9)], ids=str)
def test_every_kind_of_statement_agrees_with_the_interpreter(tessel, crew):
    matrix = scipy.sparse.random(13, 40000, 0.05, "csr", random_state=1, data_rvs=np.ones)
    scipy.sparse.save_npz(tessel.directory / "A.npz", matrix)
    program = tessel.write(PROGRAM)
    assert "copied on every process" in tessel("explain", program, "--input", ".", *crew).stdout
    expected = tessel("run", program, "--interpret", "--output", "expected").stdout
    assert tessel("run", program, *crew, "--output", "found").stdout == expected
    assert files_in(tessel.directory / "found") == files_in(tessel.directory / "expected")
