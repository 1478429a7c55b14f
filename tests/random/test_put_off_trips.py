"""Random loops in which each cell keeps to itself, so that several trips run on a block at once.

Each must give the bits of the unfused program, which puts nothing off. TESSEL_PUT_OFF=0..200 gives other seeds.
"""

import os
import random

import numpy as np
import pytest
from compare import QUICK_COMPILER
from test_recovery import run_and_kill_a_worker

from support import files_in

SEEDS = range(*map(int, os.environ.get("TESSEL_PUT_OFF", "0..8").split("..")))
SHAPES = [(9001,), (70, 130), (5, 9, 200), (3, 4, 5, 70)]
MARK = "several trips at once"


def program(seed):
    dice, shape = random.Random(seed), SHAPES[seed % len(SHAPES)]
    last = "c" if len(shape) == 1 else f"c.{len(shape) - 1}"
    stores = dice.sample([
        "[c in Swept] seen += random(1, (k, flatten(c, Grid))) + alpha * fixed",
        "[c in Swept] bins += random(2, (k, flatten(c, Grid)))",
        "[Swept] x += alpha * fixed",
        "[Swept] { v = 0.6 * v - alpha * x; x += v }",
        "[Swept where fixed > 0.3] v = 0.9 * v + k",
        f"[c in Swept] x = 0.5 * x + exp(-alpha * {last}) * sin(f64({last} + k))",
        "[c in Swept] w = (w * 31 + k + int(100 * x)) % 1009",
    ], dice.choice([1, 1, 2, 4]))
    seldom = [f"k % {dice.choice([3, 7, 20])} == {dice.choice([0, 1, 2])}" for _ in range(4)]
    bystanders = [
        f"if {seldom[0]} {{ total += sum[Grid](x + v + w + result(seen).variance) }}",
        f"if {seldom[1]} {{ [Grid] {dice.choice(['x', 'v', 'fixed'])} *= 0.9 }}",
        f"if {seldom[2]} {{ x[{', '.join('2' for _ in shape)}] += 1 }}",
        f"if {seldom[3]} {{ let other = fixed; fixed = spare; spare = other }}",
        f"if k == {dice.randint(3, 30)} {{ {dice.choice(['break', 'continue'])} }}",
        "[Grid] apart = 0.5 * apart + alpha",
        "print k, alpha",
    ]
    low = dice.choice(["0", "0", "1", "k div 15"])
    return "\n".join([
        f"region Grid = [{', '.join(f'0..{n}' for n in shape)}]",
        "var x, v, fixed, spare, apart: dense [Grid] f64; var w: dense [Grid] int",
        "var seen: [Grid] moments; var bins: [Grid] histogram(12, 0, 1)",
        "[c in Grid] { x = random(3, c); fixed = random(4, c); spare = random(5, c); seen += x }",
        "var (alpha, total) = (0.1, 0.0)",
        f"{dice.choice(['iterate', 'iterate', 'for'])} k in 0..{dice.randint(1, 45)} {{",
        f"region Swept = [{', '.join(f'{low}..{n}' for n in shape)}]",
        *stores,
        "alpha = 0.1 + 0.05 * sin(k + total)",
        *dice.sample(bystanders, dice.choice([0, 1, 2, 3])),
        "}",
        "var spread: [Grid] f64 = result(seen).variance; var counted: [Grid] int = result(bins)[3]",
        "output x, v, w, apart, spread, counted, total",
        "",
    ])


def outcome(tessel, path, *options, **environment):
    folder = tessel.directory / "results"
    printed = tessel("run", path, "--output", folder, *options, env=environment).stdout
    return printed, {file.stem: np.load(file).tobytes() for file in folder.glob("*.npy")}


@pytest.mark.parametrize("seed", SEEDS)
def test_putting_trips_off_changes_no_bit(tessel, seed):
    tessel.environment["TESSEL_LOW_THRESHOLDS"] = "1"
    dice, path = random.Random(-seed), tessel.write(program(seed))
    tiles = dice.choice([1, 2, 3, 6])
    meant = outcome(tessel, path, "--tiles", tiles, "-n", 1, "--no-fusion", TESSEL_CXX=QUICK_COMPILER)
    assert outcome(tessel, path, "--tiles", tiles, "-n", min(tiles, 3)) == meant
    assert outcome(tessel, path, "--tiles", tiles, "-n", 1, "--threads", 3) == meant


def test_most_of_those_loops_put_trips_off(tessel):
    tessel.environment["TESSEL_LOW_THRESHOLDS"] = "1"
    assert sum(MARK in tessel("explain", tessel.write(program(seed))).stdout for seed in SEEDS) > len(SEEDS) / 2


def test_running_moments_of_a_large_array_are_numpys(tessel):
    path = tessel.write("""
        region Cells = [0..60000]
        var seen: [Cells] moments
        iterate k in 0..37 { [c in Cells] seen += (c * k * k) & 1023 }
        var centre: [Cells] f64 = result(seen).mean
        var spread: [Cells] f64 = result(seen).variance
        output centre, spread""")
    assert MARK in tessel("explain", path).stdout
    tessel("run", path, "-n", 2, "--output", "results")
    taken = np.outer(np.arange(60000), np.arange(37) ** 2) & 1023
    assert np.allclose(np.load(tessel.directory / "results/centre.npy"), taken.mean(axis=1), rtol=1e-12)
    assert np.allclose(np.load(tessel.directory / "results/spread.npy"), taken.var(axis=1), rtol=1e-12)


def test_each_trip_remembers_its_own_rows(tessel):
    path = tessel.write("""
        region Grid = [0..300, 0..300]
        var x: dense [Grid] f64 = 1
        iterate k in 0..20 { [(i, j) in Grid] x = 0.5 * x * x + cos(0.01 * j * k) / (2 + i) }
        output x""")
    assert MARK in tessel("explain", path).stdout
    assert "->recall<" in tessel("explain", path, "--kernels").stdout
    assert outcome(tessel, path, "-n", 1) == outcome(tessel, path, "-n", 1, "--no-fusion")


@pytest.mark.parametrize("statement", ["[c in Cells] x += 1000 div (c + 30 - k)", "x += 1; print sum(x)", "x += x@1"])
def test_a_trip_that_can_fail_or_is_needed_is_not_put_off(tessel, statement):
    path = tessel.write(f"region Cells = [0..200000]\nvar x: dense [Cells] int border 0\niterate k in 0..40 {{ {statement} }}\nprint sum(x)")
    assert MARK not in tessel("explain", path).stdout


def test_a_save_holds_the_trips_that_were_put_off(tessel):
    path = tessel.write("""
        param trips: int
        region Cells = [0..400000]
        var p, r: dense [Cells] int
        iterate k in 0..trips {
          [c in Cells] p = (3 * p + r + c) & 65535
          r = (r + k * p) & 65535
        }
        output p, r""")
    assert MARK in tessel("explain", path).stdout
    for trips in (5000, 50000, 500000):
        command = ["run", path, f"--set=trips={trips}"]
        if run_and_kill_a_worker(tessel, command, f"killed{trips}", random.Random(1)) is not None:
            tessel(*command, "-n", 2, "--no-fusion", "--output", "calm")
            assert files_in(tessel.directory / f"killed{trips}") == files_in(tessel.directory / "calm")
            return
    pytest.fail("the job always ended before it could be interrupted")
