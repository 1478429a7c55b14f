"""Small dense matrices, one for each element of an array, against NumPy."""

import numpy as np
import pytest

PROGRAM = """
import matrices
region Cases = [0..?]
region Line = [0..{n}]
input A: [Cases, Line, Line] {type}
var matrix, found: [Cases] {type}[{n}, {n}]
[c in Cases] for i in Line {{ for j in Line {{ matrix[c][i][j] = A[c, i, j] }} }}
[c in Cases] {{ {work} }}
var result: [Cases, Line, Line] {type}
[c in Cases, i in Line, j in Line] result = found[c][i][j]
output result
"""


def each(tessel, work, matrices):
    np.save(tessel.directory / "A.npy", matrices)
    n, kind = matrices.shape[1], "c128" if np.iscomplexobj(matrices) else "f64"
    program = tessel.write(PROGRAM.format(n=n, type=kind, work=work))
    tessel("run", program, *(["-n", 2] if n in (4, 37) else ["--interpret"]), "--input", ".", "--output", ".")
    return np.load(tessel.directory / "result.npy")


def random(n):
    real, imaginary = np.random.default_rng(n).normal(size=(2, 20, n, n))
    return real + 1j * imaginary if n in (3, 18) else real


@pytest.mark.parametrize("n", [1, 3, 4, 9])
def test_solve(tessel, n):
    matrices = random(n)
    matrices[0, :, 0] = 0
    matrices[1, : n - 1, 0] = 0  # It needs its pivots.
    x = each(tessel, "found[c][0] = solve(matrix, matrix[c][0])", matrices)[:, 0]
    assert np.isnan(x[0]).all()
    np.testing.assert_allclose(x[1:], [np.linalg.solve(a, a[0]) for a in matrices[1:]], rtol=1e-8)


@pytest.mark.parametrize("n", [1, 3, 4, 9, 18, 32, 37])
def test_cholesky(tessel, n):
    matrices = random(n) @ random(n).conj().transpose(0, 2, 1) + np.eye(n)
    matrices[0, -1, -1] = -1
    lower = each(tessel, "found = cholesky(matrix)", np.tril(matrices))
    assert np.isnan(lower[0]).all()
    np.testing.assert_allclose(lower[1:], np.linalg.cholesky(matrices[1:]), atol=1e-12)


@pytest.mark.parametrize("n", [1, 2, 4, 9, 37])
def test_symmetric_eigen(tessel, n):
    matrices = random(n) + random(n).transpose(0, 2, 1)
    matrices[:4] = [np.zeros((n, n)), np.eye(n), np.ones((n, n)), 1 - np.eye(n)]
    scales = np.array([1] * 18 + [1e-250, 1e250])[:, None, None]
    given = np.tril(matrices * scales)
    values = (each(tessel, "found[c][0] = symmetric_eigen(matrix).values", given) / scales)[:, 0]
    vectors = each(tessel, "found = symmetric_eigen(matrix).vectors", given)
    np.testing.assert_allclose(values, np.linalg.eigvalsh(matrices), atol=1e-13)
    np.testing.assert_allclose(vectors @ matrices, values[..., None] * vectors, atol=1e-13)
    np.testing.assert_allclose(vectors @ vectors.transpose(0, 2, 1) - np.eye(n), 0, atol=1e-13)
