"""What makes a run slow is said."""

import pytest

FADING = """param start = 1.0
var x: [0..5000] f64
[i in 0..5000] x = start * (1 + i % 2)
iterate t in 0..200 { x *= 0.999 }
print max(x) > 0
"""


@pytest.mark.parametrize("first_line, start, is_said", [("", 1e-310, True), ("", 1, False), ("flush subnormals", 1e-310, False)])
def test_a_run_that_meets_subnormals_names_the_line_to_add(tessel, first_line, start, is_said):
    # Every pass computes with `start`, so the share of the time is all or none. With low thresholds a short run counts.
    program = tessel.write(first_line + "\n" + FADING)
    done = tessel("run", program, "-n", 2, "--set", f"start={start}", env={"TESSEL_LOW_THRESHOLDS": "1"})
    assert ("add the line `flush subnormals`" in done.stderr) == is_said


@pytest.mark.parametrize("column, readings", [("2 * i + k % 2", "twice"), ("600 * k + 7919 * i % 600", "once")])
def test_explain_says_how_often_two_products_read_their_matrix(tessel, column, readings):
    program = tessel.write(f"""region Rays = [0..12000]
region Cells = [0..24000]
var A: [Rays, Cells] f64
[i in Rays, k in 0..40] A[i, {column}] = 1
var x: [Cells] f64 = 1
var y: [Rays] f64
iterate t in 0..3 {{
  [i in Rays] y = 1 / sum[c in Cells](A[i, c] * x[c])
  [c in Cells] x += sum[i in Rays](A[i, c] * y[i])
}}
print sum(x)""")
    assert f"read it {readings}" in tessel("explain", program, "--input", ".", "-n", 2, "--tiles", 8).stdout
