"""Recurrences along a dimension that tiles cut, against the interpreter.

TESSEL_LOOP_SEEDS=100:400 tries other seeds.
"""

import os
import random

import pytest

from support import events_in

AXES = {"i": (0, 19), "j": (-3, 20), "k": (2, 28)}
BORDERS = {"a": "", "b": "border 3", "c": "border clamp", "d": "border wrap"}


def nest(draw):
    walked, *others = draw.sample("ijk", 3)
    own = sorted(others[: draw.choice([0, 1, 2, 2, 2])])
    stored = draw.sample("abc", draw.choice([1, 2]))

    def inside(index):
        low, high = AXES[index]
        return f"{low + draw.choice([2, 2, 9])}..{high - 2}{draw.choice(['', '', ' - 3 * t'])}"

    def read():
        name = draw.choice([*stored, *stored, *"abcd"])
        reach = 2 if name == "a" else draw.choice([1, 1, 4])
        subscripts = [i if i in own and (name in stored or name == "a") else f"{i} + {draw.randint(-reach, reach)}" for i in "ijk"]
        return f"{name}[{', '.join(subscripts)}]"

    inner = [f"for {index} in {inside(index)}" for index in others if index not in own]
    inner += [f"[{', '.join(f'{index} in {inside(index)}' for index in own)}]"] * bool(own)
    legs = []
    for _ in range(draw.choice([1, 2])):
        body = [f"{name}[i, j, k] = ({read()} + 3 * {read()} + line[{walked} + 1] + total) % 1009" for name in stored]
        body += [f"total = (7 * total + {read()}) % 1009"] * (not own)
        legs.append(" { ".join([f"for {walked} in {draw.choice(['', 'reverse '])}{inside(walked)}", *inner, "; ".join(body)]) + " }" * (1 + len(inner)))
    return "\n".join([*legs, "total += 1"])


@pytest.mark.parametrize("seed", range(*map(int, os.environ.get("TESSEL_LOOP_SEEDS", "0:6").split(":"))))
def test_against_the_interpreter(tessel, seed):
    if seed % 3:
        tessel.environment["TESSEL_LOW_THRESHOLDS"] = "1"
    draw = random.Random(seed)
    program = tessel.write("\n".join([
        f"region Box = [{', '.join(f'{low}..{high}' for low, high in AXES.values())}]",
        *[f"var {name}: [Box] int {border}" for name, border in BORDERS.items()],
        f"var line: [5..14] int border {draw.choice(['5', 'clamp', 'reflect'])}",
        "var total = 0",
        "[j in 5..14] line = j * j",
        "[(i, j, k) in Box] { a = i * j + k; b = i - j * k; c = j * j + i; d = k * k - i }",
        "iterate t in 0..3 {",
        *[nest(draw) for _ in range(5)],
        draw.choice(["d = a", "d = (b@(1, 0, 0) + b@(0, 1, 0) + c@(0, 0, 1)) % 1009"]),
        "}",
        "print total, sum[(i, j, k) in Box]((a + 3 * b + 7 * c + 11 * d) * (900 * i + 30 * j + k))",
    ]))
    expected = tessel("run", program, "--interpret").stdout
    for layout in [("-n", 1), ("-n", 3), ("-n", 3, "--tiles", 14), ("-n", 2, "--threads", 2), ("-n", 4, "--tiles", 5)]:
        assert tessel("run", program, *layout).stdout == expected


@pytest.mark.parametrize("loops", [
    "for j in L { [i in L] u[i, j] += u[i, j - 1] % 7 }; for i in reverse L { [j in L] u[i, j] += u[i + 1, j] % 5 }",
    "for i in L { for j in L { u[i, j] = (u[i - 1, j] + u[i, j - 1] + u[i + 1, j]) % 1009 } }; u += 1",
], ids=["alternating directions", "Gauss-Seidel"])
def test_only_edges_travel(tessel, loops):
    program = tessel.write(f"region L = [0..400]\nvar u: [L, L] int border 1\niterate t in 0..2 {{ {loops} }}\nprint sum(u)")
    assert tessel("run", program, "-n", 4, "--events", "events").stdout == tessel("run", program, "--interpret").stdout
    assert events_in(tessel.directory / "events", "finished")[0]["sent_bytes"] < 400 * 400 * 8 / 10
