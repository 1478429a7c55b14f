"""Statements whose masks bound their rows, or that read slices of their own targets, against the interpreter."""

import random

import pytest


def statement(rng):
    def affine():
        return f"{rng.randint(-3, 3)} * i + {rng.randint(-3, 3)} * j + {rng.choice(['k', 'w', rng.randint(-90, 90)])}"

    def condition():
        left = rng.choice([affine(), f"abs({affine()})", "j"])
        return rng.choice([f"{left} {rng.choice(['<', '<=', '==', '>', '>='])} {affine()}"] * 3 + ["on", "on[i, k]", "on@(0, 1)"])

    target, other = rng.sample("abc", 2)
    reach = "" if target == "a" else f" + {rng.randint(-30, 30)}"  # `a` has no border.
    reads = [f"{target}[i, k{reach}]", f"{target}[k{reach}, j]", f"{target}[k, k]", f"{target}[3, i]", other, f"{other}[k, j]", "i", "j"]
    value = " + ".join(rng.sample(reads, 3))
    region = rng.choice(["Grid", "Grid", "[k..17, 1..70]", "[2..k, -5..75]"])
    mask = " where " + " and ".join(condition() for _ in range(rng.randint(1, 2))) if rng.random() < 0.6 else ""
    if rng.random() < 0.3:
        return f"total += sum[(i, j) in {region}{mask}]({value})"
    return f"[(i, j) in {region}{mask}] {target} = ({target} + {value}) % 1009"


@pytest.mark.parametrize("seed", range(6))
def test_against_the_interpreter(tessel, seed):
    rng = random.Random(seed)
    body = "\n".join(statement(rng) for _ in range(10))
    program = tessel.write(f"""param w = 7
region Grid = [0..17, -5..75]
var a: [Grid] int
var b: [Grid] int border wrap
var c: [Grid] int border 3
var on: [Grid] bool border false
var total = 0
[(i, j) in Grid] {{ a = i * j; b = i - j; c = j * j; on = (i + j * j) % 3 == 0 }}
for k in 0..6 {{
{body}
}}
print total, sum[(i, j) in Grid]((a + 3 * b + 7 * c) * (100 * i + j))""")
    expected = tessel("run", program, "--interpret").stdout
    for layout in [("-n", 1), ("-n", 3, "--tiles", 14), ("-n", 2, "--no-fusion")]:
        assert tessel("run", program, *layout).stdout == expected
