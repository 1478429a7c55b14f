"""Random reductions along the same lines, which share one inner loop.

Each must agree with the interpreter, and give the same bits fused or not. TESSEL_JOINT_LINES=0..200 gives other seeds.
"""

import os
import random
import re

import pytest
from compare import QUICK_COMPILER

SEEDS = range(*map(int, os.environ.get("TESSEL_JOINT_LINES", "0..6").split("..")))
HEAD = """param n = 5, m = 5
region R = [0..n]; region C = [0..m]
reduction smoothed(x: f64) noncommutative {
  state { level, decay: f64 }
  identity { decay = 1 }
  accumulate { level = 0.5 * level + x; decay *= 0.5 }
  combine(right) { level = right.decay * level + right.level; decay *= right.decay }
  finalize { return level }
}
reduction powers(scale: f64)(x: f64) commutative {
  state { totals: f64[7] }
  accumulate { for k in 0..7 { totals[k] += scale * x + k } }
  combine(right) { totals += right.totals }
  finalize { return totals[0] + totals[6] }
}
fn pull(a: f64, b: f64) -> f64 = 1 / sqrt(1 + (a - b)^2)
fn checksum<S>(x: [S] f64) -> f64 = sum[c in S](x * (1 + flatten(c, S) % 7))
var x, y: [R, C] f64; var flag: [R, C] bool; var u: [R] f64; var v: [C] f64
[i in R, j in C] { x = random(1, (i, j)); y = random(2, (i, j)); flag = y < 0.6 }
[i in R] u = random(3, i)
[j in C] v = random(4, j)
"""
FOLDS = [
    "sum[{0}]({1})",
    "sum[{0}]({1})",
    "max_abs[{0}]({1})",
    "(mean[{0}](1 + {1}) + 0)",
    "f64(count[{0}]({1} > 0.5))",
    "f64(sum[{0}](f32({1})))",
    "dot(sum[{0}](({1}) * [1, 2, 3]), [3, 2, 1])",
    "variance[{0}]({1})",
    "moments[{0}]({1}).mean",
    "f64(max_at[{0}]({1}).index)",
    "powers(0.3)[{0}]({1})",
    "smoothed[{0}]({1})",
]


def program(seed):
    dice = random.Random(seed)
    lines = []
    for group, (kept, region, along) in enumerate([("i", "R", "j in C"), ("j", "C", "i in R"), ("i", "R", "j in C")]):
        mask = dice.choice(["", "", "", " where flag[i, j]", " where j <= 3 * i"])
        common = dice.choice(["x[i, j]", "x[i, j] * y[i, j]", "pull(u[i], v[j])", "x[i, j] * pull(u[i], v[j])"])
        folds = ["sum[{0}]({1})"] + dice.choices(FOLDS, k=dice.randint(1, 4))
        dice.shuffle(folds)
        for k, fold in enumerate(["max_abs[{0}]({1})", *folds]):
            term = common + dice.choice(["", "", f" + {k}", " * v[j]", " + f64(flag[i, j])"])
            lines.append(f"var a{group}{k}: [{region}] f64\n[{kept} in {region}] a{group}{k} = {fold.format(along + mask, term)}")
    names = re.findall(r"var (a\d+)", "\n".join(lines))
    sums = ", ".join(f"checksum(if is_nan({name}) then 0 else {name})" for name in names)
    return HEAD + "\n".join(lines) + f"\nprint {sums}\n"


@pytest.mark.parametrize("seed", SEEDS)
def test_a_shared_loop_changes_no_bit(tessel, seed):
    dice, path = random.Random(-seed), tessel.write(program(seed))
    assert re.search(r"along dimensions\n.* along dimensions", tessel("explain", path).stdout)
    env = {"TESSEL_LOW_THRESHOLDS": "1"} if seed % 2 else {}
    for n, m in (dice.randint(9, 50), dice.randint(5, 47)), (dice.randint(1, 30), 32 * dice.randint(2, 9) + 27), (5, 14), (300, 61):
        tiles = dice.choice([1, 2, 3, 5])
        run = ["run", path, "--set", f"n={n}", "--set", f"m={m}"]
        fused = tessel(*run, "--tiles", tiles, "-n", min(2, tiles), env=env).stdout
        assert fused == tessel(*run, "--tiles", tiles, "-n", 1, "--no-fusion", env=env | {"TESSEL_CXX": QUICK_COMPILER}).stdout
        numbers = [list(map(float, text.split())) for text in (fused, tessel(*run, "--interpret").stdout)]
        assert numbers[0] == pytest.approx(numbers[1], rel=1e-6)
