"""Random chains of stencils, large enough to have several strips of blocks, so that stages really
run ahead of one another and leave seams. Integer fields are compared with NumPy. The float sums
beside them must have the same bits with fusion and without, on threads, and on fewer processes."""

import os
import random
from pathlib import Path

import numpy as np
import pytest

NAMES = "abcd"
REACH = 3
REPEATING = {"wrap": "wrap", "clamp": "edge", "reflect": "symmetric"}  # With NumPy's names.
CHAINS = int(os.environ.get("TESSEL_CHAINS", 40))
SHAPES = [(9000,), (70, 130), (5, 4500), (13, 150, 140), (40, 9, 11), (3, 5, 60, 70)]


class Chain:
    def __init__(self, seed, borders):
        self.random = random.Random(seed)
        self.shape = self.random.choice(SHAPES)
        self.borders = {name: self.random.choice(borders) for name in NAMES}
        self.inner = self.random.random() < 0.3
        self.statements = [self.statement() for _ in range(self.random.randint(3, 8))]

    def shift(self):
        moved = self.random.sample(range(len(self.shape)), min(len(self.shape), self.random.choice([0, 1, 1, 1, 2])))
        return tuple(self.random.randint(-REACH, REACH) if d in moved else 0 for d in range(len(self.shape)))

    def statement(self):
        """A target, or None for a sum; the terms; and perhaps an array whose odd elements are the mask."""
        target = self.random.choice([*NAMES, *NAMES, None, None, None])
        still = (0,) * len(self.shape)
        pointwise = self.random.random() < 0.25
        names = self.random.choices(NAMES, k=self.random.randint(1, 3))
        terms = [(name, still if pointwise or name == target else self.shift()) for name in names]
        return target, terms, self.random.choice(NAMES) if self.random.random() < 0.15 else None

    def text(self):
        lines = [f"region Grid = [{', '.join(f'0..{n}' for n in self.shape)}]", "region Inner = shrink(Grid, 1)"]
        for k, name in enumerate(NAMES):
            lines += [f"var {name}: [Grid] int border {self.borders[name]}"]
            lines += [f"[x in Grid] {name} = flatten(x, Grid) * {2 * k + 3} % 1009"]
        lines += ["var (total, rough) = (0, 0.0)", "iterate k in 0..3 {"]
        for target, terms, mask in self.statements:
            where = ("Inner" if self.inner else "Grid") + (f" where {mask} % 2 == 1" if mask else "")
            value = " + ".join(f"{i + 2} * {name}@({', '.join(map(str, d))})" for i, (name, d) in enumerate(terms))
            if target:
                lines += [f"  [{where}] {target} = ({value} + k) & 65535"]
            else:
                lines += [f"  total += sum[{where}]({value})", f"  rough += sum[{where}](1 / (1 + {value}))"]
        return "\n".join([*lines, "}", "print total, rough", f"output {', '.join(NAMES)}", ""])

    def expected(self):
        index = np.arange(np.prod(self.shape)).reshape(self.shape)
        arrays = {name: index * (2 * k + 3) % 1009 for k, name in enumerate(NAMES)}
        region = np.pad(np.ones([n - 2 * self.inner for n in self.shape], bool), int(self.inner))

        def shifted(name, shift):
            border = self.borders[name]
            padding = {"mode": REPEATING[border]} if border in REPEATING else {"constant_values": border}
            padded = np.pad(arrays[name], REACH, **padding)
            return padded[tuple(slice(REACH + d, REACH + d + n) for d, n in zip(shift, self.shape))]

        total = 0
        for k in range(3):
            for target, terms, mask in self.statements:
                where = region & (arrays[mask] % 2 == 1) if mask else region
                value = sum((i + 2) * shifted(*term) for i, term in enumerate(terms))
                if target:
                    arrays[target] = np.where(where, (value + k) & 65535, arrays[target])
                else:
                    total += value[where].sum()
        return total, arrays


@pytest.mark.parametrize("seed", range(CHAINS + CHAINS // 2))
def test_a_chain_of_stencils(tessel, tmp_path, monkeypatch, seed):
    monkeypatch.setenv("TESSEL_CXX", str(Path(__file__).with_name("quick-g++")))
    chain = Chain(seed, [0, 0, 3] if seed < CHAINS else [3, *REPEATING])
    program = tessel.write(chain.text())
    total, arrays = chain.expected()
    tiles = chain.random.choice([1, 2, 3, 7, 12, 40])
    printed = set()
    for options in ["-n", min(tiles, 3)], ["-n", 1, "--threads", 2], ["-n", min(tiles, 2), "--no-fusion"]:
        printed.add(tessel("run", program, "--tiles", tiles, "--output", tmp_path, *options).stdout)
        for name, values in arrays.items():
            assert np.array_equal(np.load(tmp_path / f"{name}.npy"), values), (name, options)
    assert len(printed) == 1 and int(printed.pop().split()[0]) == total
