"""Random programs shaped like solvers: a few arrays over one or two regions, updated in loops.

They use little of the language, but they are what the optimiser works hardest on: joined sweeps,
recomputed and swapped arrays, shared rounds, early halos, and operators applied there and back.
Every value stays a small multiple of 1/16, so float sums are exact in any order.
"""

import random as randomness

from scope import Array, Axis, Program, region_text

PRELUDE = """\
reduction checksum(x: int) noncommutative {
  state { hash, scale: int }
  identity { hash = 0; scale = 1 }
  accumulate { hash = hash * 1000003 + x + 1; scale *= 1000003 }
  combine(right) { hash = hash * right.scale + right.hash; scale *= right.scale }
  finalize { return hash }
}
param nx, ny, nz: int
"""
SCALARS = ["s", "t"]


class Solver:
    def __init__(self, random, axes):
        self.random = random
        rank = self.pick(1, 2, 2, 3)
        self.grid = tuple(random.sample([axes[0], *random.sample(axes[1:], rank - 1)], rank))
        self.rays = (self.pick(*axes[1:]),)
        self.arrays = {"Grid": list("abcd"[: self.pick(2, 3, 4)]), "Rays": ["u", "w"]}
        self.has_operator = random.random() < 0.5
        self.names_made = 0
        self.functions = []

    def pick(self, *choices):
        return self.random.choice(choices)

    def fresh(self, stem):
        self.names_made += 1
        return f"{stem}_{self.names_made}"

    def shift(self):
        if self.random.random() < 0.2:
            return [self.random.randint(-3, 3) for _ in self.grid]
        moved = self.random.randrange(len(self.grid))
        return [self.pick(1, -1, 1, -1, 2) * (d == moved) for d in range(len(self.grid))]

    def term(self, region):
        name = self.pick(*self.arrays[region])
        if region == "Grid" and self.random.random() < 0.35:
            name += f"@({', '.join(map(str, self.shift()))})"
        return self.pick(name, name, name, f"{self.pick(*SCALARS)} * {name}", f"2 * {name}")

    def value(self, region):
        terms = [self.term(region) for _ in range(self.pick(1, 2, 2, 3, 5))]
        return terms[0] + "".join(self.pick(" + ", " - ") + term for term in terms[1:])

    def small(self, value):
        return self.pick(f"floor({value}) % 7 - 3", f"floor(clamp({value}, -5, 4))")

    def update(self, region):
        prefix = self.pick(
            *4 * [region], f"{region} where {self.term(region)} > 0", f"shrink({region}, 1)"
        )
        return [f"[{prefix}] {self.pick(*self.arrays[region])} = {self.small(self.value(region))}"]

    def copy(self, region):
        one, other = self.random.sample(self.arrays[region], 2)
        return [self.pick(f"{one} = {other}", f"({one}, {other}) = ({other}, {one})")]

    def temporary(self, region):
        name, target = self.fresh("v"), self.pick(*self.arrays[region])
        lines = [
            f"var {name}: [{region}] f64 border {self.border()}",
            f"{name} = {self.value(region)}",
        ]
        lines += self.statement(0) if self.pick(0, 1) else []
        use = f"{name}@({', '.join(map(str, self.shift()))})" if region == "Grid" else name
        lines += [f"{self.pick(*SCALARS)} = floor(sum({name})) % 5 - 2"] * self.pick(0, 1)
        return lines + [f"{target} = {self.small(f'{name} + {self.pick(use, target)}')}"]

    def reduce(self, region):
        over = self.pick(region, region, f"{region} where {self.term(region)} != 0")
        total = self.pick(
            f"sum[{over}]({self.term(region)} * {self.term(region)})",
            f"sum[{over}]({self.value(region)})",
            f"clamp(max[{over}]({self.value(region)}), -99, 99)",
            f"f64(checksum[{over}](int({self.value(region)})) % 11)",
        )
        return [
            self.pick(
                f"{self.pick(*SCALARS)} = floor({total}) % 5 - 2", f'print "{{{total} + 0.5}}"'
            )
        ]

    def products(self, _):
        """The intermediate vector is not made small, or there would be no round trip to find."""
        if not self.has_operator:
            return []
        x, y = self.pick(*self.arrays["Grid"]), self.pick(*self.arrays["Grid"])
        there = f"[i in Rays] u = sum[p in Grid](A[i, p] * {x}[p])"
        weight = self.pick("", " * w[i]", " * w[i]", " * s")
        back = f"sum[i in Rays](A[i, p]{weight} * u[i]){self.pick('', ' + ' + self.value('Grid'))}"
        steps = self.pick(
            [there], [f"[p in Grid] {y} = {back}"], [there, f"[p in Grid] {y} = {back}"]
        )
        between = self.reduce(self.pick("Grid", "Rays")) * self.pick(0, 1)
        return steps + between + [f"{name} = {self.small(name)}" for name in ("u", y)]

    def poke(self, region):
        target, source = self.pick(*self.arrays[region]), self.pick(*self.arrays[region])
        place = f"unflatten({self.random.randrange(99)} % size({region}), {region})"
        return [
            f"if size({region}) > 0 {{ {target}[{place}] = {self.pick('s', f'{source}[{place}]')} }}"
        ]

    def statement(self, nesting):
        if nesting > 0 and self.random.random() < 0.15:
            return self.control(nesting - 1)
        makers = 4 * [self.update] + 3 * [self.reduce] + 2 * [self.products]
        maker = self.pick(*makers, self.copy, self.temporary, self.poke)
        return maker(self.pick("Grid", "Grid", "Grid", "Rays"))

    def block(self, count, nesting):
        return ["  " + line for _ in range(count) for line in self.statement(nesting)]

    def loop(self, head, count, nesting):
        """Often ends as conjugate gradients do, by updating what the next trip reads first."""
        head += self.pick("", "", " while s != t", " while sum(a) != 3") * head.startswith(
            "iterate"
        )
        body = self.block(count, nesting)
        if self.random.random() < 0.5:
            one, other = self.random.sample(self.arrays["Grid"], 2)
            start = f"  {self.pick(other, one)} = {self.small(f'{one} + ' + self.value('Grid'))}"
            leave = [f"  if s > t {{ {self.pick('break', 'continue')} }}"] * self.pick(0, 0, 1)
            ends = [
                f"  {x} = floor({y} + {self.pick(*SCALARS)} * {x}) % 7 - 3"
                for x, y in ((one, other), (other, one))
            ]
            after = self.pick([], [], ["  s = (s + t) % 3"], self.block(1, 0))
            body = [
                self.pick(start, f"  t = floor(sum({one})) % 3"),
                *body,
                *leave,
                *ends[: self.pick(1, 1, 2)],
                *after,
            ]
        return [head + " {", *body, "}"]

    def control(self, nesting):
        if self.random.random() < 0.3:
            return self.loop(f"for {self.fresh('k')} in 0..int(s) + 1", self.pick(0, 1, 2), nesting)
        body, kind = self.block(self.pick(1, 2, 3), nesting), self.pick("if", "for", "exit", "call")
        if kind == "call":
            name = self.fresh("f")
            again = f"  if depth > 0 {{ {name}(depth - 1) }}"
            self.functions += [f"fn {name}(depth: int) {{", *body, again, *self.block(1, 0), "}"]
            return [f"{name}(1)"]
        if kind == "exit":
            body = [*body, f"  if s > t {{ {self.pick('break', 'continue')} }}", *self.block(1, 0)]
        return ["if s < t {" if kind == "if" else f"for {self.fresh('k')} in 0..2 {{", *body, "}"]

    def border(self):
        return self.pick("0", "0", "0", "2", "wrap", "clamp", "reflect")

    def lines(self):
        lines = [
            f"region Grid = {region_text(self.grid)}",
            f"region Rays = {region_text(self.rays)}",
        ]
        lines += ["var s = 1.0", "var t = -2.0"] + ["input A: [Rays, Grid] f64"] * self.has_operator
        for region, names in self.arrays.items():
            for name in names:
                start = f"random_int({ord(name)}, flatten(p, {region}), 7) - 3"
                lines += [f"var {name}: [{region}] f64 border {self.border()}"]
                lines += [f"[p in {region}] {name} = {start}"]
        loop = [
            "param trips = 3",
            *self.loop("iterate k in 0..trips", self.random.randint(1, 8), 2),
        ]
        kept = [name for names in self.arrays.values() for name in names if self.pick(0, 1, 1)]
        ending = ['print "{s + 0.5} {t + 0.5}"'] + [f"output {name}" for name in kept]
        return lines + self.functions + loop + ending


def generate_solver(seed):
    random = randomness.Random(seed)
    axes = [Axis(name, f"n{name.lower()}", random.choice([0, 0, 0, -2])) for name in "XYZ"]
    solver = Solver(random, axes)
    lines = [axis.declaration() for axis in axes] + solver.lines()
    inputs = [Array("A", "f64", solver.rays + solver.grid, sparse=random.random() < 0.8)]
    return Program(
        PRELUDE + "\n".join(lines) + "\n", axes, inputs * solver.has_operator, sizes="wide"
    )
