"""Beyond 1,024 tiles a layout is no table, and no worker looks at every tile."""

import pytest

PROGRAM = """
region Grid = [0..150, 0..140]
region Inner = [1..149, 1..139]
var u: [Grid] int
var v: [Inner] int
var history: [0..3, Grid] int
[(i, j) in Grid] u = (i * 7 + j * j) % 101
iterate t in 0..3 {
  [(i, j) in Inner] v = u[i - 1, j] + u[i + 1, j] + u[i, j - 1] + 2 * u[i, j + 1]
  [(i, j) in Inner] u = (v + u[j % 150, i % 140]) % 1009
  [c in Grid] history[t, c] = u
}
var counts: [0..1009] int
[c in Grid] counts[u[c]] += 1
var A: [0..200, Grid] int
[r in 0..200, k in 0..60] A[r, (r * r) % 97 * (r % 3) % 150, (r + k * k) % 140] = k + 1
var y: [0..200] int
[r in 0..200] y = sum[c in Grid](A[r, c] * u[c])
print sum(history), sum[k in 0..1009](k * counts[k] * counts[k]), sum[r in 0..200](r * y[r])
"""


@pytest.mark.parametrize("tiles", [1025, 64000])
def test_the_answer_is_the_interpreters(tessel, tiles):
    command = ["run", tessel.write(PROGRAM)]
    assert tessel(*command, "-n", 3, "--tiles", tiles).stdout == tessel(*command, "--interpret").stdout
