"""A look-up in a large table fetches the rows that it reads, and no others."""

import os
import random

import pytest

from support import events_in

MORE = int(os.environ.get("TESSEL_MORE_SEEDS", "1"))

NEIGHBOURS = """
param n = 4000, steps = 1
region Rows = [0..n]
region Links = [0..8 * n]
region Columns = [0..64]
var table: [Rows, Columns] int
var near: [Links] {kind}
var gap: [Links] int
[i in Rows, j in Columns] table = i * j % 101
[k in Links] near = (k div 8 + 1 + k % 7) % n
var total = 0
iterate t in 0..steps {{
  {change}
  [k in Links] gap = sum[j in Columns](table[near[k], j] * (j + t))
  total += sum(gap)
}}
print total
"""
TABLE_BYTES = 4000 * 64 * 8
NEW_TABLE, NEW_SUBSCRIPTS = "table = (3 * table + 1) % 101", "[Links] near = (near + 3) % n"


def bytes_a_trip(tessel, change, kind="int"):
    program = tessel.write(NEIGHBOURS.format(change=change, kind=kind))
    sent = []
    for steps in (4, 8):
        command = ["run", program, "--set", f"steps={steps}"]
        assert tessel(*command, "-n", 4, "--events", f"events{steps}").stdout == tessel(*command, "-n", 1).stdout
        sent.append(events_in(tessel.directory / f"events{steps}", "finished")[-1]["sent_bytes"])
    return (sent[1] - sent[0]) / 4


@pytest.mark.parametrize(("change", "kind"), [(NEW_TABLE, "int"), (NEW_TABLE, "i32"), (f"{NEW_TABLE}; {NEW_SUBSCRIPTS}", "int")])
def test_of_a_table_that_changes_only_the_rows_that_are_read_travel(tessel, change, kind):
    assert bytes_a_trip(tessel, change, kind) < TABLE_BYTES / 20  # Whole copies take three times the table.


@pytest.mark.parametrize("change", ["", NEW_SUBSCRIPTS])
def test_a_table_that_stays_is_not_fetched_again(tessel, change):
    assert bytes_a_trip(tessel, change) < 2000


READS = [
    "[k in Links, j in Columns] wide = table[one[k], j] - 2 * table[other[k], j]",
    "[k in Links, j in Columns] wide = table[one[k], j] + table[(other[k] + k div 5) % n + first, j]",
    "[k in Links, j in Columns] wide = table[one[k], j] + table[k % n + first, j]",
    "[k in Links, j in Columns] wide = turned[j, one[k]] + turned[j, each_cell[k, j]]",
    "[k in Links, j in Columns] wide = table[each_cell[k, j], j]",
    "[k in Links, j in 1..m] wide = table[one[k], j] - table[other[k], j - 1]",
    "[k in Links, j in Columns where holes[k] >= first] wide = table[holes[k], j]",
    "[k in Links, j in Columns] wide = scan sum[j](table[other[k], j])",
    "[k in Links] narrow = max[j in Columns](table[one[k], j] * table[other[k], j])",
    "[k in Links] narrow = table[one[k], t % m] + table[other[links - 1 - k], 0]",
    "[k in Links] narrow = table[one[k], abs(other[k]) % m]",
    "[k in 1..links] narrow = line[one[k]] - line[one[k - 1]]",
    "[k in Links by 3] narrow = line[other[(k + t) % links]] + line[one[k]]",
    "[k in 0..links - 12] narrow = line[one[k + t]]",
    "[k in Links] narrow = line[ring[k + 2]] + line[edged[k - 2]]",
    "[k in Links] { narrow = line[one]; one = (7 * one + 1) % n + first; narrow += line[one] }",
    "[k in Links] { let was = one; one = other; other = was; narrow = line[was] - line[one] }",
    "[i in Rows] line = (line[parent] + i) % 1009",
    "total += sum[k in Links](line[one] * k)",
    "[i in Rows] line = sum[k in Links per one](line[other]) % 1009",
]
CHANGES = [
    "[i in Rows, j in Columns] table = (3 * table + i + t) % 1009",
    "[j in Columns, i in Rows] turned = (turned + j * i + t) % 1009",
    "[i in Rows] line = (2 * line + i) % 1009",
    "table[first + t % n, 0] += 1",
    "[k in Links] one = (one + 7 * t) % n + first",
    "other[t] = first + 11 * t % n",
    "[k in Links, j in Columns] each_cell = (each_cell + t) % n + first",
    "[k in Links] { ring = other; edged = one }",
]
RANDOM = """
param n = {n}, m = {m}, links = {links}, first = {first}
region Rows = [first..first + n]
region Columns = [0..m]
region Links = [0..links]
var table: [Rows, Columns] int
var turned: [Columns, Rows] int
var line, parent: [Rows] int
var one, holes, narrow: [Links] int
var other: [Links] {kind}
var ring: [Links] int border wrap
var edged: [Links] int border first
var each_cell, wide: [Links, Columns] int
[i in Rows, j in Columns] table = (i * 31 + j * 7) % 1009
[j in Columns, i in Rows] turned = (i * 13 + j) % 1009
[i in Rows] {{ line = i * i % 1009; parent = (i + {jump}) % n + first }}
[k in Links] {{ one = k * n div links + first; other = (k div 9 * {jump}) % n + first; ring = one; edged = other }}
[k in Links] holes = if k % 3 == 0 then first - 1 else other
[k in Links, j in Columns] each_cell = (k div 16 + j * {jump}) % n + first
var total = 0
iterate t in 0..9 {{
{body}
  print total, sum[k in Links, j in Columns](wide * (k + j)), sum[k in Links](narrow * k), sum[i in Rows](line * i)
}}
"""


def random_program(draw):
    body = draw.sample(READS, 4)
    body += [f"if t % {draw.randint(1, 3)} == 0 {{ {change} }}" for change in draw.sample(CHANGES, 5)]
    draw.shuffle(body)
    n = draw.randint(20, 90)  # With fewer links, elements would be gathered one by one.
    sizes = {"n": n, "m": draw.randint(2, 9), "links": draw.randint(4 * n, 7 * n), "first": draw.choice([0, 0, 5, -3])}
    return RANDOM.format(**sizes, jump=draw.randint(1, 40), kind=draw.choice(["int", "i32"]), body="\n".join(body))


@pytest.mark.parametrize("seed", range(10 * MORE))
def test_while_tables_and_subscripts_change(tessel, seed):
    draw = random.Random(seed)
    program = tessel.write(random_program(draw))
    meant = tessel("run", program, "--interpret").stdout
    command = ["run", program, "-n", draw.randint(1, 3), "--tiles", draw.choice([3, 4, 7])]
    low = {"TESSEL_LOW_THRESHOLDS": "1"}
    assert tessel(*command, env=low).stdout == meant
    assert tessel(*command, env=low | {"TESSEL_FORGET": "1"}).stdout == meant
