"""Random tests of borders, and subscripts that bend at them. The compiler gives the middle of a row a body of its
own, on a guess; wherever that begins and ends, the results and the errors must be the interpreter's."""

import os
import random

import pytest

PROGRAMS = int(os.environ.get("TESSEL_INTERIORS", 6))
BOUNDS = ["0", "1", "2", "w", "50", "m", "m - 1", "m - w", "n - 1", "lag[i]", "i", "far"]
LINES = ["j", "j", "j", "i", "j + 1", "j - w", "2 * j", "m - j", "j + lag[i]", "j + far"]


def program(seed):
    dice = random.Random(seed)
    pick = dice.choice

    def test(depth):
        if depth > 0 and dice.random() < 0.6:
            return f"({test(depth - 1)} {pick(['and', 'or'])} {test(depth - 1)})"
        sides = [pick(LINES), pick(BOUNDS)]
        dice.shuffle(sides)
        return f" {pick(['<', '<=', '>', '>=', '==', '!='])} ".join(sides)

    def read():
        line = pick(LINES)
        return pick([
            f"{pick(['zeroed', 'wrapped', 'clamped', 'mirrored'])}[i, {line} + lag[i]]",
            f"plain[i, clamp({line}, first, m - 1)]",
            f"plain[i, min(max({line}, first), m - 1)]",
            f"zeroed[i, ({line}) % m]",
            f"(if {line} >= first and {line} < m then plain[i, {line}] else 7)".replace(" + far", ""),
            "(if i == 0 or j == m - 1 then 3 else plain[i - 1, j + 1])",
            f"ramp({line})",
        ])

    def value():
        return f"(if {test(2)} then {read()} else {read()} + 1)"

    def mask():
        return pick(["", "", f" where {test(1)}", " where j > w and j < m - 2"])

    lines = [
        f"param n = 4, m = {pick([9, 40, 150, 2500])}, first = {pick([0, 0, -3, 2])}, w = 3",
        f"param far = {pick([5, 2**62, 2**63 - 20])}",
        "region Rows = [0..n]; region Columns = [first..m]; region Grid = [Rows, Columns]",
        "var plain, out: [Grid] int; var zeroed: [Grid] int border 0; var wrapped: [Grid] int border wrap",
        "var clamped: [Grid] int border clamp; var mirrored: [Grid] int border reflect",
        "var lag, along: [Rows] int; var down: [Columns] int",
        "fn ramp(k: int) -> int { if k < w { return 1 }; if k >= m - w { return 2 }; if k == 50 { return 3 }; return k }",
        "[(i, j) in Grid] plain = random_int(1, (i, j), 1000)",
        "zeroed = plain + 1; wrapped = plain + 2; clamped = plain + 3; mirrored = plain + 4",
        "[i in Rows] lag = 11 * i - 15",
    ]
    for _ in range(3):
        lines += [f"[(i, j) in Grid{mask()}] out {pick(['=', '+='])} {value()}", "print sum(out * plain)"]
    lines += [f"print sum[(i, j) in Grid{mask()}]({value()} * plain[i, j])"]
    lines += [f"[i in Rows] along = sum[j in Columns{mask()}]({value()} * j)"]
    lines += [f"[j in Columns] down = sum[i in Rows{mask()}]({value()})", "print along, sum[j in Columns](down * j)"]
    lines += [f"[(i, j) in Grid] out = if {test(1)} then plain[i, j + {pick([-1, 1])}] else 0", "print sum(out)", ""]
    return "\n".join(lines)


@pytest.mark.parametrize("seed", range(PROGRAMS))
def test_the_interior_of_a_row_means_what_its_ends_do(tessel, seed):
    path = tessel.write(program(seed))
    meant = tessel("run", path, "--interpret", status=None)
    assert meant.stdout.count("\n") >= 5, meant.stderr
    env = {"TESSEL_LOW_THRESHOLDS": "1"} if seed % 3 == 2 else {}
    got = tessel("run", path, "-n", 1 + seed % 2, "--tiles", [1, 2, 1, 7][seed % 4], status=meant.returncode, env=env)
    assert got.stdout == meant.stdout
    blamed = [[line for line in run.stderr.splitlines() if "at index" in line] for run in (meant, got)]
    assert blamed[0] == blamed[1]
