"""A product reads its vector where it lies, between ghosts too, and the kernel that stores it looks out for NaNs."""

import numpy as np
import pytest
import scipy.sparse

PROGRAM = """param bad, place, trip: int
region Rays = [0..?]
region Grid = [0..20, 0..30, 0..37]
input A: [Rays, Grid] f64
var r, p: [Grid] f64 border 0
var of_r, of_p: [Rays] f64
fn project(x: [Grid] f64) -> [Rays] f64 {
  var y: [Rays] f64
  [i in Rays] y = sum[c in Grid](A[i, c] * x[c])
  return y
}
of_r = project(r)  // The first product places the matrix, and so joins no pair.
iterate k in 0..3 {
  let spoils = k == trip
  [c in Grid] r = if spoils and bad == 1 and flatten(c, Grid) == place then inf else flatten(c, Grid) % 7 + k
  [c in Grid] p = if spoils and bad == 2 and flatten(c, Grid) == place then nan else if bad == 3 then 1e308 else flatten(c, Grid) % 5
  let (a, b) = (project(r), project(p))
  of_r += a
  of_p += b
}
output of_r, of_p, links = sum(r@(0, 1, 1) + p@(0, 1, 1))
"""
CELLS = np.arange(20 * 30 * 37)


@pytest.fixture
def run(tessel):
    matrix = scipy.sparse.random(60, CELLS.size, 0.004, "csr", random_state=1, data_rvs=lambda n: np.full(n, 2.0**-12))
    scipy.sparse.save_npz(tessel.directory / "A.npz", matrix)

    def run(bad, place=0, trip=0, **expected):
        settings = [f"--set={name}={value}" for name, value in dict(bad=bad, place=place, trip=trip).items()]
        result = tessel("run", tessel.write(PROGRAM), "-n", 2, *settings, **expected)
        return result.stderr if expected else [np.load(tessel.directory / f"of_{name}.npy") for name in "rp"]

    run.matrix = matrix
    return run


def test_a_pair_is_read_in_place(tessel, run):
    kernels = tessel("explain", tessel.write(PROGRAM), "--kernels").stdout
    assert "multiply_in_place<2>" in kernels and "tk::Doubt" in kernels
    of_r, of_p = run(bad=0)
    assert np.array_equal(of_r, run.matrix @ (3 * (CELLS % 7) + 3)) and np.array_equal(of_p, run.matrix @ (3 * (CELLS % 5)))


def test_large_numbers_are_no_infinity(run):
    assert np.isfinite(run(bad=3)).all()


@pytest.mark.parametrize("place", [3, 36, CELLS.size - 1])
@pytest.mark.parametrize("bad", [1, 2])
def test_one_bad_element_is_noticed(run, bad, place):
    results = run(bad, place)
    assert not np.isfinite(results[bad - 1]).any() and np.isfinite(results[2 - bad]).all()
    assert "would spread through the zeros" in run(bad, place, trip=2, status=1)
