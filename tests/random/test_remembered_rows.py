"""Random costly values that ignore some of their statement's indices. Kernels compute each for one row and keep it
for the others, so a value that is kept too long, or under another row's name, would differ from the interpreter's."""

import os
import random

import pytest

PROGRAMS = int(os.environ.get("TESSEL_REMEMBERED_ROWS", 4))
READS = {"i": "u[i]", "j": "v[j]", "k": "w[k]", "jk": "plane[j, k]", "ik": "a[i, 1, k]"}


def program(seed):
    dice = random.Random(seed)
    pick = dice.choice

    def argument(indices):
        parts = [pick([index, index, READS[index]]) for index in indices]
        return " + ".join([*parts, pick(["step", "0.5", READS.get(indices, "1"), "w[k + 1]"])])

    def costly():
        x = argument(pick(["k", "k", "jk", "ik", "j"]))
        return pick([f"cos({x})", f"exp(-0.001 * ({x}))", f"wavelet({x})", f"taper({x})", f"sin(f32({x}))",
                     f"real(exp(complex(0, {x})))", f"cos({x}) * sin({argument('k')})"])

    def term():  # Whole numbers, so that the order of a sum does not show.
        other = pick(["1", costly(), "(if k < 7 then 0 else 2)", f"(if a[i, j, k] < 0.5 then {costly()} else 1)"])
        return f"floor(999 * (a[i, j, k] * {costly()} + {other}))"

    def mask():
        return pick(["", "", "", " where k > j", " where a[i, j, k] < 0.7"])

    statements = [
        lambda: f"[(i, j, k) in Box{mask()}] out {pick(['=', '+='])} {term()}; print checksum(out)",
        lambda: f"[(i, j, k) in Box] out = {term()}; print checksum(out@(0, 1, 0) - out@(0, 0, -1))",
        lambda: f"print {pick(['sum', 'max_at'])}[(i, j, k) in Box{mask()}]({term()})",
        lambda: f"[i in I, j in J] rows = sum[k in K{mask()}]({term()}); print checksum(rows)",
        lambda: f"[i in I, j in J] rows = top_k(2)[k in K]({term()})[1].value; print checksum(rows)",
        lambda: f"[j in J, k in K] down = sum[i in I{mask()}]({term()}); print checksum(down)",
        lambda: f"[I, J] rows = sum[(i, j, k) in Box per (i, k % 3)]({term()}); print checksum(rows)",
        lambda: f"[(i, j, k) in Box] a = {term()} % 16 / 16; print checksum(16 * a)",
    ]
    return "\n".join([
        f"param n = {pick([3, 9])}, m = {pick([4, 21])}, first = {pick([0, -3])}, end = {pick([5, 70, 530, 2100])}",
        "region I = [0..n]; region J = [first..m]; region K = [first..end]; region Box = [I, J, K]",
        "var a: [Box] f64; var out: [Box] f64 border 0; var plane, down: [J, K] f64; var rows: [I, J] f64",
        "var u: [I] f64; var v: [J] f64; var w: [K] f64 border wrap",
        "fn wavelet(x: f64) -> f64 { let y = x / 500; return (1 - y^2) * exp(-y) }",
        "fn taper(x: f64) -> f64 { if x > 40 { return 1 }; return cos(x) }",
        "fn checksum<R>(x: [R] f64) -> int = sum[c in R](int(x) * (1 + flatten(c, R) % 1009))",
        "[c in Box] a = random(1, c)",
        "iterate step in 0..2 {",
        "[i in I] u = random(step, i); [j in J] v = random(step + 2, j); [k in K] w = random(step + 4, k)",
        "[j in J, k in K] plane = random(step + 6, (j, k))",
        *(statement() for statement in dice.sample(statements, 6)),
        "}\n",
    ])


@pytest.mark.parametrize("seed", range(PROGRAMS))
def test_a_remembered_value_is_the_one_that_would_be_computed(tessel, seed):
    path = tessel.write(program(seed))
    assert ", remembered" in tessel("explain", path, "--dump-ir").stdout
    env = {"TESSEL_LOW_THRESHOLDS": "1"} if seed % 3 == 2 else {}
    layout = ["-n", 1 + seed % 2, "--tiles", [1, 2, 5, 7][seed % 4], "--threads", 1 + seed // 2 % 2]
    assert tessel("run", path, *layout, env=env).stdout == tessel("run", path, "--interpret").stdout
