"""Random stores of every shape between stencils, on tiles of several slabs, so that halos leave for other machines
while their sweeps run. The answer must be that of one machine, which sends nothing early."""

import os
import random

import pytest

from compare import LOW_THRESHOLDS, QUICK_COMPILER

NAMES = "abc"
SEEDS = range(*map(int, os.environ.get("TESSEL_HALO_SEEDS", "0 8").split()))
SHAPES = [(900, 1100), (300, 3000), (60, 130, 140), (90, 100, 110), (7, 20, 80, 90)]


class Stores:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.shape = self.random.choice(SHAPES)
        self.indices = [f"i{d}" for d in range(len(self.shape))]

    def along(self, dimension, value, others=0):
        return "(" + ", ".join(str(value if d == dimension else others) for d in range(len(self.shape))) + ")"

    def value(self, names):
        """Reads one array on every side, or none, and the indices."""
        terms = [f"{2 * d + 3} * {index}" for d, index in enumerate(self.indices)]
        name, reach = self.random.choice(names), self.random.choice([0, 1, 1, 1, 2])
        for d in range(len(self.shape)):
            terms.append(f"{name}@{self.along(d, self.random.choice([-reach, reach]))}")
        return f"({' + '.join(terms)} + t) & 65535"

    def store(self, target, others):
        pick = self.random.choice
        d = pick([0, self.random.randrange(len(self.shape))])
        i, n = self.indices[d], self.shape[d]
        k = pick([1, 2, n // 3, n // 2 + 1])
        region, subscript = pick([
            *[("Grid", i)] * 3,
            ("shrink(Grid, 2)", i),
            (f"Grid where {pick(others)} % 2 == 1", i),
            (f"Grid by {self.along(d, pick([2, 3]), 1)}", i),
            (f"intersect(Grid, Grid at {self.along(d, pick([k, -k]))})", i),
            (f"Grid where {i} >= {k}", f"{i} - {k}"),
            (f"Grid where {i} < {n - k}", f"{i} + {k}"),
            (f"Grid where 2 * {i} >= {k} and 2 * {i} < {n + k}", f"2 * {i} - {k}"),
            (f"Grid at {self.along(d, k)}", f"{i} - {k}"),
            (f"Grid where {i} >= {k} * t", f"{i} - {k} * t"),
            (f"grow(Grid, {self.along(d, k)}) where {i} >= 0 and {i} < {n}", i),
            ("Grid", f"{n - 1} - {i}"),
        ])
        subscripts = ", ".join(subscript if index == i else index for index in self.indices)
        element = target if subscript == i else f"{target}[{subscripts}]"
        return f"[({', '.join(self.indices)}) in {region}] {element} {pick(['=', '=', '+='])} {self.value(others)}"

    def reading(self, name, others):
        """Of all its ghosts, in a way that reaches the answer."""
        value = " + ".join(f"{name}@{self.along(d, side)}" for d in range(len(self.shape)) for side in (-1, 1))
        return self.random.choice([f"print sum[Grid]({value})", f"[Grid] {others[0]} += ({value}) & 65535; print sum({others[0]})"])

    def statement(self):
        target, *others = self.random.sample(NAMES, len(NAMES))
        return self.random.choice([
            *[f"{self.store(target, others)}; {self.reading(target, others)}"] * 8,
            self.store(target, [target]),
            f"if t % 2 == 0 {{ {self.store(target, others)} }}",
            f"({target}, {others[0]}) = ({others[0]}, {target})",
            f"{self.store(others[0], [target])}; {target} = {others[0]}",
            f"step({target}, {others[0]}, t)",
            *[f"print sum[({', '.join(self.indices)}) in Grid]({self.value(NAMES)})"] * 2,
        ])

    def text(self):
        borders = self.random.choice([[0], [0], ["wrap"], [0, 3, "wrap", "clamp", "reflect"]])
        lines = [f"region Grid = [{', '.join(f'0..{n}' for n in self.shape)}]"]
        lines += [f"fn step(inout u: [Grid] int, v: [Grid] int, t: int) {{ {self.store('u', 'v')} }}"]
        for k, name in enumerate(NAMES):
            lines += [f"var {name}: dense [Grid] int border {self.random.choice(borders)}"]
            lines += [f"[x in Grid] {name} = flatten(x, Grid) * {2 * k + 3} % 1009"]
        lines += ["iterate t in 0..4 {", *(self.statement() for _ in range(self.random.randint(3, 7))), "}"]
        lines += [f"print sum[x in Grid]({name} * (flatten(x, Grid) % 1009))" for name in NAMES]
        return "\n".join(lines) + "\n"


@pytest.mark.parametrize("seed", SEEDS)
def test_the_answer_is_that_of_one_machine(tessel, seed):
    tessel.environment |= {"TESSEL_CXX": QUICK_COMPILER, LOW_THRESHOLDS: "1"}
    del tessel.environment["TESSEL_LOCKSTEP"]  # It would keep the workers from running ahead of one another.
    stores = Stores(seed)
    program = tessel.write(stores.text())
    machines, processes, tiles = stores.random.choice([(2, 2, 2), (2, 2, 3), (3, 3, 3), (2, 4, 4), (3, 4, 6)])
    words = ["run", program, "-n", processes, "--tiles", tiles, "--checkpoint", "off"]
    assert tessel(*words, "--simulate-machines", machines).stdout == tessel(*words).stdout
