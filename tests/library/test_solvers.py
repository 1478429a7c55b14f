"""The library's linear solvers against direct solutions and SciPy's, for real and complex operators."""

from types import SimpleNamespace

import numpy as np
import pytest
import scipy.sparse.linalg

PROGRAM = """
import solvers
region Rows = [0..?]
region Columns = [0..?]
input A: [Rows, Columns] {type}
input b: [Rows] {type}
fn apply(v: [Columns] {type}) -> [Rows] {type} = sum[Columns](A * v)
fn adjoint(v: [Rows] {type}) -> [Columns] {type} = sum[Rows](conj(A) * v)
fn by_diagonal(v: [Columns] {type}) -> [Columns] {type} {{
  var scaled: [Columns] {type}
  [j in Columns] scaled = v / A[j, j]
  return scaled
}}
fn by_columns(v: [Columns] {type}) -> [Columns] {type} {{
  var scaled: [Columns] {type}
  [j in Columns] scaled = v / norm[i in Rows](A[i, j])
  return scaled
}}
var x: [Columns] {type}
let outcome = {call}
print outcome.converged, outcome.iterations, outcome.residual
print_outcome(outcome)
output x
"""


def solve(tessel, call, matrix, right, saying=""):
    np.save(tessel.directory / "A.npy", matrix)
    np.save(tessel.directory / "b.npy", right)
    kind = {"float32": "f32", "float64": "f64", "complex128": "c128"}[matrix.dtype.name]
    program = tessel.write(PROGRAM.format(type=kind, call=call))
    numbers, words = tessel("run", program, "-n", 3, "--input", ".", "--output", ".").stdout.splitlines()
    assert saying in words
    converged, iterations, residual = numbers.split()
    return np.load(tessel.directory / "x.npy"), converged == "true", int(iterations), float(residual)


def random(dtype, *shape):
    real, imaginary = np.random.default_rng(len(shape)).normal(size=(2, *shape))
    return (real + 1j * imaginary if dtype == complex else real).astype(dtype)


@pytest.mark.parametrize("dtype, tolerance", [(float, 1e-11), (complex, 1e-11), (np.float32, 1e-5)])
@pytest.mark.parametrize("solver", ["cg", "bicgstab", "gmres"])
def test_square_system(tessel, solver, dtype, tolerance):
    matrix, right = random(dtype, 30, 30), random(dtype, 30)
    matrix = (matrix @ matrix.conj().T if solver == "cg" else matrix) + 12 * np.eye(30, dtype=dtype)
    x, converged, _, residual = solve(tessel, f"{solver}(apply, b, x, {tolerance})", matrix, right)
    assert converged and residual <= tolerance * np.linalg.norm(right)
    assert np.linalg.norm(matrix @ x - right) <= 2 * tolerance * np.linalg.norm(right)


@pytest.mark.parametrize("dtype, rows, damping", [(float, 50, 0), (float, 10, 0), (complex, 50, 2)])
@pytest.mark.parametrize("solver", ["lsqr", "lsmr"])
def test_least_squares(tessel, solver, dtype, rows, damping):
    matrix, right = random(dtype, rows, 20), random(dtype, rows)
    x, converged, _, residual = solve(
        tessel,
        f"{solver}(apply, adjoint, b, x, 1e-12, damping = {damping})",
        matrix,
        right,
        "least squares" if rows > 20 else "converged",
    )
    stacked, padded = np.vstack([matrix, damping * np.eye(20)]), np.concatenate([right, np.zeros(20)])
    assert converged
    np.testing.assert_allclose(x, np.linalg.lstsq(stacked, padded, rcond=None)[0], atol=1e-9)
    assert residual == pytest.approx(np.linalg.norm(matrix @ x - right), abs=1e-9)


CALLS = {name: f"{name}(apply, b, x" for name in ("cg", "bicgstab", "gmres")}
CALLS |= {name: f"{name}(apply, adjoint, b, x" for name in ("lsqr", "lsmr")}


@pytest.mark.parametrize("solver", CALLS)
def test_early_iterates_are_scipys(tessel, solver):
    matrix, right = random(float, 30, 30), random(float, 30)
    matrix = (matrix @ matrix.T if solver == "cg" else matrix) + 4 * np.eye(30)
    ours, theirs = {
        "gmres": (", restart = 3", {"restart": 3, "maxiter": 2, "atol": 0}),
        "lsqr": (", damping = 0.7", {"damp": 0.7, "iter_lim": 6}),
        "lsmr": (", damping = 0.7", {"damp": 0.7, "maxiter": 6}),
    }.get(solver, ("", {"maxiter": 6, "atol": 0}))
    x, _, iterations, residual = solve(tessel, f"{CALLS[solver]}, limit = 6{ours})", matrix, right, "did not converge")
    np.testing.assert_allclose(x, getattr(scipy.sparse.linalg, solver)(matrix, right, **theirs)[0], atol=1e-11)
    true_residual = np.linalg.norm(matrix @ x - right)
    assert iterations == 6 and residual == pytest.approx(true_residual, rel=1e-9)


@pytest.mark.parametrize("solver", CALLS)
def test_a_preconditioner_cures_ill_scaled_unknowns(tessel, solver):
    scales, right, square = np.logspace(-3, 3, 40), random(float, 60), solver not in ("lsqr", "lsmr")
    matrix = random(float, 60, 40)
    if square:
        matrix = matrix.T @ matrix / 60 + np.eye(40) if solver == "cg" else matrix[:40] / 20 + np.eye(40)
    matrix, right = matrix * scales * (scales[:, None] if solver == "cg" else 1), right[: len(matrix)]
    assert not solve(tessel, f"{CALLS[solver]}, 1e-9, 60)", matrix, right)[1]
    call = f"{CALLS[solver]}, 1e-9, 60, precondition = {'by_diagonal' if square else 'by_columns'})"
    x, converged, _, _ = solve(tessel, call, matrix, right)
    wanted = (
        np.linalg.solve(matrix, right) if square else np.linalg.lstsq(matrix / scales, right, rcond=None)[0] / scales
    )
    assert converged and np.linalg.norm((x - wanted) * scales) < 1e-7 * np.linalg.norm(wanted * scales)


@pytest.mark.parametrize("solver", CALLS)
def test_each_says_why_it_failed(tessel, solver):
    call, ones, spoilt = f"{CALLS[solver]}, limit = 2)", np.ones(9), np.eye(9)
    spoilt[3, 4] = np.inf
    for matrix, right in [(spoilt, ones), (np.eye(9), np.where(np.arange(9) == 5, np.nan, 1))]:
        assert not solve(tessel, call, matrix, right, "a number is NaN")[1]
    x, converged, _, _ = solve(
        tessel, call, np.zeros((9, 9)), ones, "least squares" if "ls" in solver else "broke down"
    )
    assert converged == ("ls" in solver) and not x.any()


def test_gmres_stalls_on_a_rotation_unless_it_keeps_enough(tessel):
    matrix, right = np.roll(np.eye(9), 1, 0), np.eye(9)[0]
    assert not solve(tessel, "gmres(apply, b, x, restart = 4)", matrix, right, "stalled after 4")[1]
    x, converged, iterations, _ = solve(tessel, "gmres(apply, b, x)", matrix, right)
    assert converged and iterations == 9 and np.allclose(matrix @ x, right)


@pytest.mark.parametrize("call", [f"{call}, limit = 2)" for call in CALLS.values()])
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
var v, w, x, y, z: [Line] TYPE
print cg(apply, b, x, 1e-5, 50).converged, bicgstab(apply, b, y, 1e-5, 50).converged, lsqr(apply, apply, b, z, 1e-5, 50).converged
print gmres(apply, b, v, 1e-5, 50).converged, lsmr(apply, apply, b, w, 1e-5, 50).converged
output v, w, x, y, z
"""


@pytest.mark.parametrize("kind, far", [("f32", 1e30), ("f64", 1e200), ("c128", 1e200)])
def test_extreme_scales_are_solved_or_refused(tessel, kind, far):
    program = tessel.write(EXTREMES.replace("TYPE", kind))

    def converged(size, gain):
        claims = tessel("run", program, "--set", f"size={size}", "--set", f"gain={gain}", "-n", 1).stdout.split()
        for claim, name in zip(claims, "xyzvw"):
            if claim == "true":
                x = np.load(tessel.directory / f"{name}.npy").astype(complex)
                np.testing.assert_allclose(x * gain * (1 + np.arange(10) % 3) / size, 1, rtol=1e-4, equal_nan=False)
        return claims.count("true")

    assert [converged(size, 1) for size in (far, 1 / far)] == [5, 5]
    assert min(converged(1, far), converged(1, 1 / far), converged(far, far), converged(1 / far, 1 / far)) >= 4
    hopeless = [("inf", 1), ("nan", 1), (1, "inf"), (1, "nan"), (far, 1 / far), (1 / far, far)]
    assert [converged(*case) for case in hopeless] == [0] * len(hopeless)


STENCIL = """
import solvers
region Line = [0..{n}]
fn apply(u: [Line] {type}) -> [Line] {type} = {formula}
var b: [Line] {type} border {border}
var x: [Line] {type} border {border}
[i in Line] {{ b = {b}; x = {guess} }}
let first = norm(b - apply(x))
let outcome = {call}, {options})
print outcome.reason, outcome.iterations, outcome.residual, norm(b - apply(x)), norm(b), first, max_abs(x)
"""
SOLVED, LEAST_SQUARES, LIMIT, BREAKDOWN, STALLED = range(5)


def on_a_line(tessel, solver, options, **problem):
    """The residual that is reported must be the true one. Gives the reason, and that residual beside |b| and the first."""
    problem = dict(n=100, type="f64", formula="2 * u - u@1 - u@-1", border=0, b=1, guess=0) | problem
    text = STENCIL.format(call=CALLS[solver].replace("adjoint", "apply"), options=options, **problem)
    reason, iterations, reported, residual, size, first, largest = map(float, tessel("run", tessel.write(text), "-n", 2).stdout.split())
    assert reported == pytest.approx(residual, rel=1e-6)
    return SimpleNamespace(reason=reason, iterations=iterations, residual=residual, size=size, first=first, largest=largest)


def test_bicgstab_recovers_when_its_recurrence_loses_the_residual(tessel):
    found = on_a_line(tessel, "bicgstab", "1e-8", formula="2 * u - 0.1 * u@1 - 1.9 * u@-1")
    assert found.reason == SOLVED and found.residual <= 1e-8 * found.size


@pytest.mark.parametrize("solver", CALLS)
def test_single_precision_stalls_where_rounding_is_in_the_way(tessel, solver):
    found = on_a_line(tessel, solver, "1e-7", type="f32", n=60, b="0.1 + random(1, i)")
    assert found.reason == STALLED and found.residual < 1e-3 * found.size


@pytest.mark.parametrize("solver", CALLS)
def test_a_guess_far_larger_than_the_answer_is_no_obstacle(tessel, solver):
    found = on_a_line(tessel, solver, "1e-8", formula="3 * u - u@1 - u@-1", guess="1e20 * random(1, i)")
    assert found.reason == SOLVED and found.residual <= 1e-8 * found.size


@pytest.mark.parametrize("solver", CALLS)
def test_a_zero_right_side_is_solved_from_any_guess(tessel, solver):
    found = on_a_line(tessel, solver, "1e-8", n=20, b=0, guess="random(1, i)")
    assert found.reason == SOLVED and found.largest < 1e-5 and found.iterations <= 100


@pytest.mark.parametrize("kind, noise", [("f64", 1e-11), ("f32", 1e-3)])
@pytest.mark.parametrize("solver", CALLS)
def test_the_answer_survives_a_null_space_and_no_tolerance(tessel, solver, kind, noise):
    found = on_a_line(tessel, solver, "0", n=30, type=kind, border="wrap", b="random(1, i) - random(1, (i + 1) % 30)")
    assert found.reason not in (SOLVED, LIMIT) and found.residual < noise * found.size and found.largest < 100


@pytest.mark.parametrize("kind", ["f64", "f32"])
@pytest.mark.parametrize("solver", CALLS)
def test_a_system_without_a_solution_is_left_no_worse(tessel, solver, kind):
    found = on_a_line(tessel, solver, "0, 500", n=30, type=kind, border="wrap", b="random(1, i) - 0.4")
    assert found.reason != SOLVED
    if solver in ("lsqr", "lsmr"):
        assert found.reason == STALLED and found.largest < 100
    assert found.residual <= found.first * (1e4 if found.reason == LIMIT and solver == "cg" else 1)


@pytest.mark.parametrize("dtype", [float, complex])
def test_bicgstab_gains_even_if_its_residual_is_up_at_the_limit(tessel, dtype):
    matrix = (2 * np.eye(100) - 0.1 * np.eye(100, k=1) - 1.9 * np.eye(100, k=-1)).astype(dtype)
    right = np.ones(100, dtype)
    x, _, _, residual = solve(tessel, "bicgstab(apply, b, x, limit = 2)", matrix, right, "did not converge")
    assert residual == pytest.approx(np.linalg.norm(matrix @ x - right)) and residual < 0.999 * np.linalg.norm(right)


def test_cg_at_its_limit_has_less_error_though_its_residual_is_up(tessel):
    matrix, right = 2 * np.eye(100) - np.eye(100, k=1) - np.eye(100, k=-1), np.ones(100)
    x, _, _, residual = solve(tessel, "cg(apply, b, x, limit = 5)", matrix, right, "did not converge")
    answer = np.linalg.solve(matrix, right)
    assert residual > np.linalg.norm(right) and np.linalg.norm(x - answer) < np.linalg.norm(answer)


@pytest.mark.parametrize("solver", ["lsqr", "lsmr"])
def test_least_squares_is_claimed_by_a_norm_that_the_operator_has(tessel, solver):
    left, _, right = np.linalg.svd(random(float, 60, 40), full_matrices=False)
    matrix, b = left * np.logspace(0, -5, 40) @ right, random(float, 60)
    x, converged, iterations, _ = solve(tessel, f"{solver}(apply, adjoint, b, x, 1e-7)", matrix, b, "least squares")
    residual = b - matrix @ x
    assert converged and iterations > 200  # Enough for a sum over the iterations to outgrow the norm.
    assert np.linalg.norm(matrix.T @ residual) <= 1.01e-7 * np.linalg.norm(matrix, 2) * np.linalg.norm(residual)
