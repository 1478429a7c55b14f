"""`gradient_test` passes gradients that were derived by hand, and fails the usual mistakes in them."""

import pytest

VALLEY = """
import solvers
param unit = 1.0, gain = 1.0, offset = 0.0, start = 1.0, scale = 1.0, kept = 200, cliff = inf
region Line = [0..200]
var x: [Line] TYPE
[i in Line] x = start * unit * sin(i)

fn valley(scaled: [Line] TYPE, inout gradient: [Line] TYPE) -> f64 {
  let v: [Line] f64 border 0 = scaled / unit
  var bend, miss: [Line] f64 border 0
  [0..199] { bend = v@1 - v^2; miss = 1 - v }
  [i in Line] gradient = if i < kept then scale * (gain / unit) * (200 * bend@-1 - 400 * v * bend - 2 * miss) else 0
  return if max_abs(scaled - x) > cliff then nan else offset + gain * sum(100 * bend^2 + miss^2)
}
for seed in 0..8 { print gradient_test(valley, x, seed) }
"""

RECORD = """
import solvers
param slip = 1.0
region Grid = [0..6, 0..5]
region Events = [0..7]
record Model { speed: [Grid] f64, loss: [Events] f64, delay: f64 }
var m = Model(speed = 3000, loss = 0.02, delay = 0)

fn misfit(m: Model, inout gradient: Model) -> f64 {
  gradient.speed = -9e6 / m.speed^3
  gradient.loss = slip / m.loss
  gradient.delay = 2e-3 * (1e-3 * m.delay - 1)
  return sum(4.5e6 / m.speed^2) + sum(log(m.loss)) + (1e-3 * m.delay - 1)^2
}
for seed in 0..8 { print gradient_test(misfit, m, seed) }
"""


def differences(tessel, text, *settings):
    words = [f"--set={setting}" for setting in settings]
    return [float(line) for line in tessel("run", tessel.write(text), "-q", "-n", 3, *words).stdout.split()]


@pytest.mark.parametrize("setting", ["unit=1", "unit=1e-12", "unit=1e9", "gain=1e-30", "offset=1e7", "start=0", "cliff=1e-4"])
def test_a_right_gradient_passes(tessel, setting):
    assert all(found < 1e-6 for found in differences(tessel, VALLEY.replace("TYPE", "f64"), setting))


@pytest.mark.parametrize("kind", ["f32", "f64"])
def test_it_measures_how_wrong_a_gradient_is(tessel, kind):
    text = VALLEY.replace("TYPE", kind)
    assert all(found < 1e-3 for found in differences(tessel, text))
    assert differences(tessel, text, "scale=0.9") == pytest.approx([0.1] * 8, abs=1e-3)
    assert differences(tessel, text, "scale=0") == [1] * 8
    assert all(found > 0.01 for found in differences(tessel, text, "kept=100"))


def test_a_field_in_small_units_is_tested_too(tessel):
    assert all(found < 1e-6 for found in differences(tessel, RECORD))
    assert all(found > 1e-3 for found in differences(tessel, RECORD, "slip=1.1"))


def test_a_value_that_no_step_changes_gives_no_verdict(tessel):
    text = """import solvers
        fn swamped(v: [0..50] f64, inout g: [0..50] f64) -> f64 { g = 0; return 1e14 + sum(v^2 + v) }
        fn level(v: [0..50] f64, inout g: [0..50] f64) -> f64 { g = 2 * v; return sum(v^2) }
        var x: [0..50] f64
        print is_nan(gradient_test(swamped, x)), gradient_test(level, x)"""
    assert tessel("run", tessel.write(text), "-n", 2).stdout == "true 0\n"
