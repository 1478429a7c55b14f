"""What `explain` says that each choice of `iterate` would save."""

import re

import numpy as np

GRADIENT = """param steps = 1000
region Grid = [0..500, 0..500]
var gradient: [Grid] f32
fn shoot(s: int) {
  var u: [Grid] f32 border 0 = s
  var history: [0..steps, Grid] f32
  for t in 0..steps { u = u@(1, 0) + 1; [x in Grid] history[t, x] = u }
  for t in reverse 0..steps { u = u@(0, 1); [x in Grid] gradient += u * history[t, x] }
}
iterate s in 0..100 { shoot(s); shoot(-s) }
output gradient"""


def test_each_loop_has_its_bytes_and_its_cost(tessel):
    text = tessel("explain", tessel.write(GRADIENT), "--set=steps=500").stdout
    rows = re.findall(r"line (\d+) +(.*): (.*) a save, (.*) in all; the loop takes (.*)", text)
    assert [row[:4] for row in rows] == [
        ("10", "each trip is an iteration", "1 MB", "2 MB"),
        ("7", "as an `iterate`", "51 MB", "102 GB"),  # The field, and 50 layers of the history.
        ("8", "as an `iterate`", "2 MB", "4 GB"),
    ]
    assert rows[0][4] == "under 1% longer" and rows[1][4].endswith("times as long")


def test_sizes_come_from_the_inputs(tessel):
    np.save(tessel.directory / "u.npy", np.ones((250, 1500)))
    program = tessel.write("input start: [0..?, 0..?] f64 from \"u.npy\"\nvar u = start\niterate t in 0..10 { u = sin(u) }\noutput u")
    assert "3 MB a save" in tessel("explain", program, "--input", ".").stdout
