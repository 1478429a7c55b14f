"""Random statements whose arrays have no subscripts, and what their author meant by them.

The author gives each dimension of an array the innermost index that he runs over that dimension. The statement is
written twice. With every subscript spelt out it must give that meaning. Without them it must give the same, or be
refused for one of the reasons that the manual gives.
"""

import itertools
import random as randomness
import re
import subprocess
from dataclasses import dataclass, replace

import numpy as np

DIMENSIONS = "XYZ"
SHAPES = ["".join(shape) for rank in (1, 2, 3) for shape in itertools.permutations(DIMENSIONS, rank)]
REFUSALS = {"ambiguous-index", "element-in-reduction", "no-region", "rank-mismatch", "region-order", "scan-direction"}
FOLDS = {"sum": sum, "max": max, "min": min}


@dataclass(frozen=True)
class Term:
    bare: str
    spelt: str
    value: object  # A function of the indices' values, which are a dict by name.


@dataclass(frozen=True)
class Place:
    """Where a term stands."""

    indices: dict  # For each dimension, the name of its innermost index in the spelt text.
    names: dict  # The same in the bare text, for those that have a name there.
    statement: str  # The statement's dimensions.
    depth: int
    has_let: bool = False  # The block's `let e` can be used as if it were an array.


def joined(template, operation, *terms):
    return Term(
        template.format(*(term.bare for term in terms)),
        template.format(*(term.spelt for term in terms)),
        lambda at: operation(*(term.value(at) for term in terms)),
    )


class Author:
    def __init__(self, seed):
        self.random = randomness.Random(f"names {seed}")
        # Equal lengths hide a wrong index from the checks of bounds.
        self.sizes = dict(zip(DIMENSIONS, self.pick((3, 3, 3), (4, 4, 4), (5, 4, 3), (3, 4, 5))))
        self.used, self.functions, self.count = set(), [], 0

    def pick(self, *choices):
        return self.random.choice(choices)

    def fresh(self, prefix):
        self.count += 1
        return f"{prefix}{self.count}"

    def element(self, shape, where):
        inside = all(0 <= i < self.sizes[d] for d, i in zip(shape, where))
        return (SHAPES.index(shape) + sum(f * i for f, i in zip((7, 3, 5), where))) ** 2 % 17 if inside else 0

    def array(self, shape, indices):
        self.used.add(shape)
        names = [indices[d] for d in shape]
        return Term(f"a{shape}", f"a{shape}[{', '.join(names)}]", lambda at: self.element(shape, [at[n] for n in names]))

    def shape_in(self, place, having=""):
        shapes = [s for s in SHAPES if set(having) <= set(s) <= set(place.indices)]
        return self.pick(*shapes, *[s for s in shapes if list(s) == sorted(s)] * 3)

    def leaf(self, place, having=""):
        if place.has_let and set(having) <= set(place.statement) and self.random.random() < 0.3:
            return replace(self.array(place.statement, place.indices), bare="e")
        return self.array(self.shape_in(place, having), place.indices)

    def term(self, place):
        makers = [self.leaf] * 3 + [self.written_index, self.window, self.whole, self.call]
        return self.pick(*makers, *[self.fold] * 4 * (place.depth > 0))(place)

    def mixed(self, first, place):
        """`first`, and up to two more terms on either side of it."""
        for _ in range(self.pick(0, 1, 1, 2)):
            template, operation = self.pick(("({} * {})", int.__mul__), ("({} - {})", int.__sub__))
            first = joined(template, operation, *self.random.sample([first, self.term(place)], 2))
        return first

    def written_index(self, place):
        if not place.names:
            return self.leaf(place)
        d = self.pick(*place.names)
        return Term(place.names[d], place.indices[d], lambda at: at[place.indices[d]])

    def fold(self, place):
        """Over one dimension, or a part of it."""
        d, k = self.pick(*DIMENSIONS), self.fresh("k")
        n, outer = self.sizes[d], place.names.get(d)
        parts = [(d, range(n))] * 2 + [(f"shrink({d}, 1)", range(1, n - 1)), (f"{d} by 2", range(0, n, 2))]
        region, indices = self.pick(*parts, (f"axis(XYZ, {DIMENSIONS.index(d)})", range(n)))
        brackets, name = self.pick((region, None), (f"{k} in {region}", k))
        if self.random.random() < 0.1:  # Nothing but its arrays says which dimension this is a part of.
            (brackets, region, indices), name = ("0..2", "0..2", range(2)), None
        elif outer and self.random.random() < 0.6:
            along = [(outer, d, range(n))] * (place.indices[d] == outer == f"i{d}")
            brackets, region, indices = self.pick((f"{outer} in 0..2", "0..2", range(2)), *along * 2)
            name = outer
        names = {other: known for other, known in place.names.items() if other != d} | ({d: name} if name else {})
        # Where a reduction names its own index, a block's `let` stays fixed.
        has_let = place.has_let and " in " not in brackets
        inner = replace(place, indices=place.indices | {d: k}, names=names, depth=place.depth - 1, has_let=has_let)
        body, word = self.mixed(self.leaf(inner, d), inner), self.pick(*FOLDS)
        mask = Term("", "", lambda at: True)
        if word == "sum" and self.random.random() < 0.3:
            mask = joined(" where {} > 4", lambda x: x > 4, self.leaf(inner))

        def value(at):
            return FOLDS[word](body.value(at | {k: i}) for i in indices if mask.value(at | {k: i}))

        return Term(f"{word}[{brackets}{mask.bare}]({body.bare})", f"{word}[{k} in {region}{mask.spelt}]({body.spelt})", value)

    def window(self, place):
        shape, k = self.shape_in(place), self.fresh("d")
        self.used.add(shape)
        along, names = self.random.randrange(len(shape)), [place.indices[d] for d in shape]
        shift = [k if d == along else "0" for d in range(len(shape))]

        def value(at):
            around = [(i, [at[name] + i * (d == along) for d, name in enumerate(names)]) for i in (-1, 0, 1)]
            return sum((i + 2) * self.element(shape, where) for i, where in around)

        start, subscripts = f"sum[{k} in -1..2](({k} + 2) * a{shape}", ", ".join(map(" + ".join, zip(names, shift)))
        return Term(f"{start}@({', '.join(shift)}))", f"{start}[{subscripts}])", value)

    def scan(self, place):
        d, k = self.pick(*place.statement), self.fresh("k")
        name = place.names.get(d)
        brackets = self.pick(d, name, f"{name} in 0..{self.sizes[d]}") if name else d
        inner = replace(place, indices=place.indices | {d: k}, has_let=False)
        body = joined("({} * {})", int.__mul__, self.leaf(inner, d), self.leaf(inner))
        last = place.indices[d]
        return Term(
            f"(scan sum[{brackets}]({body.bare}))",
            f"sum[{k} in {d} where {k} <= {last}]({body.spelt})",
            lambda at: sum(body.value(at | {k: i}) for i in range(at[last] + 1)),
        )

    def over_all(self, word, shape, indices, body):
        def value(at):
            everywhere = itertools.product(*(range(self.sizes[d]) for d in shape))
            return FOLDS[word](body.value(at | {indices[d]: i for d, i in zip(shape, where)}) for where in everywhere)

        brackets = ", ".join(f"{indices[d]} in {d}" for d in shape)
        return Term(f"{word}({body.bare})", f"{word}[{brackets}]({body.spelt})", value)

    def whole(self, place):
        """Without brackets."""
        shape = self.pick("XY", "YZ", "XYZ")
        indices = {d: self.fresh("k") for d in shape}
        factors = self.random.sample([self.array(shape, indices), self.array(self.pick(*shape), indices)], 2)
        return self.over_all(self.pick(*FOLDS), shape, indices, joined("{} * {}", int.__mul__, *factors))

    def call(self, place):
        """Of a function that is written out in place, and calls its argument's dimension by another name."""
        indices, name, d = {d: self.fresh("k") for d in "XY"}, self.fresh("f"), self.pick(*"XY")
        passed = self.pick(*[other for other in DIMENSIONS if self.sizes[other] == self.sizes[d]])
        body = joined("{} * {}", int.__mul__, self.array("XY", indices), self.array(passed, {passed: indices[d]}))
        total, factor = self.over_all("sum", "XY", indices, body), self.leaf(place)
        self.functions.append(f"fn {name}(A: [X, Y] int, w: [{d}] int, t: int) -> int = t * sum(A * w)")
        product = joined("({} * {})", int.__mul__, factor, total)
        return replace(product, bare=f"{name}(aXY, a{passed}, {factor.bare})")

    def program(self):
        """Gives the bare text, the spelt one, and the numbers that both should print."""
        shape = self.pick("X", "Y", "XY", "XY", "YZ", "XYZ")
        indices = {d: f"i{d}" for d in shape}
        by_factor = ", ".join(f"i{d} in {d}" for d in shape)
        prefix = self.pick(shape, by_factor, f"({', '.join(indices.values())}) in {shape}" if shape[1:] else by_factor)
        place = Place(indices, indices if " in " in prefix else {}, shape, 2, self.random.random() < 0.15)
        term = self.mixed(self.pick(self.fold, self.fold, self.fold, self.scan)(place), replace(place, depth=1))
        self.used.add(shape)
        lines = [f"region {d} = [0..{n}]" for d, n in self.sizes.items()]
        lines += [f"region {product} = [{', '.join(product)}]" for product in ("XY", "YZ", "XYZ")]
        for used in sorted(self.used):
            brackets = used if used in ("XY", "YZ", "XYZ") and self.random.random() < 0.5 else ", ".join(used)
            formula = " + ".join(f"{factor} * i{d}" for factor, d in zip((7, 3, 5), used))
            lines.append(f"var a{used}: [{brackets}] int border 0")
            lines.append(f"[{', '.join(f'i{d} in {d}' for d in used)}] a{used} = ({SHAPES.index(used)} + {formula})^2 % 17")
        start = "\n".join([*lines, *self.functions, f"var result: [{shape}] int\n"])
        everywhere = itertools.product(*(range(self.sizes[d]) for d in shape))
        meant = [term.value(dict(zip(indices.values(), where))) for where in everywhere]
        bare = f"{start}[{prefix}] {{ {f'let e = a{shape}; ' * place.has_let}result = {term.bare} }}\noutput result\n"
        return bare, f"{start}[{by_factor}] result = {term.spelt}\noutput result\n", meant


def try_names(tessel, seed, directory, how=("--interpret",)):
    """Gives what differed or None, and whether the bare text was accepted."""
    bare, spelt, meant = Author(seed).program()
    meant = [(number + 2**63) % 2**64 - 2**63 for number in meant]
    for text in spelt, bare:
        (directory / "program.tsl").write_text(text)
        command = [tessel, "run", "program.tsl", "--output", "out", *how]
        done = subprocess.run(command, cwd=directory, capture_output=True, text=True, timeout=900)
        codes = set(re.findall(r"^error\[([\w-]+)\]", done.stderr, re.MULTILINE))
        if text is bare and done.returncode == 1 and codes and codes <= REFUSALS:
            return None, False
        found = np.load(directory / "out" / "result.npy").ravel().tolist() if done.returncode == 0 else done.stderr
        if found != meant:
            return f"seed {seed}: {text.splitlines()[-2]}\n  gave {found}\n  and not {meant}", True
    return None, True
