"""A reduction whose mask gives each result a segment of a long array visits little more than that."""

import re

import pytest

RAGGED = """param n = 150000, rows = 30, last = 1
region P = [0..n]; region K = [0..rows]
reduction horner(x: int) noncommutative {
  state { hash, scale: int }
  identity { scale = 1 }
  accumulate { hash = 31 * hash + x; scale *= 31 }
  combine(right) { hash = hash * right.scale + right.hash; scale *= right.scale }
  finalize { return hash }
}
var x: [P] int
[p in P] x = random_int(1, p, 1000)
var start: [0..rows + last] int
[k in 0..rows + last] start = int(n * (k / rows)^5) + 40 * (k % 3 - 1)    // Some are empty, or overlap.
var y: [K] int
"""
SEGMENT = "[p in P where start[k] <= p and p < start[k + 1]]"
STATEMENTS = "".join(f"[k in K] y = {value}\nprint y\n" for value in [
    f"sum{SEGMENT}(x[p] * x[x[p]])",
    f"horner{SEGMENT}(x[p])",
    f"histogram(100, 0, 1000){SEGMENT}(x[p])[7]",
    f"top_k(40){SEGMENT}(x[p])[2].index",
    "max[p in P where p >= 700 * k and x[p] % 2 == 0 and p <= 700 * k + 9](x[p])",
])


@pytest.mark.parametrize("layout", [("-n", 1), ("-n", 3, "--tiles", 7)])
def test_each_result_has_the_elements_of_its_segment(tessel, layout):
    program = tessel.write(RAGGED + STATEMENTS)
    assert tessel("run", program, *layout).stdout == tessel("run", program, "--interpret").stdout


@pytest.mark.parametrize("segment", [SEGMENT, "[p in P where start[k] <= p and p < k]"], ids=["ragged", "looking back"])
def test_the_loop_has_both_ends_of_the_segment_as_limits(tessel, segment):
    program = tessel.write(f"{RAGGED}[k in K] y = sum{segment}(x[p])\nprint y")
    nests = tessel("explain", program, "--dump-ir").stdout
    assert "only where -1 * index" in nests and "only where 1 * index" in nests


@pytest.mark.parametrize("samples, bound, subscripts", [(1024, "k", "i1, i2"), (1024, "t", "i1, i2"), (3, "k", "i2, i0")],
                         ids=["a stack of traces", "between two horizons", "three components"])
def test_long_rows_are_not_read_across_for_the_sake_of_a_segment(tessel, samples, bound, subscripts):
    program = tessel.write(f"""region R = [0..300]; region K = [0..20]; region T = [0..{samples}]
var traces: [R, T] f64 = 1
var stack: [K, T] f64
[k in K, t in T] stack = sum[r in R where 2 * {bound} <= r and r < 2 * {bound} + 250](k * traces[r, t])
print sum(stack)""")
    assert set(re.findall(r"load traces#\d+\[(.*)\]", tessel("explain", program, "--dump-ir").stdout)) == {subscripts}


def test_a_missing_last_offset_is_still_an_error(tessel):
    done = tessel("run", tessel.write(RAGGED + STATEMENTS), "-n", 2, "--set", "last=0", status=None)
    assert done.returncode != 0 and done.stdout == ""
    assert "outside `start`" in done.stderr
