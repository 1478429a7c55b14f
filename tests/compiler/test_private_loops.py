"""Which loops run as one kernel, and that they then mean what they did."""

import re

import pytest

from support import events_in

LAYOUTS = [("-n", 1), ("-n", 3), ("-n", 2, "--tiles", 7, "--threads", 2)]

SWEEPING = """var T: [0..5, 0..9, 0..9] int border 999
var cost: [0..9, 0..9] int
[(i, j) in [0..9, 0..9]] cost = 1 + (i * 7 + j * j) % 5
[(s, i, j) in [0..5, 0..9, 0..9]] T = if i == s and j == 4 then 0 else 999
[s in 0..5] {
  var changed = true
  while changed {
    changed = false
    for way in 0..2 { for a in 0..9 { for j in 0..9 {
      let i = if way == 0 then a else 8 - a
      let t = cost[i, j] + min(T[s, i - 1, j], T[s, i + 1, j], T[s, i, j - 1], T[s, i, j + 1])
      if t < T[s, i, j] { changed = true; T[s, i, j] = t }
    } } }
  }
}
print sum(T)"""

RAYS = """var A: sparse [0..11, -2..40, 0..50] f64
iterate pass in 0..2 {
  A = 0
  [r in 0..11] {
    var far = r + pass
    while far < 300 * r {
      A[r, far % 41 - 2, far % 47] += 0.1 * far
      A[r, 3, 49] = max(A[r, 3, 49], far % 9)
      A[r, 39, 48] = 0
      far += 1
    }
  }
  print count(A != 0), sum[(r, i, j) in [0..11, -2..40, 0..50]](int(A * 1e12) % 1009 * (r + i + j))
}"""

DIAGONALS = """var cost: [0..12, 0..12] int border 0
iterate pass in 0..2 {
  for d in 0..23 {
    [i in max(0, d - 11)..min(12, d + 1)] cost[i, d - i] = pass + i + max(cost[i - 1, d - i], cost[i, d - i - 1])
  }
}
print sum(cost)"""

SCALARS = """var u: [0..9, 0..9] int border wrap
var change = 0
var last = (0, 0)
for pass in 0..3 {
  for i in 0..9 { for j in 0..9 {
    let new = (u[i - 1, j] + u[i, j + 1] + i) % 17
    if new != u[i, j] { change += 1; last = (i, j) }
    u[i, j] = new
  } }
  print change, last, sum(u)
}"""

IN_MEMBERS = """var ends: [0..5] int
var total = 0
each s in 0..5 {
  var paths: [0..8, 0..8] int border 0
  for i in 0..8 { for j in 0..8 { paths[i, j] = s + paths[i - 1, j] + paths[i, j - 1]; total += paths[i, j] } }
  ends[s] = paths[7, 7]
}
print ends, total"""

ROW_BY_ROW = """var paths: [0..12, 0..12] int border 0
for i in 0..12 { for j in 0..12 { paths[i, j] = max(1, paths[i - 1, j] + paths[i, j - 1]) } }
print sum(paths)"""


@pytest.mark.parametrize("text", [SWEEPING, RAYS, DIAGONALS, SCALARS, IN_MEMBERS, ROW_BY_ROW], ids=["sweeping", "rays", "diagonals", "scalars", "in members", "row by row"])
def test_it_runs_as_one_kernel_with_the_interpreters_values(tessel, text):
    program = tessel.write(text)
    assert "private loop" in tessel("explain", program).stdout
    expected = tessel("run", program, "--interpret").stdout
    for layout in LAYOUTS:
        assert tessel("run", program, *layout).stdout == expected


OSCILLATORS = """var ground: [-2..5, 0..40] f64 border 0.5
var spectrum: [-2..5, 3..24] f64
[r in -2..5, t in 0..40] ground = sin(r + 0.3 * t)
iterate pass in 0..2 {
  [r in -2..5, p in 3..24] {
    let omega = (pass + 1) / (0.1 * p + 0.01 * r)
    var u, v, peak: f64
    for t in 0..41 {
      v -= 0.1 * (DRIVE + omega * v + omega^2 * u)
      u += 0.1 * v
      if p > r + 7 { peak = max(peak, omega * abs(u)) }
    }
    spectrum = peak + u
  }
  print sum(int(1e15 * spectrum))
}"""


@pytest.mark.parametrize(("drive", "is_private"), [("ground[r, t]", True), ("ground[1, t - 1]", True), ("t", True), ("ground[r - 1, t]", False), ("ground[r, t + p]", False)])
def test_a_loop_over_a_blocks_variables_is_one_kernel_unless_it_shifts(tessel, drive, is_private):
    program = tessel.write(OSCILLATORS.replace("DRIVE", drive))
    assert ("private loop" in tessel("explain", program).stdout) == is_private
    expected = tessel("run", program, "--interpret").stdout
    for layout in LAYOUTS:
        assert tessel("run", program, *layout).stdout == expected


def test_a_table_that_only_a_serial_loop_works_on_is_never_moved(tessel):
    def messages(text):
        result = tessel("run", tessel.write(text.replace("pass in 0..2", "pass in 0..1")), "-n", 3, "--profile")  # A second asks after traps.
        return re.search(r"(\S+) +\S+ loop ", result.stdout + result.stderr)[1]

    serial = DIAGONALS.replace("    [i in max", "    cost[0, 0] += 1\n    [i in max")  # So it is no recurrence.
    assert messages(serial) == "-"
    assert messages(serial + "\niterate pass in 0..2 { cost = cost@(1, 0) }\nprint sum(cost)") != "-"


@pytest.mark.parametrize("loop", [
    "for t in 1..9 { [r in 0..9] y[r, t] = y[r - 1, t - 1] + 1 }",
    "for d in 0..9 { [i in 0..d] y[i, d - i] = y[i - 1, d - i + 1] + 1 }",
    "for t in 1..9 { [r in 0..9] y[r, t] = y[0, t - 1] + 1 }",
], ids=["another's row", "its own diagonal", "one row for all"])
def test_indices_that_see_one_another_stay_in_step(tessel, loop):
    program = tessel.write(f"var y: [0..9, 0..9] int border 0\niterate pass in 0..2 {{ {loop} }}\nprint sum(y)")
    assert "private loop" not in tessel("explain", program).stdout


@pytest.mark.parametrize("loop", [
    "for t in 0..9 { [r in 0..9] y[r, t] = y[r, t + 1] + 1 }",
    "for t in 0..10 { [r in 0..9 where r > 6] y[r, t] = t }",
    "for t in 0..9 { [r in 0..10] y[r, t] = t }",
    "var i = 0; while y[i, 2] == 0 { i += 1 }; print i",
], ids=["a read", "a store", "an index", "a search"])
def test_leaving_an_array_is_an_error(tessel, loop):
    program = tessel.write(f"var y: [0..9, 0..9] int\niterate pass in 0..2 {{ {loop} }}\nprint sum(y)")
    assert "private loop" in tessel("explain", program).stdout
    place = re.findall("at index .*", tessel("run", program, "--interpret", status=1).stderr)
    for layout in LAYOUTS:
        result = tessel("run", program, *layout, status=1)
        assert "outside `y`" in result.stderr and result.stdout == ""
        assert re.findall("at index .*", result.stderr) == place


@pytest.mark.parametrize("loop", [
    "for t in 0..30 { [r in 0..40] y[r, t] = y[r, t - 1] + 9 div ((r + t) % 37 - 35) }",
    "for t in 0..30 { [r in 0..40] y[t, r] = y[t - 1, r] + 9 div ((r + t) % 37 - 35) }",
    "[r in 0..40] { var v = r; for t in 0..30 { v += 9 div ((r + t) % 37 - 35); y[r, t] = v } }",
], ids=["along rows", "down columns", "one index at a time"])
def test_the_index_that_fails_on_the_earliest_trip_is_blamed(tessel, loop):
    program = tessel.write(f"var y: [0..40, 0..40] int border 0\niterate pass in 0..2 {{ {loop} }}\nprint sum(y)")
    assert "private loop" in tessel("explain", program).stdout
    for layout in [("--interpret",), *LAYOUTS]:
        assert re.findall("at index .*", tessel("run", program, *layout, status=1).stderr) == ["at index 35"]


@pytest.mark.parametrize("loop", [
    "for t in 0..1000 { [r in 0..40] y[r, t % 3] = (y[r, (t + 2) % 3] + t) % 1009 }",
    "for pass in 0..1000 { for t in 0..3 { [r in 0..40] y[r, t] = (y[r, t - 1] + pass) % 1009 } }",
    "while y[0, 0] < 1000 { for r in 0..40 { for t in 0..3 { y[r, t] += y[r - 1, t] % 7 + 1 } } }",
], ids=["a ring", "many passes", "until it converges"])
def test_a_long_one_keeps_its_iterations(tessel, loop):
    program = tessel.write(f"var y: [0..40, 0..3] int border 0\nfor shot in 0..1 {{ {loop} }}\nprint sum(y)")
    assert "private loop" in tessel("explain", program).stdout
    result = tessel("run", program, "-n", 2, "--events", "events", env={"TESSEL_LOW_THRESHOLDS": "1"})
    assert result.stdout == tessel("run", program, "--interpret").stdout
    assert events_in(tessel.directory / "events", "finished")[0]["iterations"] >= 11


@pytest.mark.parametrize("border", ["border wrap", "border 3", ""])
def test_a_read_that_all_indices_share_meets_the_border(tessel, border):
    program = tessel.write(f"""param n = 9
var g: [0..8] int {border}
var o: [0..5, 0..n] int border 0
[t in 0..8] g = 1 + t
iterate k in 0..1 {{
  for t in 0..n {{
    let y = g[t - 1]
    [r in 0..5] o[r, t] = o[r, t - 1] + y
    if g[t - 6] == 3 {{ for j in 0..g[t + 8] {{ [r in 0..5] o[r, t] += r + j }} }}
  }}
}}
print o""")
    assert "private loop" in tessel("explain", program).stdout
    expected = tessel("run", program, "--interpret", status=int(not border)).stdout
    for layout in LAYOUTS:
        result = tessel("run", program, *layout, status=int(not border))
        assert result.stdout == expected and ("outside `g`" in result.stderr) == (not border)


def test_rays_fetch_only_the_tables_of_their_own_sources(tessel):
    """The rays go to other sources in each pass, and some to none."""
    program = tessel.write("""param stride = 1
        var T: [0..24, 0..6000] int border 7
        var steps: dense [0..96, 0..5] int
        var source_of, ends: [0..96] int
        iterate pass in 0..3 {
          [(s, i) in [0..24, 0..6000]] T = 1 + (s * i + pass) % 900
          [r in 0..96] source_of = r * stride % 96 div 4 + pass - 1
          [r in 0..96] {
            let s = source_of[r]
            var i = r
            while i < 6000 { ends += 1; steps[r, i % 5] += i; i += T[s, i] }
          }
        }
        print sum(ends), sum(steps)""")

    def bytes_sent(stride):
        command = ["run", program, f"--set=stride={stride}"]
        assert tessel(*command, "-n", 4, "--events", "events").stdout == tessel(*command, "--interpret").stdout
        return events_in(tessel.directory / "events", "finished")[-1]["sent_bytes"]

    # Copies of all the tables would take nine times their size. Rays in no order go to their sources.
    assert max(bytes_sent(1), bytes_sent(37)) < 24 * 6000 * 8 / 3


def test_a_short_loop_inside_one_is_unrolled(tessel):
    program = tessel.write("""var came_from: [0..5, 0..30, 0..3] int
iterate pass in 0..1 {
  [w in 0..5] {
    var cost: int[3]
    for z in 0..30 {
      let best = min_at(cost)
      for k in 0..3 {
        came_from[w, z, k] = best.index
        cost[k] = min(cost[k], best.value + 2) + (w + z * k) % 5
      }
    }
  }
}
print came_from""")
    assert re.search(r"#pragma GCC unroll 3\n(.*\n){1,6}a\d+\[.*a\d+_2\] =", tessel("explain", program, "--kernels").stdout)
    assert tessel("run", program, "-n", 2).stdout == tessel("run", program, "--interpret").stdout
