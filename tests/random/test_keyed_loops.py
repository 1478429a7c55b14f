"""Random reductions by key, most of whose steps run in the loop that computes their keys.

Each must agree with the interpreter, and give the same bits fused or not. TESSEL_KEYED_LOOPS=0..200 gives other seeds.
"""

import os
import random

import pytest
from compare import QUICK_COMPILER

SEEDS = range(*map(int, os.environ.get("TESSEL_KEYED_LOOPS", "0..6").split("..")))
HEAD = """param n = 5, m = 5, keys = 5, pattern = 0
region R = [0..n]; region C = [2..2 + m]; region K = [0..keys]
reduction smoothed(x: f64) noncommutative {
  state { level, decay: f64 }
  identity { decay = 1 }
  accumulate { level = 0.5 * level + x; decay *= 0.5 }
  combine(right) { level = right.decay * level + right.level; decay *= right.decay }
  finalize { return level }
}
fn checksum<S>(x: [S] f64) -> f64 = sum[c in S](if is_nan(x) then 0 else x * (1 + flatten(c, S) % 7))
// Scattered, sorted, skewed, or in runs of any length.
fn key_of(i: int, count: int) -> int =
  [random_int(1, i, keys), i * keys div count, int(keys * random(1, i)^9), random_int(1, (i div 300, i div 130), keys)][pattern]
var key: [R] int; var x, kept: [R] f64; var table: [K] f64
var place: [R, C] int; var y: [R, C] f64
[i in R] { key = key_of(i, n); x = random(2, i) }
[i in R, j in C] { place = key_of(i * m + j - 2, n * m); y = random(3, (i, j)) }
[k in K] table = random(4, k) * max(x) * max(y)
[R] x *= max(table)
"""
FOLDS = [
    "sum[{0}]({1})",
    "sum[{0}]({1})",
    "f64(count[{0}]({1} > 0.5))",
    "max_abs[{0}]({1})",
    "sum[{0}](({1}, 2.0)).0",
    "moments[{0}]({1}).variance",
    "max(top_k(3)[{0}]({1})[2].value, 0)",
    "smoothed[{0}]({1})",
]


def program(seed):
    dice = random.Random(seed)
    lines, names = [], ["kept"]
    for form in range(3):
        shared = dice.choice(["x", "x * table[key]", "x + table[i % keys]"]) if form == 0 else dice.choice(["y", "y * x[i]"])
        if form == 0 and dice.random() < 0.5:
            lines.append(f"[i in R] kept = {shared}")
            shared = "kept"
        for k in range(dice.choice([1, 1, 2])):
            name, fold = f"a{form}{k}", FOLDS[0] if k == 0 and seed % 2 else dice.choice(FOLDS)
            target, domain = [("K", "i in R per key"), ("K", "i in R, j in C per place"), ("K, C", "i in R, j in C per (key[i], j)")][form]
            if dice.random() < 0.2:
                domain = domain.replace(" per", f" where {shared} < 0.6 per")
            lines.append(f"var {name}: [{target}] f64 dense\n[{target}] {name} = {fold.format(domain, shared)}")
            names.append(name)
        lines.append(f"[R, C] y += 1e-9 * checksum({names[-1]})")  # So each form has a pass of its own.
    return HEAD + "\n".join(lines) + "\nprint " + ", ".join(f"checksum({name})" for name in names) + "\n"


@pytest.mark.parametrize("seed", SEEDS)
def test_a_step_in_the_loop_changes_no_bit(tessel, seed):
    dice, path = random.Random(-seed), tessel.write(program(seed))
    for pattern in range(4):
        n, m = dice.choice([(5000, 3), (700, 9), (60, 128), (40, 201)])
        settings = {"n": n, "m": m, "keys": dice.choice([3, 30, 700]), "pattern": pattern}
        tiles = dice.choice([1, 2, 3])
        run = ["run", path, *(f"--set={name}={value}" for name, value in settings.items())]
        fused = tessel(*run, "--tiles", tiles, "-n", min(2, tiles)).stdout
        assert fused == tessel(*run, "--tiles", tiles, "-n", 1, "--no-fusion", env={"TESSEL_CXX": QUICK_COMPILER}).stdout
        numbers = [list(map(float, text.split())) for text in (fused, tessel(*run, "--interpret").stdout)]
        assert numbers[0] == pytest.approx(numbers[1], rel=1e-9)


RUNS = """region R = [0..9000]; region K = [0..KEYS]
var key: [R] int; var x: [R] f64; var plain, slow: [K] f64
[i in R] { key = if i % 3000 < 1000 then random_int(1, i, 50) else i div 170; x = random(2, i) }
let top = max(x)
[K] plain = sum[R per key](x * top)
let one = sum(plain) / sum(plain)
[K] slow = sum[R per key](if exp(x) > 0 then x * top * one else 0)
print count(plain != slow)"""


@pytest.mark.parametrize("keys", [60, 5000], ids=["crowded", "roomy"])
def test_runs_are_grouped_as_they_are_in_columns(tessel, keys):
    path = tessel.write(RUNS.replace("KEYS", str(keys)))
    assert tessel("explain", path, "--dump-ir").stdout.count("or, one by one") == 1
    assert tessel("run", path, "-n", 1).stdout == "0\n"


@pytest.mark.parametrize("statement, index", [
    ("[K] sums = sum[i in R per label[i]](table[i % 9])", "3001"),
    ("[K] sums = sum[i in R per i % 9](table[label[i]])", "3001"),
    ("[i in R, j in 0..4] rows[label[i], j] += 1", "(3001, 0)"),
    ("[i in R, j in 0..4] rows[i % 9, j] += table[label[i] div 9 * j * 4]", "(3001, 3)"),
])
def test_the_first_failure_is_reported(tessel, statement, index):
    head = "region R = [0..9000]; region K = [0..9]\nvar label: [R] int; var sums, table: [K] f64 = 1; var rows: [K, 0..4] f64 = 1\n"
    path = tessel.write(head + f"[i in R] label = if i > 3000 and i % 2 == 1 then 9 else i % 9\n{statement}\nprint sum(sums), sum(rows)")
    assert index in tessel("run", path, "-n", 1, status=1).stderr
