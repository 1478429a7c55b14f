"""Random functions, blocks and steps with branches, loops, tuples, look-ups and long calls: all that the compiler
makes straight code of. Rows are long enough for vectors, and every bit must be the interpreter's."""

import os
import random
from pathlib import Path

import numpy as np
import pytest

PROGRAMS = int(os.environ.get("TESSEL_STRAIGHT_PROGRAMS", 8))
AVX2 = Path(__file__).resolve().parents[1] / "oracle/avx2-g++"
PRELUDE = """param n = 5, m = 83, trips = 3, on = true
region Rows = [0..n]
region Columns = [0..m]
region Grid = [Rows, Columns]
var a, b: [Grid] f64
var key: [Grid] int
var flag: [Grid] bool
var table: [0..40] f64
var long: f64[20]
let short = [0.5, -1.5, 2.0]
for k in 0..20 { long[k] = k / 8 }
[k in 0..40] table = k / 4 - 5
[(i, j) in Grid] {
  a = if j % 31 == 7 then [nan, inf, -0.0, 1e300, -inf][i] else 4 * random(1, (i, j)) - 2
  b = if i == 2 then -1 else 4 * random(2, (i, j)) - 2
  key = random_int(3, (i, j), 60) - 10
  flag = random(4, (i, j)) < 0.1 * i
}
"""


class Author:
    def __init__(self, seed):
        self.dice, self.names, self.functions = random.Random(seed), 0, []
        self.may_fail = seed % 8 == 7

    def fresh(self):
        self.names += 1
        return f"v{self.names}"

    def fill(self, patterns, reals, ints, depth):
        """X is a float, C a condition and K an int; # is one int, however often it stands."""
        makers = {"X": self.real, "C": self.condition, "K": self.whole}
        text = self.dice.choice(patterns).replace("#", self.dice.choice(ints))
        return "".join(makers[c](reals, ints, depth - 1) if c in makers else c for c in text)

    def whole(self, reals, ints, depth):
        if depth <= 0:
            return self.dice.choice(ints)
        patterns = ["(K + 1)", "(K % 3)", "(if # != 0 then 7 div # else 0)", "int(X)", "(if C then K else 2)"]
        return self.fill(patterns + ["(9 div (K - 47))"] * self.may_fail, reals, ints, depth)

    def condition(self, reals, ints, depth):
        patterns = ["X > 0", "X < X", "X > 1.9", "K % 2 == 0", "on", "not on"]
        return self.fill(patterns + ["(C and C)", "(C or C)"] * (depth > 0), reals, ints, depth)

    def real(self, reals, ints, depth):
        if depth <= 0:
            return self.dice.choice(reals)
        patterns = ["(X + X)", "(X * 0.75)", "(X / X)", "(X - K)", "max(X, X)", *["(if C then X else X)"] * 3]
        patterns += ["sin(X)", "exp(X)", "log(X)", "atan2(X, X)", "f64(tanh(f32(X)))", "(X^0.5)", "(X^2.0)"]
        patterns += ["(if # >= 0 and # < 40 then table[#] else X)", "(if # >= 0 and # < 20 then long[#] else 1)"]
        patterns += ["short[K % 3]", "sort([X, X, 0.0])[1]", "(if C then (X, 1.0) else (2.0, X)).1"]
        patterns += ["real(if C then complex(X, 1) * 2i else 3)", *(f"{name}(X, K)" for name in self.functions)]
        return self.fill([p for p in patterns if self.reads_arrays or not ("table" in p or "(X, K)" in p)], reals, ints, depth)

    def statements(self, changed, reals, ints, depth, exits):
        lines = []
        for _ in range(self.dice.randint(1, 3)):
            kind = self.dice.choice(["let", "assign", "assign", *["if", "if", "for", "exit"] * (depth > 0)])
            if kind == "let":
                lines.append(f"let {(name := self.fresh())} = {self.real(reals, ints, 1)}")
                reals = [*reals, name]
            elif kind == "if":
                arms = [self.statements(changed, reals, ints, depth - 1, exits) for _ in range(self.dice.randint(1, 2))]
                lines.append(f"if {self.condition(reals, ints, 1)} {{ {' } else { '.join(arms)} }}")
            elif kind == "for":
                counter, trips = self.fresh(), self.dice.choice(["0..2", "reverse -1..2", "1..1", "0..trips"])
                body = self.statements(changed, reals, [*ints, counter], depth - 1, exits and [*exits, "break", "continue"])
                lines.append(f"for {counter} in {trips} {{ {body} }}")
            elif kind == "exit" and exits:
                lines.append(f"if {self.condition(reals, ints, 1)} {{ {self.fill(exits, reals, ints, 2)} }}")
            else:
                lines.append(f"{self.fill(changed, reals, ints, 1)} = {self.real(reals, ints, 2)}")
        return "; ".join(lines)

    def function(self):
        parts = ["y", "pair.0", "pair.1", "few[1]"]
        body = self.statements([*parts, "few[K % 3]"], ["x", *parts], ["k"], 2, ["return X"])
        self.functions.append(name := self.fresh())
        start = "var y = x; var pair = (x, 1.0); var few: f64[3]"
        return f"fn {name}(x: f64, k: int) -> f64 {{ {start}; {body}; return y + pair.0 * pair.1 + few[1] - few[2] }}"

    def reduction(self, name):
        """It counts, so no grouping shows. Its state is a few scalars, or else a histogram."""
        draw = lambda text: self.fill([text], ["x", "u"], ["k"], 2)
        other = self.dice.choice(["seen[1] += 1", "let bin = K % 12; seen[bin] += 1"])
        step = self.dice.choice([f"if C {{ {other} }}", f"if C {{ seen[0] += 1; return }}; if C {{ {other} }} else {{ seen[2] += K % 5 }}"])
        size = 12 if "bin" in other else 3
        return (
            f"reduction {name}(x: f64, k: int) commutative {{ state {{ seen: int[{size}] }}\n"
            f"  accumulate {{ let u = {self.real(['x'], ['k'], 1)}; {draw(step)} }}\n"
            f"  combine(right) {{ seen += right.seen }}; finalize {{ return sum[q in 0..{size}](seen[q] * (q * q + 1)) }} }}"
        )

    def program(self):
        self.reads_arrays = False
        lines = [PRELUDE, self.reduction("tally")]
        self.reads_arrays = True
        lines += [self.function(), self.function(), "var r0, r1, r2, r3: [Grid] f64", "var z: [Grid] c128"]
        lines += ["var down: [Columns] int", "var along: [Rows] f64", "var keyed: [0..7] int", "iterate step in 0..2 {"]
        reals, ints = ["a", "b", "b[i, min(j + 1, m - 1)]", "b[max(i - 1, 0), j]", "a", "b"], ["key", "i", "j"]
        mask = lambda: self.dice.choice(["", "", " where flag", " where b > 0", " where j > 9 * i and j < 70"])
        lines += [f"[(i, j) in Grid{mask()}] r{k} += {name}(a, key)" for k, name in enumerate(self.functions)]
        lines += [f"[(i, j) in Grid{mask()}] z = complex({self.real(reals, ints, 2)}, step)"]
        lines += [f"[i in Rows] along = count[j in Columns{mask()}]({self.functions[0]}(a[i, j], j) > 0.5)".replace("flag", "flag[i, j]").replace(" b ", " b[i, j] ")]
        self.functions = []
        block = self.statements(["r2", "r3", "y"], [*reals, "r2", "y"], ints, 2, [])
        lines += [f"[(i, j) in Grid{mask()}] {{ var y = b; {block}; while abs(y) > 1 and abs(y) < 99 {{ y /= 2 }}; r3 += y }}"]
        lines += ["[j in Columns] down = tally[i in Rows](a[i, j], key[i, j])"]
        lines += [f"[0..7] keyed = tally[(i, j) in Grid{mask()} per {self.dice.choice(ints)} % 7](a, key)"]
        lines += [f"print tally[(i, j) in Grid{mask()}](a, key)", "}", "output r0, r1, r2, r3, z, down, along, keyed", ""]
        return "\n".join(lines)


def bits(path):
    values = np.load(path)
    values = values.view(float) if values.dtype.kind == "c" else values
    return np.where(values != values, 0.123, values).tobytes()


@pytest.mark.parametrize("seed", range(PROGRAMS))
def test_straight_code_means_what_the_interpreter_does(tessel, tmp_path, seed):
    env = {"TESSEL_LOW_THRESHOLDS": "1"} if seed % 2 else {}
    if seed % 3 == 2:
        env |= {"TESSEL_CXX": str(AVX2), "TESSEL_CACHE": str(tmp_path / "cache")}
    author = Author(seed)
    program = tessel.write(author.program())
    meant = tessel("run", program, "--interpret", "--output", tmp_path / "meant", status=None)
    assert meant.returncode == 0 or (author.may_fail and "division by zero" in meant.stderr), meant.stderr
    got = tessel("run", program, "-n", 1 + seed // 2 % 2, "--output", tmp_path / "got", status=meant.returncode, env=env)
    assert got.stdout == meant.stdout
    assert ("division by zero" in got.stderr) == ("division by zero" in meant.stderr)
    files = list((tmp_path / "meant").glob("*.npy"))
    assert len(files) == 8 or meant.returncode
    assert [path.name for path in files if bits(path) != bits(tmp_path / "got" / path.name)] == []
