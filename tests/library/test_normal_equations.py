"""`cgls` against NumPy's solution of the normal equations, in both its forms: wide matrices take one round, and others two."""

import json

import numpy as np
import pytest

from support import ROOT

PROGRAM = """
import solvers
param tolerance = 1e-10, limit = 10000, smoothing = 0.0, scale = 1.0
region Rows = [0..?]
region Columns = [0..?]
input A: [Rows, Columns] {type}
input b, w: [Rows] {type}
input x: [Columns] {type} border 0
fn apply(v: [Columns] {type}) -> [Rows] {type} = sum[Columns](A * v)
fn adjoint(v: [Rows] {type}) -> [Columns] {type} = sum[Rows](conj(A) * v)
fn rough(v: [Columns] {type}) -> [Columns] {type} = {type}(smoothing) * (3 * v - v@1 - v@-1)
var seen: [0..4, 0..3] f64
let outcome = cgls(apply, adjoint, b, x, tolerance, limit, weights = w, regularise = rough, watch = fn(k, step, now, misfit) {{
  if k < 4 {{ seen[k, 0] = step.residual; seen[k, 1] = norm(now); seen[k, 2] = norm(misfit) }}
}})
print outcome.reason, outcome.iterations, outcome.residual
output answer = x, seen
"""
SOLVED, LIMIT, BREAKDOWN, STALLED, NOT_FINITE = 0, 2, 3, 4, 5
both_forms = pytest.mark.parametrize("shape", [(40, 25), (6, 70)])


class Fit:
    def __init__(self, tessel, shape, dtype=float):
        self.tessel, self.dtype = tessel, np.dtype(dtype)
        rng = np.random.default_rng(shape)
        draw = lambda *shape: (rng.normal(size=shape) + (1j * rng.normal(size=shape) if dtype is complex else 0)).astype(dtype)
        self.A, self.b, self.x, self.w = draw(*shape), draw(shape[0]), np.zeros(shape[1]), rng.uniform(0, 2, shape[0])

    def equations(self, smoothing):
        n = self.A.shape[1]
        weighted = self.A.conj().T * self.w
        return weighted @ self.A + smoothing * (3 * np.eye(n) - np.eye(n, k=1) - np.eye(n, k=-1)), weighted @ self.b

    def run(self, status=0, **settings):
        for name in "A", "b", "w", "x":
            np.save(self.tessel.directory / name, getattr(self, name).astype(self.dtype))
        kind = {"float32": "f32", "float64": "f64", "complex128": "c128"}[self.dtype.name]
        words = [word for name, value in settings.items() for word in ("--set", f"{name}={value}")]
        self.result = self.tessel("run", self.tessel.write(PROGRAM.format(type=kind)), "-n", 3, *words, status=status)
        if status == 0:
            self.reason, self.iterations, self.residual = map(float, self.result.stdout.split())
            return np.load(self.tessel.directory / "answer.npy")


@both_forms
@pytest.mark.parametrize("dtype, tolerance", [(float, 1e-10), (complex, 1e-10), (np.float32, 1e-4)])
def test_it_solves_the_weighted_and_regularised_problem_from_a_guess(tessel, shape, dtype, tolerance):
    fit = Fit(tessel, shape, dtype)
    fit.x += 1
    x = fit.run(smoothing=0.3, tolerance=tolerance)
    matrix, right = fit.equations(0.3)
    assert fit.reason == SOLVED and np.linalg.norm(right - matrix @ x) <= 1.1 * tolerance * np.linalg.norm(right)
    np.testing.assert_allclose(x, np.linalg.solve(matrix, right), atol=1000 * tolerance)


@both_forms
def test_watch_sees_the_steps_of_the_textbook(tessel, shape):
    fit = Fit(tessel, shape)
    fit.run(smoothing=0.3, limit=3)
    matrix, r = fit.equations(0.3)
    x, p, expected = fit.x, r, []
    for _ in range(3):
        length = r @ r / (p @ matrix @ p)
        x, old, r = x + length * p, r, r - length * matrix @ p
        p = r + r @ r / (old @ old) * p
        expected.append([np.linalg.norm(v) for v in (r, x, fit.b - fit.A @ x)])
    assert (fit.reason, fit.iterations) == (LIMIT, 3)
    np.testing.assert_allclose(np.load(tessel.directory / "seen.npy")[1:], expected, rtol=1e-10)


@both_forms
def test_a_singular_problem_without_a_tolerance_stays_out_of_the_null_space(tessel, shape):
    fit = Fit(tessel, shape)
    fit.A = fit.A[:, :3] @ np.random.default_rng(0).normal(size=(3, shape[1]))
    x = fit.run(tolerance=0)
    root = np.sqrt(fit.w)
    assert fit.reason == STALLED
    np.testing.assert_allclose(x, np.linalg.pinv(root[:, None] * fit.A) @ (root * fit.b), atol=1e-9)


@both_forms
@pytest.mark.parametrize("scale", [0, 1e-200, 1e200])
def test_data_of_any_size(tessel, shape, scale):
    fit = Fit(tessel, shape)
    expected = np.linalg.solve(*fit.equations(0.3))
    fit.b *= scale
    x = fit.run(smoothing=0.3)
    assert fit.reason == SOLVED
    np.testing.assert_allclose(x, scale * expected, atol=1e-7 * scale)


@both_forms
def test_what_it_cannot_solve_is_never_called_converged(tessel, shape):
    fit = Fit(tessel, shape)
    fit.run(smoothing=-1000)
    assert fit.reason == BREAKDOWN
    fit.b[2] = np.nan
    fit.run()
    assert fit.reason == NOT_FINITE
    fit.w[1] = -1
    fit.run(status=1)
    assert "a weight is negative" in fit.result.stderr


def test_the_data_and_the_unknowns_may_be_records(tessel):
    assert tessel("run", tessel.write("""
        import solvers
        record Model { cells: [0..5] f64; shift: [0..1] f64 }
        fn forward(m: Model) -> [0..5] f64 = m.cells + m.shift[0]
        fn adjoint(y: [0..5] f64) -> Model { var m: Model; m.cells = y; m.shift = sum(y); return m }
        var d: [0..5] f64 = 7
        var m: Model
        let outcome = cgls(forward, adjoint, d, m, regularise = unchanged)
        print outcome.converged, "{m.cells[3]:.6f} {m.shift[0]:.6f}"

        fn stacked() {
          var x: [0..5] f64
          var zero: [0..1] f64
          fn both(v) = (v, zero + sum(v))
          fn back(y) = y.0 + y.1[0]
          print cgls(both, back, (d, 0), x).converged, "{x[3]:.6f}"
        }
        stacked()"""), "-n", 2).stdout == "true 1.000000 5.000000\ntrue 1.166667\n"


def test_the_main_job_through_the_library_has_the_rounds_and_passes_of_the_example(tessel):
    def loops(path):
        return [(loop["rounds"], loop["passes"]) for loop in json.loads(tessel("explain", ROOT / path, "--json").stdout)["loops"]]

    assert loops("bench/tomography_library.tsl") == loops("examples/tomography.tsl")
    assert "on every second trip" in tessel("explain", ROOT / "bench/tomography_library.tsl").stdout
