"""What the solvers report, and what they tell `watch`, against SciPy and against their own answers."""

import json

import numpy as np
import pytest
from scipy.sparse import linalg
from test_many_sides import random, run


@pytest.mark.parametrize("dtype", [float, complex])
@pytest.mark.parametrize("solver", ["lsqr", "lsmr"])
def test_a_damped_solver_reports_the_residual_without_the_damping(tessel, solver, dtype):
    matrix, sides = random(dtype, 12, 20), random(dtype, 12, 2)
    run(tessel, """var seen: [0..2, 0..101] f64
        var b: [Rows] {type}
        var x: [Columns] {type}
        var X: [Columns, Sides] {type}
        [i in Rows] b = B[i, 1]
        let one = {solver}(apply, adjoint, b, x, 1e-12, 100, damping = 2, watch = fn(k, r) {{ seen[0, k] = r }})
        let many = {solver}_many(apply_all, adjoint_all, B, X, 1e-12, 100, damping = 2, watch = fn(k, r) {{ seen[1, k] = r[1] }})
        seen[0, 0] = one.residual
        seen[1, 0] = many[1].residual
        output seen""", matrix, sides, "--interpret", solver=solver)
    limit = "iter_lim" if solver == "lsqr" else "maxiter"
    answers = [getattr(linalg, solver)(matrix, sides[:, 1], damp=2, atol=1e-14, btol=1e-14, **{limit: k})[0] for k in (100, 1, 2, 3, 4)]
    expected = [np.linalg.norm(sides[:, 1] - matrix @ x) for x in answers]
    np.testing.assert_allclose(np.load(tessel.directory / "seen.npy")[:, :5], [expected] * 2, rtol=1e-8)


SIDES = """import solvers
region Line = [0..200]
region Sides = [0..3]
var X, B: [Line, Sides] f64 border 0
[i in Line, s in Sides] B = if s == 0 then 1 else if s == 1 then random(1, i) - 0.5 else sin(0.9 * i)
fn apply_all(v: [Line, Sides] f64 border 0) = 2.02 * v - v@(1, 0) - v@(-1, 0)
"""


def test_each_of_many_sides_has_the_history_that_it_has_alone(tessel):
    tessel("run", tessel.write(SIDES + """var together, alone: [1..101, Sides] f64
        let outcomes = cg_many(apply_all, B, X, 1e-14, 100, watch = fn(k, r) { [s in Sides] together[k, s] = r[s] })
        for s in Sides {
          var x, b: [Line] f64 border 0
          [i in Line] b = B[i, s]
          let outcome = cg(fn(v) = 2.02 * v - v@1 - v@-1, b, x, 1e-14, 100, watch = fn(k, r) { alone[k, s] = r })
        }
        output together, alone"""), "-n", 2)
    np.testing.assert_allclose(*(np.load(tessel.directory / f"{name}.npy") for name in ("together", "alone")), rtol=1e-6, atol=1e-11)


@pytest.mark.parametrize("call", ["cg_many(apply_all, B, X", "lsqr_many(apply_all, apply_all, B, X", "lbfgs(energy, X"])
def test_nothing_is_called_converged_at_a_tolerance_that_was_tightened_since(tessel, call):
    program = tessel.write(SIDES + f"""tunable tolerance = 1e-2
        fn energy(v: [Line, Sides] f64 border 0, inout g: [Line, Sides] f64) -> f64 {{ g = apply_all(v) - B; return sum(v * (g - B)) / 2 }}
        let outcome = {call}, tolerance = tolerance)
        print {"all" * ("many" in call)}(outcome.converged), max(side_norms(B - apply_all(X)) / side_norms(B))""")
    command = "run", program, "--job", "job", "--simulate-machines", 2, "-n", 2, "--allow-memory-scratch"
    tessel(*command)
    converged, error = tessel(*command, "--set", "tolerance=1e-9").stdout.split()
    assert converged == "true" and float(error) < 1e-8


@pytest.mark.parametrize("n", [60, 200])
def test_a_recurrence_that_runs_wild_does_not_blame_finite_data(tessel, n):
    program = tessel.write(f"""import solvers
        region Grid = [0..{n}, 0..{n}]
        var x, b: [Grid] f32 border 0
        b = 1
        let outcome = bicgstab(fn(v) = 2 * v - v@(1, 0) - v@(0, 1), b, x, tolerance = 1e-4)
        print outcome.converged or outcome.reason == Stop.stalled, outcome.residual <= norm(b)""")
    assert tessel("run", program, "-n", 2).stdout == "true true\n"


def test_the_dot_product_test_tells_fields_and_imaginary_parts_apart(tessel):
    program = tessel.write("""import solvers
        region Line = [0..40]
        record Pair { a, b: [Line] f64 }
        var m: Pair
        var z: [Line] c128
        fn twice(v: Pair) = 2 * v
        print dot_product_test(twice, twice, m, m), dot_product_test(twice, fn(y) = Pair(2 * y.a, 2 * y.a), m, m)
        print dot_product_test(fn(v) = 2 * v, fn(y) = 2 * y, z, z), dot_product_test(fn(v) = 2 * v, fn(y) = 2 * conj(y), z, z)""")
    for line in tessel("run", program, "-n", 2).stdout.splitlines():
        right, wrong = map(float, line.split())
        assert right < 1e-14 and wrong > 1e-3


def test_a_number_fills_its_part_of_many_right_sides(tessel):
    program = tessel.write("""import solvers
        region Line = [0..4]; region Sides = [0..3]
        var x, d: [Line, Sides] f64
        d = 10
        let outcomes = lsqr_many(fn(v) = (2 * v, 1 * v), fn(y) = 2 * y.0 + y.1, (d, 0), x)
        print "{min(x):.3f} {max(x):.3f}" """)
    assert tessel("run", program, "-n", 2).stdout == "4.000 4.000\n"


def test_a_damped_side_that_had_stopped_follows_a_tightened_tolerance(tessel):
    program = tessel.write(SIDES + """tunable tolerance = 1e-2
        fn scale(v: [Line, Sides] f64) { var y: [Line, Sides] f64; [i in Line, s in Sides] y = v * (1 + i * (s + 0.01)); return y }
        let outcomes = lsqr_many(scale, scale, B, X, damping = 0.01, tolerance = tolerance)
        print all(outcomes.converged), norm(X)""")
    command = "run", program, "--job", "job", "--simulate-machines", 2, "-n", 2, "--allow-memory-scratch"
    tessel(*command)
    converged, length = tessel(*command, "--set", "tolerance=1e-6").stdout.split()
    direct = tessel("run", program, "-n", 2, "--set", "tolerance=1e-6").stdout.split()[1]
    assert converged == "true" and float(length) == pytest.approx(float(direct), rel=1e-7)


@pytest.mark.parametrize("solver", ["lsqr", "lsmr"])
def test_watching_a_damped_solver_costs_no_round(tessel, solver):
    program = tessel.write(SIDES + f"print {solver}(apply_all, apply_all, B, X, damping = 0.1, watch = fn(k, r) {{ print r }})")
    assert [loop["rounds"] for loop in json.loads(tessel("explain", program, "--json").stdout)["loops"]] == [2, 2]  # By columns, and by rows.


@pytest.mark.parametrize("solver", ["lsqr", "lsmr"])
@pytest.mark.parametrize(("first", "column", "damping", "reason"), [(0, 2, 0, 3), (1e-3, 2, 0, 1), (0, 0, 0, 1), (0, 2, 0.1, 1)])
def test_a_preconditioner_that_hides_an_unknown_is_a_breakdown(tessel, solver, first, column, damping, reason):
    """Unless the unknown has no effect, or damping holds it. The last equation cannot be met, so none is `solved`."""
    program = f"""import solvers
        region Line = [0..5]
        region Sides = [0..2]
        var x, a, d: [Line] f64
        var X: [Line, Sides] f64
        [i in Line] {{ a = if i == 0 then {column} else 4 - i; d = if i == 0 then {first} else 1 }}
        fn times(factors: [Line] f64, v: [Line, Sides] f64) {{ var y = v; [i in Line, Sides] y *= factors[i]; return y }}
        let one = {solver}(fn(v) = a * v, fn(y) = a * y, x + 1, x, damping = {damping}, precondition = fn(r) = d * r)
        let many = {solver}_many(fn(v) = times(a, v), fn(y) = times(a, y), X + 1, X, damping = {damping}, precondition = fn(r) = times(d, r))
        print one.reason, many[1].reason, one.converged, many[1].converged"""
    assert tessel("run", tessel.write(program), "--interpret").stdout.split() == [str(reason)] * 2 + [str(reason == 1).lower()] * 2
