"""Solvers of many right-hand sides against the same solvers for one; `watch`; the dot-product test."""

import numpy as np
import pytest

OPERATORS = """
import solvers
region Rows = [0..?]
region Columns = [0..?]
region Sides = [0..?]
input A: [Rows, Columns] {type}
input B: [Rows, Sides] {type}
var calls = 0
fn apply(v: [Columns] {type}) -> [Rows] {type} = sum[Columns](A * v)
fn adjoint(v: [Rows] {type}) -> [Columns] {type} = sum[Rows](conj(A) * v)
fn apply_all(v: [Columns, Sides] {type}) -> [Rows, Sides] {type} {{
  var y: [Rows, Sides] {type}
  [i in Rows, s in Sides] y = sum[j in Columns](A[i, j] * v[j, s])
  calls += 1
  return y
}}
fn adjoint_all(v: [Rows, Sides] {type}) -> [Columns, Sides] {type} {{
  var y: [Columns, Sides] {type}
  [j in Columns, s in Sides] y = sum[i in Rows](conj(A[i, j]) * v[i, s])
  return y
}}
"""

BOTH_WAYS = """
var together, alone: [Columns, Sides] {type}
var seen_together, seen_alone: [1..4, Sides] f64
var damping: [Sides] f64
[s in Sides] damping = s % 2
let outcomes = {many}, watch = fn(k, residuals) {{ if k < 4 {{ [s in Sides] seen_together[k, s] = residuals }} }})
print calls
for s in Sides {{
  var b: [Rows] {type}
  var x: [Columns] {type}
  [i in Rows] b = B[i, s]
  let outcome = {one}, watch = fn(k, residual) {{ if k < 4 {{ seen_alone[k, s] = residual }} }})
  [j in Columns] alone[j, s] = x
  print outcomes[s].iterations, outcomes[s].reason, outcome.iterations, outcome.reason
}}
output together, alone, seen_together, seen_alone
"""


def run(tessel, text, matrix, sides, *options, **words):
    np.save(tessel.directory / "A.npy", matrix)
    np.save(tessel.directory / "B.npy", sides)
    kind = "c128" if np.iscomplexobj(matrix) else "f64"
    program = tessel.write((OPERATORS + text).format(type=kind, **words))
    return tessel("run", program, *options, "--input", ".", "--output", ".").stdout.splitlines()


def random(dtype, *shape):
    real, imaginary = np.random.default_rng(sum(shape)).normal(size=(2, *shape))
    return real + 1j * imaginary if dtype is complex else real


@pytest.mark.parametrize("dtype, options", [(float, ("-n", 3)), (complex, ("--interpret",))])
@pytest.mark.parametrize("solver", ["cg", "lsqr", "lsmr"])
def test_each_side_goes_as_it_would_alone(tessel, solver, dtype, options):
    matrix = random(dtype, 120, 30)
    many, one = f"{solver}_many(apply_all, adjoint_all, B, together, damping = damping", f"{solver}(apply, adjoint, b, x, damping = damping[s]"
    if solver == "cg":
        matrix = matrix.conj().T @ matrix
        many, one = "cg_many(apply_all, B, together", "cg(apply, b, x"
    # Plain, plain, zero, solved in one step, faint, vast, and spoilt.
    sides = random(dtype, len(matrix), 7) * [1, 1, 0, 1, 1e-200, 1e200, np.nan]
    sides[:, 3] = np.linalg.svd(matrix)[0][:, 0]
    calls, *lines = run(tessel, BOTH_WAYS, matrix, sides, *options, many=many, one=one)
    outcomes = np.loadtxt(lines, dtype=int)
    np.testing.assert_array_equal(outcomes[:, :2], outcomes[:, 2:])
    assert list(outcomes[2:4, 0]) == [0, 1] and list(outcomes[:, 1] <= 1) == [True] * 6 + [False]
    assert int(calls) < 1.5 * outcomes[:, 0].max()
    found = {path.stem: np.load(path) for path in tessel.directory.glob("*.npy")}
    np.testing.assert_allclose(found["together"], found["alone"], rtol=1e-6)
    np.testing.assert_allclose(found["seen_together"][:, :2], found["seen_alone"][:, :2], rtol=1e-9)


@pytest.mark.parametrize("call", ["cg(apply", "bicgstab(apply", "gmres(apply", "lsqr(apply, adjoint", "lsmr(apply, adjoint"])
def test_watch_is_told_each_residual(tessel, call):
    text = """
fn study(b: [Rows] f64) {{
  var history: f64[4]
  for limit in reverse 1..5 {{
    var x: [Columns] f64
    let outcome = {call}, b, x, limit = limit, watch = fn(k, residual) {{ if limit == 4 {{ history[k - 1] = residual }} }})
    print history[limit - 1], norm(b - apply(x))
  }}
}}
study(1)"""
    matrix = random(float, 120, 30)
    told, true = np.loadtxt(run(tessel, text, matrix.T @ matrix, np.zeros((30, 1)), "--interpret", call=call)).T
    np.testing.assert_allclose(told, true, rtol=1e-9)


def test_a_wrong_transpose_is_suspected_and_found(tessel):
    text = """
var b: [Rows] c128 = 1
var x: [Columns] c128
fn unconjugated(v: [Rows] c128) -> [Columns] c128 = sum[Rows](A * v)
print dot_product_test(apply, adjoint, b, x)
print dot_product_test(apply, unconjugated, b, x)
print dot_product_test(apply, fn(y) = 1.001 * adjoint(y), b, x)
print dot_product_test(fn(v) = (v, 3 * v), fn(y) = 3 * y.0 + y.1, (x, x), x)
print lsqr(apply, unconjugated, b, x, limit = 200).reason == Stop.stalled"""
    *errors, hint, stalled = run(tessel, text, random(complex, 40, 10), np.zeros((40, 1), complex), "--interpret")
    right, unconjugated, scaled, crossed = map(float, errors)
    assert right < 1e-14 and min(unconjugated, crossed) > 0.01 and scaled == pytest.approx(1e-3, rel=0.01)
    assert "dot_product_test" in hint and stalled == "true"


def test_many_sides_of_a_stacked_system(tessel):
    text = """
var x: [Columns, Sides] f64
print all(lsqr_many(fn(v) = (apply_all(v), 2 * v), fn(y) = adjoint_all(y.0) + 2 * y.1, (B, 0 * x), x, 1e-12).converged)
output x"""
    matrix, sides = random(float, 20, 8), random(float, 20, 3)
    assert run(tessel, text, matrix, sides, "--interpret") == ["true"]
    wanted = np.linalg.solve(matrix.T @ matrix + 4 * np.eye(8), matrix.T @ sides)
    np.testing.assert_allclose(np.load(tessel.directory / "x.npy"), wanted, atol=1e-10)
