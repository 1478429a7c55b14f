"""No worker keeps, gets or works out an amount for every tile or process."""

from pathlib import Path

import pytest

from support import events_in

PROGRAM = Path(__file__).parents[2] / "bench" / "planning.tsl"


@pytest.mark.parametrize("tiles", [1025, 64000])
def test_layouts_that_are_no_tables_give_the_interpreters_answer(tessel, tiles):
    assert tessel("run", PROGRAM, "-n", 3, "--tiles", tiles).stdout == tessel("run", PROGRAM, "--interpret").stdout


TRANSPOSES = """
region Grid = [0..160, 0..160]
var u: [Grid] int
var v: [Grid] int
var column: [0..160] int
[(i, j) in Grid] u = (i * 7 + j * j) % 101
iterate t in 0..11 {
  [(i, j) in Grid] v = u[i * j % 160, i] + u[j, (i + t) % 160]
  [i in 0..160] column = sum[j in 0..160](v[j, i] * v[i, j]) % 1009
  [(i, j) in Grid] u = (v[j, i] + column[(i + j) % 160] + v[t, j]) % 1009
}
print sum[(i, j) in Grid]((i + 3 * j) * u)
"""


def test_boxes_that_are_relayed_between_machines_give_the_interpreters_answer(tessel, tmp_path):
    (program := tmp_path / "transposes.tsl").write_text(TRANSPOSES)
    for each in PROGRAM, program:
        assert tessel("run", each, "-n", 72, "--simulate-machines", 6).stdout == tessel("run", each, "--interpret").stdout


FOR_ALL = """
region Grid = [0..90, 0..90]
var u: [Grid] int
var table: [0..3000] int
[(i, j) in Grid] u = (i * 7 + j * j) % 101
[k in 0..3000] table = k * k % 13
iterate t in 0..7 {
  [(i, j) in Grid] u = (u + table[u * 29 % 3000] + table[t * 400]) % 1009
  let total = sum(u)
  [k in 0..3000] table = (table + total + u[t, 3 * t]) % 1013
}
print sum[(i, j) in Grid]((i + 3 * j) * u)
"""


def test_boxes_that_all_workers_want_are_broadcast_with_the_interpreters_answer(tessel, tmp_path):
    (program := tmp_path / "for_all.tsl").write_text(FOR_ALL)
    expected = tessel("run", program, "--interpret").stdout
    for layout in "-n 70", "-n 70 --tiles 200 --simulate-machines 3":
        assert tessel("run", program, *layout.split()).stdout == expected
