"""Each kind of work that threads share out, on tiles that are large enough for them to start.

A race seldom changes a bit, so these are above all for `scripts/sanitize thread` to watch.
"""

import pytest

from support import files_in

LENGTH = """
reduction length(x: f64) commutative {
  state { squares: f64 }
  identity { squares = 0 }
  accumulate { squares += x * x }
  combine(right) { squares += right.squares }
  finalize { return sqrt(squares) }
}
"""
GRID = """
region Rows = [0..515]
region Columns = [0..300]
region Grid = [Rows, Columns]
var a, b: dense [Grid] f64 border 0
[c in Grid] a = random(1, flatten(c, Grid))
"""
MATRIX = """
region Line = [0..n]
var A: [Line, Line] f64
var x, y: [Line] f64
[i in Line, k in 0..3] A[i, (i * (1 + 76 * k) + k) % n] = 1 + (i + k) % 7
[i in Line] x = random(1, i)
"""
PROGRAMS = {
    "sweeps": GRID + """
    var bins: [0..17] f64
    var cells: [0..2000000] f64
    var S: sparse [Grid] f64 border 0
    [c in Grid where a < 0.01] S = a
    iterate k in 0..2 {
      [Grid] b = a + b / 2
      [Grid] a = (b@(1, 0) + b@(0, -1)) / 3
      print "{sum(a):.17e} {max_at(a)} {median(a):.17e}"
      [Grid] b += S@(1, 1) * a + S
      [0..17] bins += sum[Grid per int(a * 1000) % 17](a)
      [0..2000000] cells = sum[Grid per int(a * 1e7) % 2000000](b)
    }
    print "{norm(cells):.17e}"
    output b, bins
    """,
    "lines": GRID + """
    var rows: [Rows] f64
    var columns: [Columns] f64
    var z: [Grid] c128
    [i in Rows] rows = max[j in Columns](a[i, j])
    [j in Columns] columns = sum[i in Rows](a[i, j])
    var p: [Rows, 0..3] f64
    var q: [0..3, Columns] f64
    [(i, k) in [Rows, 0..3]] p = a[i, k]
    [(k, j) in [0..3, Columns]] q = a[k, j]
    [i in Rows] rows += max[j in Columns](sum[k in 0..3](p[i, k] * q[k, j]))
    [(i, j) in Grid] b = scan sum[i](a)
    [(i, j) in Grid] a = scan sum[j](b)
    for j in Columns { [i in Rows] b[i, j] = a[i, j] + 0.5 * b[i, j - 1] }
    [Grid] z = b
    z = fft(z)
    output rows, columns, z
    """,
    "products": "param n = 140000" + LENGTH + MATRIX + """
    var z: [Line] f64
    iterate k in 0..3 {
      [i in Line] y = 1 - sum[j in Line](A[i, j] * x[j])
      [j in Line] x += sum[i in Line](A[i, j] * y[i]) / norm(y)
      [i in Line] z = length[j in Line where A[i, j] != 0](A[i, j] * x[j])
      [j in Line] y = length[i in Line where A[i, j] != 0](A[i, j] * z[i])
      [Line] x = y / max(y)
      [i in Line] z = sum[j in Line](A[i, j] * x[j])
      [Line] x += z / sum(z * x)
    }
    x[5] = 1 / (x[5] - x[5])
    [i in Line] z = sum[j in Line](A[i, j] * x[j])
    output y, z
    """,
    "entries": "param n = 30000" + MATRIX + """
    var B: sparse [Line, Line] f64
    [(i, j) in nonzero(A)] B = A / (1 + x[i] * x[j])
    [(i, j) in nonzero(B)] B = if B > 1 then B - x[j] else 0
    [j in Line] y = max[i in Line](B[i, j] * x[i])
    [i in Line] x = norm[j in Line](B[i, j] * y[j])
    print "{sum[(i, j) in nonzero(B)](B * x[j]):.17e}"
    output x, y
    """,
}


# With fewer tiles than threads they share the slabs of a tile; with more, they take whole tiles.
@pytest.mark.parametrize("crew", [("-n", 1), ("-n", 2, "--tiles", 8)], ids=str)
@pytest.mark.parametrize("name", PROGRAMS)
def test_threads_change_no_bit(tessel, name, crew):
    program = tessel.write(PROGRAMS[name])

    def results(threads):
        printed = tessel("run", program, *crew, "--threads", threads, "--output", f"out-{threads}").stdout
        return printed, files_in(tessel.directory / f"out-{threads}")

    assert results(3) == results(1)
