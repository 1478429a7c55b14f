"""Stores at computed places in an index's own rows, and loops whose functions read arrays."""

import os
import random

import pytest

from support import events_in

SEEDS = range(*map(int, os.environ.get("TESSEL_LOOP_SEEDS", "0:4").split(":")))
HEAD = """
param n = {n}, m = {m}, first = {first}
region Cells = [first..first + n]
region Samples = [0..m]
region Bins = [0..7]
var counts: [Cells, Bins] i32
var columns: [Samples, Bins] int
var turned: [Bins, Cells] int
var deep: [Cells, Samples, Bins] f64
var x: [Cells, Samples] int border 3
var key, source: [Cells] int
var maps: [0..6, 0..40] int border clamp
var small: [0..3] int = 2
[c in Cells, s in Samples] x = (c * c + 5 * s) % 23
[c in Cells] {{ key = (c * 5) % 7; source = {source} }}
[k in 0..6, p in 0..40] maps = (k * 17 + p * p) % 29
fn look(k, p: int) = maps[k, p]
fn search(k: int, p: int) -> int {{
  var total = 0
  for a in 0..3 {{ for b in 0..2 {{
    if look(k, p + a) == 11 {{ return -b }}
    if maps[k, p + b] % 5 == 0 {{ continue }}
    total += look(k, look(k, a + b))
  }} }}
  if total > 60 {{ return total % 9 }}
  return total
}}
"""
STATEMENTS = [
    "[c in Cells] counts[c, key[c]] += 1",
    "[c in Cells] counts[c, (key + t) % 7] = counts[c, key] + 1",
    "[c in Cells, s in Samples] counts[c, x % 7] += s",
    "[c in Cells, s in Samples where x > 4] counts[c, (x@(0, 1) + small[s % 3]) % 7] -= t",
    "[c in Cells, s in Samples] counts[c, (x + t) % 7] = s",
    "[c in Cells, s in Samples] counts[c, x % 7] += counts[c, s % 7] % 3",
    "[c in first + 1..first + n] counts[c, key] += counts[c - 1, 2] % 5",
    "[c in Cells, s in Samples] columns[s, x % 7] += c",
    "[c in Cells, s in Samples] columns[s, x % 7] = c",
    "[c in Cells, s in Samples] turned[x % 7, c] += 2",
    "[c in Cells, s in Samples] deep[c, s, (x + t) % 7] += 0.5",
    "[c in Cells, s in Samples] deep[c, x % m, x % 7] += 0.25",
    "[c in Cells] counts[c, look(source, key) % 7] += 1",
    "[c in Cells, s in Samples] x = (x@(1, 0) + c + t) % 23",
    "[c in Cells] key = (key * 3 + t) % 7",
    "[c in Cells] source = (source + c div 3) % 6",
    "[k in 0..6, p in 0..40] maps = (maps + k + t) % 29",
    "[c in Cells] { let k = source; var p = key; while p < 35 { counts[c, p % 7] += search(k, p); p += 1 + look(k, p) % 4 } }",
    "[c in Cells] { let k = source; var p = 0; while p < 30 and look(k, p) != 7 { p += 2; turned[p % 7, c] += if p > 9 then look(k, p) else 1 } }",
    "[c in Cells] for s in 1..m { x[c, s] = (x[c, s - 1] + look(c % 6, s) + search(1, x[c, s])) % 23 }",
]


@pytest.mark.parametrize("seed", SEEDS)
def test_against_the_interpreter(tessel, seed):
    draw = random.Random(seed)
    head = HEAD.format(n=draw.choice([2, 17, 60]), m=draw.choice([3, 12, 50]), first=draw.choice([0, 4, -3]),
                       source=draw.choice(["c % 6", "(c - first) * 6 div n"]))
    program = tessel.write("\n".join([
        head, "iterate t in 0..3 {", *draw.sample(STATEMENTS, 10),
        "print sum[c in Cells, b in Bins]((counts + 3 * turned[b, c]) * (7 * c + b)), sum[s in Samples, b in Bins](columns * (7 * s + b)), "
        "sum[c in Cells, s in Samples, b in Bins](deep * (c + 3 * s + 5 * b)), sum(x)", "}",
    ]))
    expected = tessel("run", program, "--interpret").stdout
    for layout in [("-n", 1, "--threads", 2), ("-n", 3), ("-n", 2, "--tiles", 9)]:
        assert tessel("run", program, *layout, env={"TESSEL_LOW_THRESHOLDS": "1"} if seed % 2 else {}).stdout == expected


def sent_by(tessel, text):
    program = tessel.write(text)
    assert tessel("run", program, "-n", 4, "--events", "events").stdout == tessel("run", program, "--interpret").stdout
    return events_in(tessel.directory / "events", "finished")[0]["sent_bytes"]


def test_a_running_histogram_stays_dense_and_sends_nothing(tessel):
    assert sent_by(tessel, """region Map = [0..400]
        var counts: [Map, 0..8, 0..64] i32
        iterate k in 0..100 { [c in Map, l in 0..8] counts[c, l, (c * l + k * k) % 64] += 1 }
        print sum[c in Map, l in 0..8, b in 0..64](counts * b)""") < 10_000


def test_long_rows_stay_sparse(tessel):
    program = tessel.write("""region Rays = [0..100000]
        var A: [Rays, 0..1000000] f64
        for step in 0..3 { [r in Rays] A[r, (r * r + step) % 1000000] += 1 }
        print sum(A)""")
    assert tessel("run", program, "-n", 2).stdout == "300000\n"


def test_a_function_that_reads_an_array_costs_no_round_for_each_trip(tessel):
    assert sent_by(tessel, HEAD.format(n=60, m=3, first=0, source="c % 6") + """
        [c in Cells] { var p = key; while p < 3000 { counts[c, p % 7] += search(source, p % 40); p += 1 } }
        print sum(counts)""") < 20_000


def test_rows_that_a_loop_only_reads_move_once(tessel):
    """The shift gives `next` a layout that cuts its rows."""
    assert sent_by(tessel, """region Stations = [0..8]
        var trace, next: [Stations, 0..2000] int
        [s in Stations, t in 0..2000] trace = (s * t) % 17
        [s in Stations, t in 0..2000] next = trace[(s + 1) % 8, t]
        var warp: [Stations, 0..1000, -4..5] int border 1000000
        [s in Stations] for t in 0..1000 { for l in -4..5 {
          warp[s, t, l] = (if t == 0 then 0 else min(warp[s, t - 1, l - 1], warp[s, t, l - 1])) + abs(trace[s, t + 4] - next[s, t + 4 + l])
        } }
        print sum(warp)""") < 500_000  # The rows move once for the shift, and once for the loop.
