"""Random chains of scans, reductions along dimensions and by key, and stores, which run together band by band.

Each must agree with the interpreter, and give the same bits fused or not, on any processes and threads.
TESSEL_BANDS=0..200 gives other seeds.
"""

import os
import random
import re

import pytest
from compare import QUICK_COMPILER
from test_recovery import run_and_kill_a_worker

SEEDS = range(*map(int, os.environ.get("TESSEL_BANDS", "0..8").split("..")))
HEAD = """param n = 5, m = 5
region R = [{first}..{first} + n]; region C = [0..m]; region K = [0..{short}]; region Keys = [0..5]
reduction smoothed(x: f64) noncommutative {{
  state {{ level, decay: f64 }}
  identity {{ decay = 1 }}
  accumulate {{ level = 0.5 * level + x; decay *= 0.5 }}
  combine(right) {{ level = right.decay * level + right.level; decay *= right.decay }}
  finalize {{ return level }}
}}
fn checksum<S>(x: [S] f64) -> f64 = sum[c in S](x * (1 + flatten(c, S) % 7))
var g0, g1, g2: [R, C] f64 {border}
var x: [R, C] f64; var label: [R] int; var place: [R, C] int
var r0, r1: [R] f64; var c0, c1: [C] f64; var by_key: [Keys] f64
var b0, b1: [R, K, K] f64; var w: [R, K] f64; var basis: [K, K] f64
[i in R, j in C] {{ x = random(1, (i, j)); place = random_int(2, (i, j), m); g0 = x; g1 = 1 - x; g2 = x * x }}
[i in R] {{ label = random_int(3, i, 5); r0 = 1; r1 = 2 }}
[i in R, k in K, l in K] {{ b0 = random(4, (i, k, l)); b1 = 1 }}
[k in K, l in K] basis = random(5, (k, l))
var total = 0.0
"""


def program(seed):
    """Every value is positive, so that no sum cancels."""
    dice = random.Random(seed)
    pick = dice.choice
    border = pick(["", "", "border 0", "border 0.5", "border wrap"])
    latest = {"g": "x", "r": "r0", "c": "c0", "b": "b0"}

    def new(kind):
        latest[kind] = f"{kind}{dice.randrange(3 if kind == 'g' else 2)}"
        return latest[kind]

    def grid():
        name = pick([latest["g"]] * 3 + ["x", "g0", "g1"])
        shifts = ["i, j - 1", "i, j + 2", "i, j - m div 2", "i - 1, j"] if border and name != "x" else []
        return f"{name}[{pick(['i, j'] * 8 + ['i, m - 1 - j', 'i, 0', 'i, place[i, j]'] + shifts)}]"

    def term():
        other = pick([grid(), grid(), f"{latest['r']}[i]", f"{latest['r']}[i]", f"{latest['c']}[j]", "step"])
        return pick([f"{grid()} + {other}", f"{grid()} / (1 + {other})", f"exp(-{grid()} / (1 + {grid()}))", f"{grid()} + 1"])

    def mask():
        return pick(["", "", "", "", " where x[i, j] < 0.7", " where j % 3 != 1"])

    def fold():
        return pick(["sum", "sum", "max_abs", "norm", "smoothed"])

    def store(domain, kind, value):
        return f"[{domain}] {new(kind)} = {value}"

    def cube():
        return latest["b"]

    statements = [
        lambda: store(f"i in R, j in C{mask()}", "g", term()),
        lambda: store("i in R, j in C", "g", term()),
        lambda: store("i in R, j in C", "g", f"{pick(['', 'exclusive '])}scan {fold()}[{pick('jjji')}]({term()})"),
        lambda: store("i in R, j in C", "g", f"scan {pick(['max', 'mean'])}[j]({term()})"),
        lambda: store("i in R, j in C", "g", pick(["scan sum[j](i32(place))", "scan max[j](f32(x))", "f64(min[j](f32(x)))"]) + f" + {grid()}"),
        lambda: store("i in R, j in C", "g", f"({term()}) / (1 + {fold()}[j]({grid()}))"),
        lambda: store("i in R", "r", f"{fold()}[j in C{mask()}]({term()})"),
        lambda: store("i in R", "r", f"sqrt(moments[j in C]({term()}).mean + {latest['r']})"),
        lambda: store("i in R", "r", f"top_k(2)[j in C]({term()})[0].value + histogram(4, 0, 1)[j in C](x[i, j])[1]"),
        lambda: store("j in C", "c", f"{fold()}[i in R{mask()}]({term()})"),
        lambda: f"total += {fold()}[i in R, j in C{mask()}]({term()})",
        lambda: "[i in R] label = (label + count[j in C](x[i, j] < 0.5)) % 5\n"
        + store("i in R, j in C", "g", f"{term()} + {pick(['x', 'g2'])}[low(R) + label[i] % n, j]"),
        lambda: f"total += {fold()}[i in R]({latest['r']})",
        lambda: f"[Keys] by_key += sum[i in R, j in C per {pick(['label[i]', 'place[i, j] % 5'])}]({term()})",
        lambda: store("i in R, k in K, l in K", "b", f"sum[q in K](basis[{pick('kl')}, q] * {cube()}[i, {pick(['q, l', 'k, q'])}]) / (1 + {latest['r']}[i])"),
        lambda: f"[i in R, k in K] w = {fold()}[l in K]({cube()}[i, {pick(['k, l', 'l, k'])}])\n" + store("i in R", "r", "sum[k in K](w[i, k])"),
        lambda: f"[i in R, k in K] w = sum[j in C](({term()}) * (1 + k))\n" + store("i in R", "r", "max[k in K](w[i, k])"),
    ]
    body = [pick(statements)() for _ in range(dice.randint(5, 9))]
    shown = dict.fromkeys([*dice.sample(sorted(latest.values()), 3), "by_key"])
    return HEAD.format(first=pick([0, -3]), short=pick([2, 3, 6, 11]), border=border) + "\n".join([
        "iterate step in 0..2 {", *body, "}", "print total, " + ", ".join(f"checksum({name})" for name in shown), ""
    ])


@pytest.mark.parametrize("seed", SEEDS)
def test_bands_change_no_bit(tessel, seed):
    dice, path = random.Random(-seed), tessel.write(program(seed))
    env = {"TESSEL_LOW_THRESHOLDS": "1"} if seed % 4 else {}
    for n, m in [(dice.randint(9, 70), dice.choice([3, 20, 75])), dice.choice([(1, 1), (2, 700), (40, 2100), (700, 60), (0, 4)])]:
        tiles = dice.choice([1, 2, 3, 5])
        run = ["run", path, "--set", f"n={n}", "--set", f"m={m}"]
        fused = tessel(*run, "--tiles", tiles, "-n", min(2, tiles), "--threads", 1 + seed // 2 % 2, env=env).stdout
        assert fused == tessel(*run, "--tiles", tiles, "-n", 1, "--no-fusion", env=env | {"TESSEL_CXX": QUICK_COMPILER}).stdout
        numbers = [list(map(float, re.findall(r"\S+", text))) for text in (fused, tessel(*run, "--interpret").stdout)]
        assert numbers[0] == pytest.approx(numbers[1], rel=1e-9)


def test_what_bands_store_is_saved(tessel):
    tessel.environment["TESSEL_LOW_THRESHOLDS"] = "1"
    path = tessel.write("""param trips = 1
region R = [0..40]; region C = [0..9]
var g: [R, C] int; var r: [R] int
iterate step in 0..trips {
  [i in R, j in C] g = (3 * g + r[i] + i * j + step) % 1009
  [i in R] r = sum[j in C](g[i, j])
  [i in R, j in C] g += r[i]
}
print g, r
""")
    for trips in (3000, 30000, 300000):
        command = ["run", path, "--tiles", 3, f"--set=trips={trips}"]
        if (printed := run_and_kill_a_worker(tessel, command, f"killed{trips}", random.Random(1))) is not None:
            assert printed == tessel(*command, "-n", 1, "--no-fusion").stdout
            return
    pytest.fail("the job always ended before it could be interrupted")
