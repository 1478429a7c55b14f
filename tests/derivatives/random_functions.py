#!/usr/bin/python3
"""Random functions, and a referee for what is derived from them.

The referee sees only numbers in files. It holds an adjoint to the dot-product test, and a gradient to central
differences of the plain function, in a direction for each field of the argument.

    random_functions.py linear|smooth FIRST END [--keep DIR] [OPTION...]     the options go to `tessel run`
"""

import os
import random
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

import numpy as np

STEPS = [1e-4, 1e-5, 1e-6, 1e-7]
BORDERS = ["0", "clamp", "wrap", "reflect"]
DECLARATIONS = """\
region Rows = [-2..3]
region Columns = [0..6]
region Grid = [Rows, Columns]
region Picks = [0..9]
region Even = Columns by 2
record Unknown {{ a: [Grid] f64 border {0}, u: [Columns] f64 border {1}, s: f64 }}
input a0, da: [Grid] f64
input u0, du: [Columns] f64
input s0, ds: [0..1] f64
input ya: [Grid] f64
input yu: [Columns] f64
input yp: [Picks] f64
var k: [Grid] f64 border 0
var w: [Columns] f64 border wrap
var key, row: [Picks] int
var M: sparse [Picks, Columns] f64
var scratch: [Columns] f64 border 0
var gain = 1.0
[c in Grid] k = random(1, c) - 0.4
[j in Columns] w = random(2, j) + 0.5
[p in Picks] {{ key = random_int(3, p, 5); row = random_int(4, p, 5) - 2 }}
[p in Picks, j in Columns where random(5, (p, j)) < 0.4] M = random(6, (p, j)) - 0.5

fn blend(x, y: f64, t: f64 = 0.3) = (1 - t) * x + t * y
fn gained(x: f64) = gain * x
fn steps(x: f64, n: int) -> f64 {{
  var (y, left) = (x, n)
  while left > 0 {{ left -= 1; if left == 1 {{ continue }}; y = 0.5 * y - x }}
  return y
}}
fn along(v: [Columns] f64, n: int) -> f64 {{
  var total = 0.0
  for j in reverse 0..n {{ if j == 2 {{ break }}; total = 0.9 * total + v[j % 6] }}
  return total
}}
fn smooth<R>(v: [R] f64 border clamp) -> [R] f64 = (v@-1 + 2 * v + v@1) / 4
fn either(v: [Columns] f64, n: int) -> [Columns] f64 {{
  if n % 2 == 0 {{ return w * v }}
  return smooth(v)
}}
fn axpy<R>(inout y: [R] f64, factor: f64, v: [R] f64) {{ y += factor * v }}
fn turn(inout x: f64, inout y: f64) {{ (x, y) = (0.6 * x - 0.8 * y, 0.8 * x + 0.6 * y) }}
fn bend(x, y: f64) -> f64 {{
  if x < -0.2 {{ return x * y }}
  var z = x
  for n in 0..40 {{ z = 0.9 * z + 0.1 * sin(y * z); if n > 20 + int(y > 0) {{ return z }} }}
  return 0
}}
fn trace(v: [Columns] f64, start: f64) -> f64 {{
  var (at, time) = (start, 0.0)
  while at < 4 {{
    let j = clamp(int(floor(at)), 0, 4)
    let slowness = lerp(v[j], v[j + 1], at - j)
    time += tanh(slowness)
    at += 1.1 + 0.2 * sin(slowness)
  }}
  return time
}}

reduction filtered(decay: f64)(x: f64) noncommutative {{
  state {{ scale, value: f64 }}
  identity {{ scale = 1 }}
  accumulate {{ scale *= decay; value = decay * value + x }}
  combine(right) {{ value = value * right.scale + right.value; scale *= right.scale }}
  finalize {{ return value }}
}}
reduction weighted(x: f64, weight: f64) commutative {{
  state {{ total, weights: f64 }}
  accumulate {{ total += weight * x; weights += weight }}
  combine(right) {{ total += right.total; weights += right.weights }}
  finalize {{ return total / (1 + weights) }}
}}
reduction soft_max(x: f64) commutative {{
  state {{ most, total: f64 }}
  identity {{ most = -100 }}
  accumulate {{ let top = max(most, x); total = total * exp(most - top) + exp(x - top); most = top }}
  combine(right) {{ let top = max(most, right.most); total = total * exp(most - top) + right.total * exp(right.most - top); most = top }}
  finalize {{ return if total > 0 then most + log(total) else 0 }}
}}
"""
SMOOTH_OF_ONE = [
    "sin({})", "cos({})", "tanh({})", "atan({})", "erf({})", "erfc({})", "asinh({})", "exp(-({})^2)", "sqrt(1 + ({})^2)",
    "log(2 + sin({}))", "log1p(({})^2)", "log2(3 + cos({}))", "log10(3 + cos({}))", "exp2(sin({}))", "expm1(sin({}))",
    "cbrt(2 + sin({}))", "tan(sin({}))", "asin(sin({}) / 2)", "acos(sin({}) / 2)", "acosh(3 + sin({}))",
    "atanh(sin({}) / 2)", "sinh(sin({}))", "cosh(sin({}))", "gamma(sin({}) / 3 - 0.5) / 4", "lgamma(3 + sin({}))",
    "abs({} + 0.013)", "clamp({}, -0.37, 0.61)", "sin({})^3", "(2 + sin({}))^-2", "(2 + sin({}))^0.7", "({} + 0.013) % 0.7",
]  # fmt: skip
SMOOTH_OF_TWO = [
    "sin({}) * sin({})", "({}) / (2 + cos({}))", "min({}, {} + 0.013)", "max({}, {} + 0.013)", "hypot({}, 1 + sin({})^2)",
    "atan2({}, 2 + sin({}))", "(2 + sin({}))^sin({})", "bend({}, sin({}))", "copysign({} + 0.013, {} + 0.017)",
    "abs(complex({}, 2 + sin({})))", "arg(complex(2 + sin({}), {}))", "real(exp(complex(sin({}), {})))",
    "imag(sqrt(complex(2 + sin({}), {})) / complex(1, 2))", "real(log(complex(2 + sin({}), {})) * sin(0.3 + 0.2i))",
]  # fmt: skip


class Writer:
    """Writes the body of one function. Each method gives some text."""

    def __init__(self, seed: int, is_linear: bool):
        self.random = random.Random(seed)
        self.is_linear = is_linear
        self.names = 0
        self.counters: list[str] = []

    def pick(self, *choices: str) -> str:
        return self.random.choice(choices)

    def one_of(self, *makers: Callable[[], str]) -> str:
        return self.random.choice(makers)()

    def fresh(self) -> str:
        self.names += 1
        return f"n{self.names}"

    def number(self) -> str:
        return f"{self.random.uniform(0.2, 0.9):.2f}"

    def whole(self) -> str:
        return self.pick("1", "2", "3", *self.counters, *self.counters)

    def distance(self) -> str:
        return self.pick("0", "1", "-1", "2", "-3", "7", *self.counters)

    def grid(self) -> str:
        return self.pick("a", "b")

    def line(self) -> str:
        return self.pick("u", "v")

    def scalar(self) -> str:
        return self.pick("s", "t", "few[1]", f"few[{self.whole()} % 6]", "pair.0")

    def formula(self, read: Callable[[], str], given: str, test: str, depth: int = 2) -> str:
        """`given` and `test` do not depend on the argument."""

        def part() -> str:
            return self.formula(read, given, test, depth - 1)

        if depth == 0:
            return self.scalar() if self.random.random() < 0.15 else read()
        makers: list[Callable[[], str]] = [
            read,
            lambda: f"({part()} {self.pick('+', '-')} {part()}) / 2",
            lambda: f"{self.number()} * {part()}",
            lambda: f"({part()}) * {given}",
            lambda: f"-({part()}) / (2 + {given})",
            lambda: f"(if {test} then {part()} else {self.one_of(part, lambda: '0.0')})",
            lambda: f"blend({part()}, {part()})",
            lambda: f"steps({part()}, {self.whole()})",
            lambda: f"gained({part()})",
        ]
        if not self.is_linear:
            makers += 3 * [
                lambda: self.pick(*SMOOTH_OF_ONE).format(part()),
                lambda: self.pick(*SMOOTH_OF_TWO).format(part(), part()),
            ]
            makers.append(lambda: f"(if {read()} > 0.13 then {part()} else {part()})")
        return f"({self.one_of(*makers)})"

    def on_grid(self, depth: int = 2) -> str:
        def read() -> str:
            return self.pick(
                f"{self.grid()}[i, j]",
                f"{self.grid()}[i + {self.distance()}, j + {self.distance()}]",
                f"{self.grid()}[i, j - {self.distance()}]",
                f"{self.grid()}[{self.distance()}, j + 1]",
                f"{self.grid()}[j - 2, i]",
                f"{self.grid()}[i, 5 - j]",
                f"{self.line()}[j + {self.distance()}]",
                f"{self.line()}[i + j]",
                f"three[j][{self.pick('0', '2', 'j % 3')}]",
            )

        return self.formula(read, "k[i, j]", self.pick("k[i, j] > 0", "j > i", "i == 0"), depth)

    def on_line(self, depth: int = 2) -> str:
        def read() -> str:
            return self.pick(
                f"{self.line()}[j]",
                f"{self.line()}[j + {self.distance()}]",
                f"{self.line()}[2 * j - 1]",
                f"{self.line()}[{self.distance()}]",
                f"even[j + {self.distance()}]",
                f"{self.grid()}[{self.distance()}, j]",
                f"{self.grid()}[j - 2, j]",
                f"along({self.line()}, j + {self.whole()})",
                f"sum({self.line()}[j - 1..j + 2]) / 3",
                "few[j]",
                "both[j].1",
                "picked[j]" if self.is_linear else f"trace({self.line()}, sin({self.line()}[j]) + 0.013)",
            )

        return self.formula(read, "w[j]", self.pick("w[j] > 1", "j % 2 == 0"), depth)

    def on_picks(self, depth: int = 1) -> str:
        def read() -> str:
            return self.pick("picked[p]", f"{self.line()}[key[p] + {self.distance()}]", f"{self.grid()}[row[p], key[p] - 1]")

        return self.formula(read, "(p / 9)", "p % 3 > 0", depth)

    def reduced(self, brackets: str, element: Callable[[], str], form: str = "") -> str:
        """The reductions that give no number of nothing are made to."""
        plain = ["sum", "sum", "filtered(0.7)"] + ([] if self.is_linear else ["soft_max", "nansum", "max_abs", "filtered(sin(s))"])
        makers: list[Callable[[], str]] = [
            lambda: f"({form}{self.pick(*plain)}[{brackets}]({element()})) / 3",
            lambda: f"({form}{self.pick('dot', 'weighted')}[{brackets}]({element()}, {self.number()})) / 3",
        ]
        if not self.is_linear:
            makers += [
                lambda: f"{form}product[{brackets}](1 + sin({element()}) / 4)",
                lambda: f"{form}weighted[{brackets}]({element()}, 1 + sin({element()}))",
                lambda: f"{form}norm[{brackets}](2 + sin({element()}))",
                lambda: f"clamp({form}{self.pick('min', 'max')}[{brackets}]({element()}), -9, 9)",
                lambda: f"fmin({form}{self.pick('mean', 'variance', 'nanmean', 'nanmax', 'nanvariance')}[{brackets}]({element()}), 9)",
                lambda: f"max(({form}{self.pick('max_at', 'nanmax_at')}[{brackets}]({element()})).value, -9)",
                lambda: f"max(({form}top_k(2)[{brackets}]({element()}))[1].value, -9)",
                lambda: f"fmin(({form}moments[{brackets}]({element()})).{self.pick('mean', 'variance')}, 9)",
                lambda: f"fmin({form}quantile_of(40, 0.3)[{brackets}]({element()}), 9)",
            ]
        return f"({self.one_of(*makers)})"

    def update(self) -> str:
        return self.pick("=", "=", "+=", "-=")

    def mask(self, *tests: str) -> str:
        return self.pick("", "", *(f" where {test}" for test in tests))

    def store(self) -> str:
        grid, line, new = self.grid(), self.line(), self.fresh()
        grids = self.pick("Grid", "Grid", "shrink(Grid, 1)", "[Rows, Even]", "[0..2, 1..5]", "[0..0, Columns]")
        lines = self.pick("Columns", "Columns", "1..5", "Even")
        masks = ["k[i, j] > 0", "i < j"] + ([] if self.is_linear else [f"{grid}[i, j] > 0.13"])
        row = "[j in Columns] " + line

        def element() -> str:
            return self.on_grid(1)

        makers: list[Callable[[], str]] = 3 * [
            lambda: f"[(i, j) in {grids}{self.mask(*masks)}] {grid} {self.update()} {self.on_grid()}",
            lambda: f"[j in {lines}{self.mask('w[j] > 1')}] {line} {self.update()} {self.on_line()}",
        ] + [
            lambda: f"{grid} = 0.3 * ({self.grid()}@(1, 0) + {grid}@(-1, 0) + k * {grid}@(0, 2)) - {self.grid()}@(0, -1) / 5",
            lambda: f"[j in Even] even {self.update()} {self.on_line()}",
            lambda: f"[j in Columns] {grid}[{self.whole()} % 3, j] {self.update()} {self.on_line()}",
            lambda: f"[j in 0..3] {line}[{self.pick('2 * j', '5 - j', 'j + 2')}] {self.update()} {self.on_line()}",
            lambda: f"[p in Picks] picked {self.update()} {self.on_picks(2)}",
            lambda: f"[p in Picks{self.mask('p != 4')}] {line}[key[p]] {self.update()} {self.on_picks()}",
            lambda: f"[p in Picks] {grid}[row[p], key[p]] {self.update()} {self.on_picks()}",
            lambda: f"[p in Picks] picked = sum[j in Columns](M[p, j] * {self.on_line(1)})",
            lambda: f"{row} += sum[p in Picks{self.mask('M[p, j] != 0')}](M[p, j] * {self.on_picks()}) / 2",
            lambda: f"{row} = sum[d in -1..3](w[d] * {self.line()}[j {self.pick('+', '-')} d]) / 4",
            lambda: f"[j in Columns{self.mask('j != 2')}] {line} {self.update()} "
            + self.reduced("i in Rows" + self.mask("i < j", "k[i, j] > 0"), element),
            lambda: f"[(i, j) in Grid{self.mask(*masks)}] {grid} = {element()} - "
            + self.reduced("h in Columns", lambda: f"{self.grid()}[i, h]"),
            lambda: f"{self.scalar()} {self.update()} {self.reduced('(i, j) in Grid' + self.mask(*masks), element)}",
            lambda: f"[Columns] {line} {self.update()} {self.reduced('p in Picks' + self.mask('p > 1') + ' per key[p]', self.on_picks)}",
            lambda: f"[j in Columns{self.mask('j != 2')}] {line} = "
            + self.reduced("j" + self.mask("j != 3"), lambda: self.on_line(1), self.pick("scan ", "exclusive scan ")),
            lambda: f"[(i, j) in Grid] {grid} = {self.reduced(self.pick('i', 'j', '(i, j)'), element, 'scan ')}",
            lambda: f"{grid} = real(ifft(fft({self.grid()}, {self.pick('0', '1', '(0, 1)')}) * complex(k, 0.3), {self.pick('0', '1')})) / 2",
            lambda: f"var {new} = rfft({self.line()})\n[j in region_of({new})] {new} *= complex(w[j], 0.2)\n{line} = irfft({new}, 6) / 2",
            lambda: f"let {new} = irfft(conj(rfft({self.grid()}, 0)) * (0.5 - 0.2i), 5, 0)\n[(i, j) in Grid] {grid} = {new}[i + 2, j]",
            lambda: f"{line} = {self.pick('smooth(u)', 'smooth(smooth(u + v))', f'either(v, {self.whole()})')}",
            lambda: f"axpy({line}, {self.number() if self.is_linear else 'sin(s)'}, {self.line()})",
            lambda: self.pick("(a, b) = (b, (a + b) / 2)", "(u, v) = (v, u)", "turn(s, t)", "[j in Columns] turn(u, v)"),
            lambda: f"{line}[{self.whole()} % 6] {self.update()} {self.formula(self.scalar, '0.3', 'gain > 1')}",
            lambda: f"{self.scalar()} {self.update()} {self.formula(lambda: f'{line}[{self.distance()}]', '0.3', 'gain > 1')}",
            lambda: self.pick("few = (few + u[0..6]) / 2", "few += [s; 6]", "pair = (t, pair.1 + 1)", "few[2] = along(v, 5)"),
            lambda: f"[j in Columns] three{self.pick('[j][1]', '[j][j % 3]', '[j div 2][j % 3]')} {self.update()} {self.on_line(1)}",
            lambda: f"[j in Columns] {{ three = (three@1 + [{self.on_line(1)}, 0, {self.on_line(0)}]) / 2; both = (j, {self.on_line(1)}) }}",
            lambda: f"[j in Columns] {{\nvar {new} = {self.on_line(1)}\nfor h in 0..j {{ {new} = {self.formula(lambda: new, 'w[h]', 'h > 1', 1)} }}\n"
            + f"if w[j] > 1 {{ u = {new} }} else {{ v += {new} }}\n}}",
            lambda: f"for j in 0..6 {{ [i in Rows] {grid}[i, j] = {self.formula(lambda: grid + '[i, j - 1]', '0.5', 'j > 1', 1)} + {self.grid()}[i, j] / 2 }}",
            lambda: f"gain = {self.number()} + 0.5",
            lambda: f"scratch = {self.line()}\n{line} = scratch@1 - scratch / 2",
        ]
        if not self.is_linear:
            makers += [
                lambda: f"[p in Picks] {line}[key[p]] *= 1 + sin({self.on_picks()}) / 4",
                lambda: f"{grid} *= cos({self.grid()})",
                lambda: f"var {new}: moments\n[j in Columns] {new} += {self.on_line(1)}\n{new} += s\nt = result({new}).variance / 2",
                lambda: f"{self.scalar()} = {self.pick('sum', 'max', 'norm')}(Unknown(a, u, s)) / 9",
            ]
        return self.one_of(*makers)

    def block(self, depth: int, most: int = 3) -> str:
        return "\n".join(self.statement(depth) for _ in range(self.random.randint(1, most)))

    def test(self) -> str:
        return self.pick(f"{self.whole()} % 2 == 0", "gain > 1", *([] if self.is_linear else ["s > 0.13", "sum(u) > 0.13"]))

    def statement(self, depth: int) -> str:
        if depth == 0 or self.random.random() < 0.6:
            return self.store()
        kind = self.pick("if", "for", "for", "while", "each", "totals")
        if kind == "if":
            return f"if {self.test()} {{\n{self.block(depth - 1)}\n}} else {{\n{self.block(depth - 1, 1)}\n}}"
        name = self.fresh()
        self.counters.append(name)
        if kind in ("each", "totals"):
            own, total, rows = self.fresh(), self.fresh(), self.fresh()
            text = (
                f"var {total} = 0.0\nvar {rows}: [0..3, Columns] f64\n{'each' if kind == 'each' else 'for'} {name} in 0..3 {{\n"
                f"var {own}: [Columns] f64 border clamp\n[j in Columns] {own} = {self.on_line(1)}\n"
                f"for h in 0..{name} + 1 {{ [j in Columns] {own} = {self.formula(lambda: own + '[j + 1]', 'w[j]', 'h > 0', 1)} }}\n"
                f"{total} += sum({own}) / 9\n" + self.pick("", f"[j in Columns] {rows}[{name}, j] = {own}\n") + "}\n"
                f"t += {total}\n[j in Columns] v += {rows}[j % 3, j]"
            )
        else:
            jump = self.pick("", "", f"if {name} == 1 {{ continue }}\n", f"if {name} > 3 {{ break }}\n")
            body = f"{self.block(depth - 1, 2)}\n{jump}{self.store()}"
            trips = self.pick("0..2", "reverse 0..3", "1..trips", "reverse 0..trips by 2", "0..0")
            loop = self.pick("for", "for", "iterate")
            text = (
                f"{loop} {name} in {trips} {{\n{body}\n}}"
                if kind == "for"
                else f"var {name} = 0\nwhile {name} < trips - 2 {{\n{name} += 1\n{body}\n}}"
            )
        self.counters.pop()
        return text

    def body(self) -> str:
        def border() -> str:
            return self.pick(*BORDERS, *([] if self.is_linear else ["0.5"]))

        return f"""\
gain = 1
var a: [Grid] f64 border {border()} = x.a@(0, 1)
var b: [Grid] f64 border {border()} = k * x.a
var u: [Columns] f64 border {border()} = x.u
var v: [Columns] f64 border {border()} = w * x.u@-1
var even: [Even] f64 border {border()}
var picked: [Picks] f64
var three: [Columns] f64[3] border wrap
var both: [Columns] (int, f64)
var (s, t, pair) = (x.s, x.u[2], (x.s / 2, 0))
var few = x.u[0..6]
[j in Even] even = x.a[1, j]
[p in Picks] picked = x.a[p div 6, p % 6]
[j in Columns] {{ three = [x.u[j], x.a[0, j], x.a[2, j]]; both = (1, x.a[-1, j]) }}
{self.block(2, 5)}
[j in Columns] u += v / 2 + even[j] * w[j] + three[j][1] - three[j][2] / 3 + both[j].1 + few[j] + (s + t * j + pair.0) / 5
a += b * k"""


def program(seed: int, is_linear: bool) -> str:
    writer = Writer(seed, is_linear)
    head = "param trips = 7\n" + DECLARATIONS.format(writer.pick(*BORDERS), writer.pick(*BORDERS))
    head += "var x = Unknown(a0, u0, s0[0])\n"
    if is_linear:
        return f"""{head}
fn f(x: Unknown) -> ([Grid] f64, [Columns] f64, [Picks] f64) {{
{writer.body()}
return (a, u, picked)
}}
let back = adjoint(f)((ya, yu, yp))
let (fa, fu, fp) = f(x)
output ga = back.a, gu = back.u, gs = back.s, fa, fu, fp
"""
    return f"""{head}
fn f(x: Unknown) -> f64 {{
{writer.body()}
return sum(ya * a) + sum(sin(yu * u)) + sum(yp * picked)
}}
let objective = with_gradient(f{writer.pick("", ", snapshots = 1", ", snapshots = 2", ", snapshots = 3")})
var g = Unknown(1, 1, 1)
output value = objective(x, g), ga = g.a, gu = g.u, gs = g.s
var values: f64[{6 * len(STEPS) + 1}]
for n in 0..size(values) {{
  let h = if n == size(values) - 1 then 0 else {STEPS}[n div 6] * (1 - 2 * (n % 2))
  let field = n div 2 % 3
  values[n] = f(Unknown(a0 + h * int(field == 0) * da, u0 + h * int(field == 1) * du, s0[0] + h * int(field == 2) * ds[0]))
}}
output values
"""


def judge(folder: Path, is_linear: bool) -> str | None:
    """What is wrong with the files that the program has written, if anything is."""
    got = {path.stem: np.load(path) for path in folder.glob("*.npy")}
    if is_linear:
        forwards = [got["f" + name] * got["y" + name] for name in "aup"]
        backwards = [got["g" + name] * got[name + "0"] for name in "aus"]
        one, other = sum(map(np.sum, forwards)), sum(map(np.sum, backwards))
        size = sum(np.abs(terms).sum() for terms in forwards + backwards)
        return None if abs(one - other) <= 1e-12 * size else f"the dot products are {one} and {other}"
    plain = got["values"][-1]
    if not abs(got["value"] - plain) <= 1e-11 * (1 + abs(plain)):
        return f"the value is {got['value']}, and not {plain}"
    pairs = got["values"][:-1].reshape(len(STEPS), 3, 2)
    for field, name in enumerate("aus"):
        claimed = np.sum(got["g" + name] * got["d" + name])
        measured = (pairs[:, field, 0] - pairs[:, field, 1]) / (2 * np.array(STEPS))
        is_close = np.min(np.abs(measured - claimed)) <= 1e-6 * (abs(claimed) + 0.01 * (1 + abs(plain)))
        # Where a function winds fast, each step is still a hundred times nearer than the one before.
        is_limit = abs(measured[-1] - claimed) <= abs(measured[-2] - claimed) / 50 <= abs(claimed) / 50
        if not (is_close or is_limit):
            return f"the slope along `{name}` is {claimed}, but differences give {measured}"
    return None


def prepare(seed: int, is_linear: bool, folder: Path) -> list[str]:
    """Writes the program and its inputs, and gives the arguments that run it."""
    numbers = np.random.default_rng(seed)
    for names, shape in [("a0 da ya", (5, 6)), ("u0 du yu", 6), ("s0 ds", 1), ("yp", 9)]:
        for name in names.split():
            np.save(folder / name, numbers.uniform(-1, 1, shape))
    (folder / "function.tsl").write_text(program(seed, is_linear))
    return ["run", str(folder / "function.tsl"), "--input", str(folder), "--output", str(folder)]


def main(kind: str, first: str, end: str, *options: str) -> int:
    tessel = os.environ.get("TESSEL", str(Path(__file__).parents[2] / "build/bin/tessel"))
    failures = 0
    with tempfile.TemporaryDirectory() as scratch:
        base, options = (options[1], options[2:]) if options[:1] == ("--keep",) else (scratch, options)
        for seed in range(int(first), int(end)):
            folder = Path(base, f"{kind}{seed}").resolve()
            folder.mkdir(parents=True, exist_ok=True)
            for old in folder.glob("*.npy"):
                old.unlink()
            command = [tessel, *prepare(seed, kind == "linear", folder), *options]
            run = subprocess.run(command, capture_output=True, text=True, cwd=folder, check=False)
            problem = f"status {run.returncode}: {run.stderr[:600]}" if run.returncode else judge(folder, kind == "linear")
            if problem:
                failures += 1
                print(f"{kind} {seed}: {problem}", flush=True)
    print(f"{failures} failed")
    return int(failures > 0)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
