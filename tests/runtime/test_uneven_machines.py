"""Workers must take the same decisions although their machines differ."""

import pytest

ROW_SUMS = """
param n = 200000
var a: [0..n, 0..4] f64 = 1
var row: [0..n] f64
[i in 0..n] row = sum[j in 0..4](a[i, j])
print sum(row)
"""

SUMS_ACROSS_TILES = """
var a: [0..400, 0..125, 0..128] i32 = 1
var plane: [0..125, 0..128] int
[(y, z) in region_of(plane)] plane = sum[x in 0..400](a[x, y, z])
print sum(plane) div 8
"""


@pytest.mark.parametrize("program", [ROW_SUMS, SUMS_ACROSS_TILES], ids=["rows", "across tiles"])
@pytest.mark.parametrize("processes, machines", [(3, 2), (5, 3), (4, 2)])
def test_a_large_sum_along_a_dimension(tessel, program, processes, machines):
    options = ["-n", processes, "--simulate-machines", machines, "--checkpoint", "off"]
    assert tessel("run", tessel.write(program), *options).stdout == "800000\n"


def test_workers_that_decide_differently_are_stopped(tessel):
    program = tessel.write("""
        extern fn getpid() -> i32 from "libc.so.6"
        var a: [0..100] int = 1
        iterate k in 0..int(getpid()) { a += sum(a) % 7 }""")
    assert "workers are out of step" in tessel("run", program, "-n", 2, status=70).stderr
