"""Nests that fill a table from its neighbours, in any order and spelling, give what the interpreter does."""

import os
import random
import re

import pytest

from support import events_in

SEEDS = range(*map(int, os.environ.get("TESSEL_LOOP_SEEDS", "0:4").split(":")))
LOW = {"TESSEL_LOW_THRESHOLDS": "1"}
HEAD = """
param n = {n}, m = {m}, first = {first}
region Plane = [first..first + n, 0..m]
region Cube = [0..7, first..first + 9, 0..11]
var a: dense [Plane] int border 5
var b: dense [Plane] int border clamp
var bare: dense [Plane] int
var weight: [Plane] int border wrap
var cube: dense [Cube] int border 2
var left: [first..first + n] int border reflect
var top: [0..m] int border 7
var score: [0..5, 0..5] int
[(i, j) in Plane] {{ a = i * j % 11; b = i - j; bare = i + j * j; weight = (3 * i + j) % 13 }}
[(i, j, k) in Cube] cube = i * j - k
[i in first..first + n] left = i * i
[j in 0..m] top = 3 * j
[i in 0..5, j in 0..5] score = i * 5 - j
fn above(i, j: int) -> int {{
  for step in 1..3 {{ if top[j + step] % 3 == 0 {{ return weight[i, j + step] }} }}
  return top[j]
}}
fn old(i, j: int) = a[i, j]
fn put<R>(inout table: [R] int, i, j, value: int) {{ if value % 7 != 0 {{ table[i, j] = value }} }}
"""
# Each gives loops, the subscripts that they store at, and the signs of the ways in which they go.
ORDERS = [
    ("for i in first..first + n {{ for j in 0..m {{ {} }} }}", "1", "1"),
    ("for j in reverse 0..m {{ for i in first + 2..first + n - t {{ {} }} }}", "1", "-1"),
    ("for i in reverse first..first + n {{ let row = left[i]; for j in 0..m {{ {} }} }}", "-1", "1"),
    ("for i in first..first + n {{ for j in max(0, i - first - 4)..min(m - 1, i - first + t) + 1 {{ {} }} }}", "1", "1"),
    ("for i in first..first + n {{ for j in 0..min(m, 2 * (i - first)) {{ {} }} }}", "1", "1"),
    ("for d in 1..n + m - 1 {{ [k in max(0, d - m + 1)..min(n, d + 1)] {{ let (i, j) = (first + k, d - k); {} }} }}", "1", "1"),
    ("for d in 0..n + m - 1 {{ for j in max(0, d - n + 1)..min(m, d + 1) {{ let i = first + n - 1 - d + j; {} }} }}", "-1", "1"),
    ("for d in 0..n + m - 1 {{ [k in max(0, d - m + 1)..min(n, d + 1)] {{ "
     "let (i, j) = (first + (if way > 0 then 0 else n - 1) + way * k, start + way * (d - k)); {} }} }}", "way", "way"),
    ("for s in 0..2 {{ for p in 0..n {{ for q in 0..m {{ let i = first + (if s == 0 then p else n - 1 - p); "
     "let j = if t % 2 == 0 then q else m - 1 - q; {} }} }} }}", "1", "1"),
    ("for p in 0..n div 2 {{ for j in 0..m {{ let i = first + 2 * p; {} }} }}", "1", "1"),
]


def nest(draw):
    if draw.random() < 0.15:
        loops = [f"for {index} in {draw.choice(['', 'reverse '])}axis(Cube, {'ijk'.index(index)}) {{" for index in draw.sample("ijk", 3)]
        reads = draw.sample(["i - 1, j, k", "i + 1, j, k", "i, j - 1, k", "i, j + 2, k", "i, j, k - 1", "i, j, k + 1", "i - 1, j - 1, k - 1"], 4)
        return f"{' '.join(loops)} cube[i, j, k] = (top[k] + {' + 3 * '.join(f'cube[{at}]' for at in reads)}) % 1009 }} }} }}"
    loops, down, across = draw.choice(ORDERS)
    stored = draw.sample(["a", "b", "bare"], draw.choice([1, 1, 2]))

    def neighbour():
        name, sign = draw.choice(stored), draw.choice("--+")
        rows, columns = draw.choice([(1, 0), (0, 1), (1, 1), (1, 0), (0, 1), (2, 1), (0, 3), (0, 0), (1, -1)])
        at = f"i {sign} {rows} * {down}, j {sign} {columns} * {across}"
        if name == "bare":
            return f"(if contains(Plane, ({at})) then bare[{at}] else 1)"
        return f"old({at})" if name == "a" and draw.random() < 0.3 else f"{name}[{at}]"

    def other():
        return draw.choice(["left[i - 2]", "top[j + 1]", "weight[i + 1, j - 3]", "weight[j, i]", "score[left[i] % 5, top[j] % 5]", "above(i, j)", "t"])

    form = "put({}, i, j, {})" if "[k in" not in loops and draw.random() < 0.3 else "{}[i, j] = {}"
    stores = [form.format(name, f"({neighbour()} + 3 * {neighbour()} + 7 * {neighbour()} + {other()}) % 1009") for name in stored]
    return loops.format("; ".join(f"if {other()} % 4 != 0 {{ {store} }}" if draw.random() < 0.2 else store for store in stores))


@pytest.mark.parametrize("seed", SEEDS)
def test_against_the_interpreter(tessel, seed):
    draw = random.Random(seed)
    large = seed % 3 == 0
    sizes = {"n": draw.randint(9, 30) * (6 if large else 1), "m": draw.randint(9, 30) * (6 if large else 1), "first": draw.choice([0, 4, -3])}
    program = tessel.write("\n".join([
        HEAD.format(**sizes),
        "iterate t in 0..3 {",
        "let (way, start) = if t % 2 == 0 then (1, 0) else (-1, m - 1)",
        *[nest(draw) for _ in range(5)],
        draw.choice(["weight = (weight + a) % 13", "weight = (a@(1, 0) + b@(0, 1)) % 13"]),
        "print sum[(i, j) in Plane]((a + 3 * b + 7 * bare) * (1000 * i + j)), sum[(i, j, k) in Cube](cube * (200 * i + 11 * j + k))",
        "}",
    ]))
    expected = tessel("run", program, "--interpret").stdout
    for layout in [("-n", 1), ("-n", 3), ("-n", 2, "--tiles", 14), ("-n", 4, "--tiles", 6)]:
        assert tessel("run", program, *layout, env={} if large else LOW).stdout == expected


@pytest.mark.parametrize("order", [0, 1, 5, 7])
def test_the_earliest_trip_as_written_is_blamed(tessel, order):
    body = "a[i, j] = a[i - way, j] + score[0, if (i * 7 + j * 3) % 41 == 40 then 100 * i + j else 0]"
    loops = ORDERS[order][0].format(body)
    program = tessel.write(HEAD.format(n=40, m=30, first=0) + f"param way = 1, start = 0\niterate t in 0..1 {{ {loops} }}\nprint sum(a)")
    blamed = re.search(r"the index \(0, (\d+)\)", tessel("run", program, "--interpret", status=1).stderr)[1]
    for processes in (1, 4):
        assert f": {blamed} is not in 0..5" in tessel("run", program, "-n", processes, status=1, env=LOW).stderr


@pytest.mark.parametrize("order", [5, 7, 8])
def test_only_edges_travel_and_no_trip_is_a_step(tessel, order):
    loops = ORDERS[order][0].format("a[i, j] = (old(i - way, j) + a[i, j - way] + top[j]) % 1009")
    program = tessel.write(HEAD.format(n=400, m=400, first=0) + f"""iterate t in 0..2 {{
      let (way, start) = if t % 2 == 0 then (1, 0) else (-1, m - 1)
      {loops}
      a += 1
    }}
    print sum(a)""")
    assert tessel("run", program, "-n", 4, "--events", "events").stdout == tessel("run", program, "--interpret").stdout
    assert "recurrence" in tessel("explain", program).stdout
    assert events_in(tessel.directory / "events", "finished")[0]["sent_bytes"] < 400 * 400 * 8 / 10
