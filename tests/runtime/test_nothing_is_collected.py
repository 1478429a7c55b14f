"""No construct brings a whole array to one process."""

import pytest

from support import events_in

SIDE, PROCESSES = 1024, 128
ARRAY_BYTES = 8 * SIDE * SIDE

PROGRAM = """
param n: int
region Line = [0..n]
region Grid = [Line, Line]
region Flat = [0..n * n]
reduction horner(x: int) noncommutative {{
  state {{ hash, scale: int }}
  identity {{ scale = 1 }}
  accumulate {{ hash = 31 * hash + x; scale *= 31 }}
  combine(right) {{ hash = hash * right.scale + right.hash; scale *= right.scale }}
  finalize {{ return hash }}
}}
var a, b: [Grid] int border wrap
var flat: [Flat] int
var line: [Line] int
[c in Grid] a = random_int(1, c, n * n)
[i in Flat] flat = i
{statement}
print sum(a) + sum(b) + sum(flat) + sum(line)
"""

CONSTRUCTS = {
    "a far shift": "b = a@(n div 3, -n div 2)",
    "a transpose": "[(i, j) in Grid] b = a[j, i]",
    "a reversal": "[i in Flat] flat = flat[n * n - 1 - i]",
    "a transpose of a flat array": "[(i, j) in Grid] b = flat[j * n + i]",
    "a shear": "[(i, j) in Grid] b = a[i + j, j]",
    "a stride": "[(i, j) in Grid by 4] b = a[i div 4, j div 4] + a@(1, 1)",
    "a flood": "[(i, j) in Grid] b = a[7, j] + a[i, 7]",
    "a diagonal": "[i in Line] line = a[i, i] + flat[i * (n + 1)]",
    "a gather": "b = flat[a]",
    "a function of its own rows": "fn walk(i: int) -> int { var j = 0; for k in 0..9 { j = (j + a[i, j] + a[i + 1, j]) % n }; return j }\n"
                                  "[i in Line] line = walk(i)",
    "a slice": "[i in Line] line = sort(a[i, 0..20])[3]",
    "a scatter": "[Grid] flat[a] = a",
    "a scatter to one place": "[Grid] line[a % 2] = a",
    "a scatter that adds": "[Grid] flat[a] += 1",
    "a reshaped view": "let view = reshape(a, Flat)\nflat = view",
    "a mask": "region Odd = [Grid where a % 2 == 1]\n[Odd] b = a",
    "an ordered fold": "a[0, 0] = horner(a)",
    "an ordered fold along columns": "[j in Line] line = horner[i in Line](a[i, j])",
    "an ordered fold by key": "[Line] line = horner[Grid per a % 2](a)",
    "a scan": "[Grid] b = scan horner(a)",
    "a scan along columns": "[(i, j) in Grid] b = scan horner[i](a)",
    "a file": 'write a to "a.npy"\nread b from "a.npy"',
}


@pytest.mark.parametrize("statement", CONSTRUCTS.values(), ids=CONSTRUCTS.keys())
def test_no_process_receives_much_of_an_array(tessel, statement):
    program = tessel.write(PROGRAM.format(statement=statement))
    options = ["--set", f"n={SIDE}", "--output", ".", "--events", "events.json"]
    tessel("run", program, "-n", PROCESSES, *options)
    (finished,) = events_in(tessel.directory / "events.json", "finished")
    assert finished["max_received_bytes"] < ARRAY_BYTES / 4
