"""Tiles of many blocks, strips and slabs, which the language tests' small arrays never have."""

import numpy as np
import pytest

from support import files_in

SHAPES = [(9, 301, 130), (3, 12, 4500), (700, 7, 40)]
CREWS = [("-n", 1), ("-n", 3), ("-n", 2, "--tiles", 11, "--threads", 3)]

HEAD = """
param nx, ny, nz: int
region Grid = [0..nx, 0..ny, 0..nz]
var r, p, q: [Grid] int border 5
[c in Grid] r = flatten(c, Grid) * 7919 % 1009
"""


def run(tessel, text, shape, crew, output="out"):
    sizes = [word for name, size in zip(("nx", "ny", "nz"), shape) for word in ("--set", f"{name}={size}")]
    return tessel("run", tessel.write(HEAD + text), *sizes, *crew, "--output", output).stdout


def start(shape):
    return (np.arange(np.prod(shape)) * 7919 % 1009).reshape(shape)


def at(array, *shift, mode="constant"):
    padded = np.pad(array, 3, mode, **({"constant_values": 5} if mode == "constant" else {}))
    return padded[tuple(slice(3 + by, 3 + by + size) for by, size in zip(shift, array.shape))]


@pytest.mark.parametrize("crew", CREWS, ids=str)
@pytest.mark.parametrize("shape", SHAPES, ids=str)
def test_a_store_that_runs_ahead_of_its_stencil(tessel, shape, crew):
    text = """
    iterate k in 0..3 {
      [Grid] p = r + 3 * p
      [Grid] q = p@(2, 0, 0) + 2 * p@(0, 1, 1) + 3 * p@(-1, -2, 0) + 5 * p@(0, 0, -3) + 7 * p@(0, 2, 0)
      let total = sum[Grid](q)
      [Grid] r = (q + total) % 1009
    }
    output r
    """
    run(tessel, text, shape, crew)
    assert "and its ghosts" in tessel("explain", "program.tsl").stdout
    r, p = start(shape), np.zeros(shape, int)
    for _ in range(3):
        p = r + 3 * p
        q = at(p, 2, 0, 0) + 2 * at(p, 0, 1, 1) + 3 * at(p, -1, -2, 0) + 5 * at(p, 0, 0, -3) + 7 * at(p, 0, 2, 0)
        r = (q + q.sum()) % 1009
    assert np.array_equal(np.load(tessel.directory / "out/r.npy"), r)


@pytest.mark.parametrize("crew", CREWS, ids=str)
@pytest.mark.parametrize("shape", SHAPES, ids=str)
def test_time_levels_in_one_array_and_a_source_that_moves(tessel, shape, crew):
    text = """
    var u: [0..3, 0..nx, 0..ny, 0..nz] int border wrap
    var pulse: [0..5] int
    [k in 0..5] pulse = k * k
    [(x, y, z) in Grid] u[0, x, y, z] = r
    iterate k in 0..5 {
      [(x, y, z) in Grid] u[(k + 1) % 3, x, y, z] =
        (u[k % 3, x - 1, y, z] + 2 * u[k % 3, x, y + 1, z] + u[k % 3, x, y, z + 2] + u[(k + 2) % 3, x, y, z]) % 1009
      [shrink(Grid, 1)] p += r@(1, 0, 0) + r@(0, -1, 1) + pulse[k]
    }
    output u, p
    """
    run(tessel, text, shape, crew)
    r, u, p = start(shape), np.zeros((3, *shape), int), np.zeros(shape, int)
    u[0] = r
    for k in range(5):
        now = [at(u[k % 3], *shift, mode="wrap") for shift in [(-1, 0, 0), (0, 1, 0), (0, 0, 2)]]
        u[(k + 1) % 3] = (now[0] + 2 * now[1] + now[2] + u[(k + 2) % 3]) % 1009
        p[1:-1, 1:-1, 1:-1] += (at(r, 1, 0, 0) + at(r, 0, -1, 1) + k * k)[1:-1, 1:-1, 1:-1]
    assert np.array_equal(np.load(tessel.directory / "out/u.npy"), u)
    assert np.array_equal(np.load(tessel.directory / "out/p.npy"), p)


@pytest.mark.parametrize("shape", SHAPES, ids=str)
def test_threads_and_processes_change_no_bit(tessel, shape):
    text = """
    reduction chain(x: f64) {
      state { scale, value: f64 }
      identity { scale = 1 }
      accumulate { scale *= 0.99999; value = value * 0.99999 + x }
      combine(right) { value = value * right.scale + right.value; scale *= right.scale }
      finalize { return value }
    }
    var a: [Grid] f64 border reflect
    var layers: [0..nz] f64
    var bins: [0..17] f64
    [c in Grid] a = random(1, flatten(c, Grid)) * 10.0^(r % 7)
    iterate k in 0..3 {
      a = (a@(1, 0, 0) + a@(0, -1, 0)) / 2 - sum(a) / 1e9
      print "{moments(a)} {chain[Grid](a)} {sum[Grid where r > 500](a)} {max_at(a)}"
      [z in 0..nz] layers += sum[x in 0..nx, y in 0..ny](a[x, y, z])
      [0..17] bins += sum[Grid per r % 17](a)
    }
    output a, layers, bins
    """
    results = []
    for processes, threads in [(1, 1), (1, 4), (2, 3), (3, 1), (3, 2)]:
        output = f"out-{processes}-{threads}"
        printed = run(tessel, text, shape, ("-n", processes, "--tiles", 3, "--threads", threads), output)
        results.append((printed, files_in(tessel.directory / output)))
    assert all(result == results[0] for result in results)


def test_threads_share_the_result_of_one_tiles_product(tessel):
    """They once finalised different blocks in the same scratch memory."""
    program = tessel.write("""
    region Line = [0..600000]
    reduction length(x: f64) commutative {
      state { squares: f64 }
      identity { squares = 0 }
      accumulate { squares += x * x }
      combine(right) { squares += right.squares }
      finalize { return sqrt(squares) }
    }
    var A: [Line, Line] f64
    var x, y: [Line] f64
    [i in Line] { A[i, i] = 3; x = i % 1009 }
    [i in 0..599999] A[i, i + 1] = 4
    iterate k in 0..40 {
      [i in Line] y = length[j in Line where A[i, j] != 0](A[i, j] * x[j])
      print "{sum(y):.17e}"
    }
    """)
    x = np.arange(600000) % 1009
    expected = np.hypot(3 * x, 4 * np.append(x[1:], 0)).sum()
    sums = tessel("run", program, "-n", 1, "--threads", 4).stdout.split()
    assert len(set(sums)) == 1 and float(sums[0]) == pytest.approx(expected, rel=1e-12)
