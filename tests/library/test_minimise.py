"""lbfgs against SciPy's L-BFGS-B."""

import numpy as np
import pytest
from scipy import optimize

PROGRAM = """
import solvers
param gain = 1.0, unit = 1.0, tolerance = 1e-10, limit = 2000, sign = 1.0, cliff = inf, offset = 0.0
region Line = [0..?]
input x: [Line] TYPE border 0
input lower, upper: [Line] TYPE

// Rosenbrock's valley, with its value in units of `gain` and its unknowns in units of `unit`.
fn valley(scaled: [Line] TYPE, inout gradient: [Line] TYPE) -> f64 {
  assert all(scaled >= lower and scaled <= upper)
  let v: [Line] f64 border 0 = scaled / unit
  var bend, miss: [Line] f64 border 0
  [0..size(Line) - 1] { bend = v@1 - v^2; miss = 1 - v }
  gradient = sign * (gain / unit) * (200 * bend@-1 - 400 * v * bend - 2 * miss)
  return if max_abs(v) > cliff then nan else offset + gain * sum(100 * bend^2 + miss^2)
}
let least = lbfgs(valley, x, tolerance, limit, lower, upper)
print least.converged, least.value, least.evaluations
print_outcome(least)
output x
"""
START = np.linspace(-0.2, 0.6, 12)
FREE = (np.full(12, -np.inf), np.full(12, np.inf))
BOUNDS = {
    "free": FREE,
    "ceiling": (FREE[0], np.full(12, 0.5)),
    "mixed": (np.where(np.arange(12) % 4 == 1, 1.1, -2), np.where(np.arange(12) == 7, 0.7, 3)),
    "pinned": (np.where(np.arange(12) == 3, 0.4, -np.inf), np.where(np.arange(12) == 3, 0.4, np.inf)),
}


def minimise(tessel, bounds=FREE, start=START, type="f64", saying="converged", **parameters):
    unit = parameters.get("unit", 1)
    for name, values in zip(["x", "lower", "upper"], [start, *bounds]):
        np.save(tessel.directory / name, (values * unit).astype({"f32": "f4", "f64": "f8"}[type]))
    settings = [word for name, value in parameters.items() for word in ("--set", f"{name}={value}")]
    program = tessel.write(PROGRAM.replace("TYPE", type))
    numbers, words = tessel("run", program, "-n", 2, "--output", "out", *settings).stdout.splitlines()
    converged, value, evaluations = numbers.split()
    assert words.startswith(saying) and (converged == "true") == (saying == "converged"), words
    return np.load(tessel.directory / "out" / "x.npy").astype(float) / unit, float(value), int(evaluations)


def scipys(bounds):
    options = {"ftol": 0, "gtol": 1e-8, "maxcor": 8}
    return optimize.minimize(
        optimize.rosen, START, (), "L-BFGS-B", optimize.rosen_der, bounds=list(zip(*bounds)), options=options
    )


@pytest.mark.parametrize("name", BOUNDS)
def test_it_finds_scipys_minimum_about_as_soon(tessel, name):
    x, value, evaluations = minimise(tessel, BOUNDS[name])
    wanted = scipys(BOUNDS[name])
    np.testing.assert_allclose(x, wanted.x, atol=1e-6)
    assert value == pytest.approx(wanted.fun, abs=1e-10) and evaluations < 1.5 * wanted.nfev


@pytest.mark.parametrize("gain, unit", [(1e200, 1), (1e-200, 1), (1, 1e30), (1, 1e-30), (1e-100, 1e100)])
def test_no_scale_matters(tessel, gain, unit):
    x, _, evaluations = minimise(tessel, BOUNDS["ceiling"], gain=gain, unit=unit)
    wanted = scipys(BOUNDS["ceiling"])
    assert np.allclose(x, wanted.x, atol=1e-6) and evaluations < 1.5 * wanted.nfev


@pytest.mark.parametrize("unit", [1e-9, 1e9])
def test_from_zeros_it_finds_the_scale_of_the_unknowns(tessel, unit):
    assert np.allclose(minimise(tessel, start=np.zeros(12), unit=unit)[0], 1)


def test_a_valley_too_narrow_for_its_floats_is_no_minimum(tessel):
    bounds = (np.full(2, -np.inf), np.full(2, np.inf))
    minimise(tessel, bounds, np.array([3, 1e8]), tolerance=1e-8, limit=50, saying=("stalled", "did not converge"))


def test_single_precision(tessel):
    assert np.allclose(minimise(tessel, type="f32", tolerance=1e-5)[0], 1, atol=1e-3)
    assert np.allclose(
        minimise(tessel, BOUNDS["mixed"], type="f32", saying="stalled")[0], scipys(BOUNDS["mixed"]).x, atol=1e-3
    )


def test_it_steps_back_from_where_the_value_is_nan(tessel):
    assert np.allclose(minimise(tessel, start=np.zeros(12), unit=0.01, cliff=1.05)[0], 1)


def test_it_says_why_it_failed_and_never_goes_uphill(tessel):
    x, value, _ = minimise(tessel, limit=3, saying="did not converge in 3")
    assert value == pytest.approx(optimize.rosen(x)) and value < optimize.rosen(START)
    assert (minimise(tessel, sign=-1, saying="stalled after 0")[0] == START).all()
    minimise(tessel, cliff=0.1, saying="stopped after 0")
    minimise(tessel, gain="inf", saying="stopped after 0")


@pytest.mark.parametrize("start", [(-120, 100), (-1200, 1000), (300, -5000), (1e4, 1e4)])
def test_a_poor_guess_does_not_loosen_the_test(tessel, start):
    bounds = (np.full(2, -np.inf), np.full(2, np.inf))
    assert np.allclose(minimise(tessel, bounds, np.array(start, float), tolerance=1e-8)[0], 1, atol=1e-2)


@pytest.mark.parametrize("offset", [1e6, -1e9, 1e12])
@pytest.mark.parametrize("start", [(-120, 100), (-1200, 1000), (1e4, 1e4)])
def test_a_constant_in_the_value_does_not_loosen_the_test(tessel, start, offset):
    bounds = (np.full(2, -np.inf), np.full(2, np.inf))
    assert np.allclose(minimise(tessel, bounds, np.array(start, float), tolerance=1e-8, offset=offset)[0], 1, atol=1e-4)


@pytest.mark.parametrize("guess, condition", [(1e100, 100), (1e20, 1e4), (3, 1e12), (3, 1e15), (0, 1e20)])
def test_neither_a_vast_guess_nor_a_steep_valley_passes_for_the_minimum(tessel, guess, condition):
    program = tessel.write(f"""import solvers
        region Line = [0..6]
        var x, w: [Line] f64
        [i in Line] {{ w = {condition}^(i / 5); x = {guess} * (1 + 0.3 * i) }}
        fn bowl(v: [Line] f64, inout gradient: [Line] f64) -> f64 {{
          gradient = 2 * w * (v - 1)
          return sum(w * (v - 1)^2)
        }}
        let least = lbfgs(bowl, x)
        print least.converged, max_abs(x - 1) < 1e-4""")
    assert tessel("run", program, "--interpret").stdout == "true true\n"


@pytest.mark.parametrize("ceiling", ["inf", "0.5"])
def test_a_preconditioner_of_any_scale_undoes_bad_units(tessel, ceiling):
    program = tessel.write(f"""import solvers
        region Line = [0..200]
        var w, best: [Line] f64
        [i in Line] {{ w = 1e6^(i / 199); best = sin(i) }}
        fn bowl(v: [Line] f64, inout gradient: [Line] f64) -> f64 {{
          gradient = w * sinh(v - best)
          return sum(w * 2 * sinh((v - best) / 2)^2)
        }}
        var x, y: [Line] f64
        let helped = lbfgs(bowl, x, limit = 40, upper = {ceiling}, precondition = fn(g) = 1e9 * g / w)
        print helped.converged, max_abs(x - min(best, {ceiling})) < 1e-6, lbfgs(bowl, y, limit = 40, upper = {ceiling}).converged""")
    assert tessel("run", program, "--interpret").stdout == "true true false\n"
