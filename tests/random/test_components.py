"""Random loops over arrays with a short dimension, which the compiler may store as an array for each component.
They are compared with the interpreter. The float sums must have the same bits with fusion and without."""

import os
import random
from pathlib import Path

import numpy as np
import pytest

SEEDS = range(int(os.environ.get("TESSEL_COMPONENTS", "16")))
HEAD = """
reduction digits(v: int) noncommutative {
  state { value, scale: int }
  identity { scale = 1 }
  accumulate { let shifted = 3 * value; value = shifted + v; scale *= 3 }
  combine(right) { value = value * right.scale + right.value; scale *= right.scale }
  finalize { return value }
}
fn stir<R>(inout x: [R] int, by_what: int) { [c in R] x = (x + flatten(c, R) * by_what) % 1009 }
"""


class Program:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.low, self.count = self.pick(0, 0, -1, 2), self.pick(2, 3, 3, 5)
        self.place = self.pick(0, 1, 2, 2)

    def pick(self, *choices):
        return self.random.choice(choices)

    def listed(self, short, first="i", second="j"):
        parts = [first, second]
        parts.insert(self.place, str(short))
        return ", ".join(parts)

    def domain(self, q):
        return self.listed(f"{q} in Q", "i in X", "j in Y")

    def element(self, q):
        fixed = self.low + self.random.randrange(self.count)
        short = self.pick(q, q, q, fixed, f"({q} + 1) % {self.count} + {self.low}") if q else fixed
        shift = self.pick("0", "0", "1", "-2", f"offsets[{q or fixed} - {self.low}]")
        return f"{self.pick(*'abc')}[{self.listed(short, f'i + {shift}', self.pick('j', 'j', f'j - {shift}'))}]"

    def value(self, q):
        terms = [self.element(q), self.element(q), f"{q or 'k'} * {self.element(q)}", "plain[i, j]"]
        if q:
            terms += [f"(if {q} > {self.low} then a[{self.listed(f'{q} - 1')}] else j)", f"small[{q}]"]
        if q != "e":
            terms += [self.fold("e in Q")]
        return " + ".join([self.element(q), *self.random.sample(terms, self.pick(0, 1, 2))])

    def fold(self, domain):
        name = self.pick("sum", "sum", "sum", "max", "digits", "min_at")
        mask = self.pick("", "", "", " where e != 1", " where plain[i, j] % 3 > 0")
        return f"{name}[{domain}{mask}]({self.value('e')}){'.index' * (name == 'min_at')}"

    def statement(self):
        mask = self.pick("", "", "", "", " where (i + q) % 3 > 0", " where q != 0", f" where {self.element('q')} % 2 == 0")
        store = f"[{self.domain('q')}{mask}] {self.pick(*'abc')} = ({self.value('q')}) & 65535"
        return self.pick(
            store,
            store,
            store,
            f"[i in X, j in Y] plain = ({self.value('')}) & 65535",
            f"[i in X, j in Y] b[{self.listed(self.low)}] = ({self.value('')}) & 65535",
            f"[q in Q] small = sum[i in X, j in Y]({self.element('q')}) & 255",
            f"total += {self.fold(self.domain('e'))}",
            f"rough += sum[{self.domain('e')}](1 / (1 + {self.element('e')}))",
            f"c[{self.listed(self.low + 1, '2', 'k')}] += a[{self.listed(self.low, 'k', '1')}]",
        )

    def text(self):
        lines = [HEAD, "param nx = 1, ny = 1", "region X = [0..nx]", "region Y = [0..ny]"]
        lines += [f"region Q = [{self.low}..{self.low + self.count}]"]
        lines += [f"let offsets = {[self.random.randint(-2, 2) for _ in range(self.count)]}"]
        for number, name in enumerate("abc"):
            lines += [f"var {name}: [{self.listed('Q', 'X', 'Y')}] int border {self.pick('wrap', 'wrap', 'clamp', 'reflect', 4)}"]
            lines += [f"stir({name}, {2 * number + 3})"]
        lines += ["var plain: [X, Y] int = 1", "var small: [Q] int = 2", "var (total, rough) = (0, 0.0)"]
        for _ in range(2):
            lines += ["iterate k in 0..2 {", *(self.statement() for _ in range(self.pick(1, 2, 3))), "}", "stir(a, 5)"]
        return "\n".join([*lines, "print total, rough", "output a, b, c, plain, small", ""])


def is_split(tessel, program):
    return "..]:" in (told := tessel("explain", program).stdout) or "[.., .., " in told


@pytest.mark.parametrize("seed", SEEDS)
def test_a_loop_over_components(tessel, monkeypatch, seed):
    if seed % 4:
        monkeypatch.setenv("TESSEL_CXX", str(Path(__file__).with_name("quick-g++")))
    drawn = Program(seed)
    program = tessel.write(drawn.text())
    nx, ny = drawn.pick((5, 3), (12, 70), (40, 9))
    tiles = drawn.pick(1, 2, 3, 7)

    def outcome(*options):
        printed = tessel("run", program, "--set", f"nx={nx}", "--set", f"ny={ny}", "--output", "out", *options).stdout
        total, rough = printed.split()
        return (total, {path.name: np.load(path).tolist() for path in (tessel.directory / "out").glob("*.npy")}), float(rough)

    meant, got = outcome("--interpret"), outcome("--tiles", tiles, "-n", min(tiles, 3))
    assert got[0] == meant[0] and len(got[0][1]) == 5 and got[1] == pytest.approx(meant[1], rel=1e-12)
    assert outcome("--tiles", tiles, "-n", 1, "--no-fusion") == got


def test_many_of_those_loops_are_split(tessel):
    assert sum(is_split(tessel, tessel.write(Program(seed).text())) for seed in SEEDS) >= len(SEEDS) / 3


def test_an_offset_from_a_table_is_a_shift_and_a_short_fold_is_no_pass(tessel):
    program = tessel.write("""param n = 1000
let c = [0, 1, -1]
var f, g: [0..3, 0..n] f64 border wrap = 1
iterate t in 0..9 {
  [q in 0..3, i in 0..n] g = f / max[e in 0..3](f[e, i]) + sum[e in 0..3](c[e] * f[e, i])
  [q in 0..3, i in 0..n] f = g[q, i - c[q]]
}
print sum(f)""")
    told = tessel("explain", program).stdout
    assert "0 rounds and 1 pass " in told and "look up" not in told
