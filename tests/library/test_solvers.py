"""The library's solvers against direct solutions, for real and complex operators."""

import numpy as np
import pytest

PROGRAM = """
import solvers
region Rows = [0..?]
region Columns = [0..?]
input A: [Rows, Columns] {type}
input b: [Rows] {type}
fn apply(v: [Columns] {type}) -> [Rows] {type} = sum[Columns](A * v)
fn adjoint(v: [Rows] {type}) -> [Columns] {type} = sum[Rows](conj(A) * v)
var x: [Columns] {type}
let outcome = {call}
print outcome.converged, outcome.iterations, outcome.residual
output x
"""


def solve(tessel, call, matrix, right):
    np.save(tessel.directory / "A.npy", matrix)
    np.save(tessel.directory / "b.npy", right)
    kind = {"float32": "f32", "float64": "f64", "complex128": "c128"}[matrix.dtype.name]
    program = tessel.write(PROGRAM.format(type=kind, call=call))
    converged, iterations, residual = tessel("run", program, "-n", 3, "--input", ".", "--output", ".").stdout.split()
    return np.load(tessel.directory / "x.npy"), converged == "true", int(iterations), float(residual)


def random(dtype, *shape):
    real, imaginary = np.random.default_rng(len(shape)).normal(size=(2, *shape))
    return (real + 1j * imaginary if dtype == complex else real).astype(dtype)


@pytest.mark.parametrize("dtype, tolerance", [(float, 1e-11), (complex, 1e-11), (np.float32, 1e-5)])
@pytest.mark.parametrize("solver", ["cg", "bicgstab"])
def test_square_system(tessel, solver, dtype, tolerance):
    matrix, right = random(dtype, 30, 30), random(dtype, 30)
    matrix = (matrix @ matrix.conj().T if solver == "cg" else matrix) + 12 * np.eye(30, dtype=dtype)
    x, converged, _, residual = solve(tessel, f"{solver}(apply, b, x, {tolerance})", matrix, right)
    assert converged and residual <= tolerance * np.linalg.norm(right)
    assert np.linalg.norm(matrix @ x - right) <= 2 * tolerance * np.linalg.norm(right)


@pytest.mark.parametrize("dtype, rows, damping", [(float, 50, 0), (float, 10, 0), (complex, 50, 2)])
def test_least_squares(tessel, dtype, rows, damping):
    matrix, right = random(dtype, rows, 20), random(dtype, rows)
    x, converged, _, residual = solve(tessel, f"lsqr(apply, adjoint, b, x, 1e-12, damping = {damping})", matrix, right)
    stacked, padded = np.vstack([matrix, damping * np.eye(20)]), np.concatenate([right, np.zeros(20)])
    assert converged
    np.testing.assert_allclose(x, np.linalg.lstsq(stacked, padded, rcond=None)[0], atol=1e-9)
    assert residual == pytest.approx(np.linalg.norm(stacked @ x - padded), abs=1e-9)


@pytest.mark.parametrize("call", ["cg(apply, b, x, limit = 2)", "bicgstab(apply, b, x, limit = 2)", "lsqr(apply, adjoint, b, x, limit = 2)"])
def test_zero_right_side_easy_operator_and_limit(tessel, call):
    x, converged, iterations, _ = solve(tessel, call, np.eye(9), np.zeros(9))
    assert converged and iterations == 0 and not x.any()
    x, converged, iterations, _ = solve(tessel, call, 2 * np.eye(9), np.ones(9))
    assert converged and iterations == 1 and np.allclose(x, 0.5)
    _, converged, iterations, _ = solve(tessel, call, np.diag(np.arange(1.0, 10)), np.ones(9))
    assert not converged and iterations == 2


EXTREMES = """
import solvers
param size, gain: f64
region Line = [0..10]
fn apply(u: [Line] TYPE) -> [Line] TYPE {
  var v: [Line] TYPE
  [i in Line] v = gain * (1 + i % 3) * u
  return v
}
let b: [Line] TYPE = size
var x, y, z: [Line] TYPE
print cg(apply, b, x, 1e-5, 50).converged, bicgstab(apply, b, y, 1e-5, 50).converged, lsqr(apply, apply, b, z, 1e-5, 50).converged
output x, y, z
"""


@pytest.mark.parametrize("kind, far", [("f32", 1e30), ("f64", 1e200), ("c128", 1e200)])
def test_extreme_scales_are_solved_or_refused(tessel, kind, far):
    program = tessel.write(EXTREMES.replace("TYPE", kind))

    def converged(size, gain):
        claims = tessel("run", program, "--set", f"size={size}", "--set", f"gain={gain}", "-n", 1).stdout.split()
        for claim, name in zip(claims, "xyz"):
            if claim == "true":
                x = np.load(tessel.directory / f"{name}.npy").astype(complex)
                np.testing.assert_allclose(x * gain * (1 + np.arange(10) % 3) / size, 1, rtol=1e-4, equal_nan=False)
        return claims.count("true")

    assert [converged(size, 1) for size in (far, 1 / far)] == [3, 3]
    assert min(converged(1, far), converged(1, 1 / far), converged(far, far), converged(1 / far, 1 / far)) >= 2
    hopeless = [("inf", 1), ("nan", 1), (1, "inf"), (1, "nan"), (far, 1 / far), (1 / far, far)]
    assert [converged(*case) for case in hopeless] == [0] * len(hopeless)
