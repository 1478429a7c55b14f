"""Random programs over a few mostly-zero arrays, to reach the compiler's sparse queries.

Values stay small whole numbers, so float sums are exact in any order.
"""

import random as randomness

from scope import Array, Axis, Program, region_text
from solvers import PRELUDE

SHAPES = {"A": "RC", "B": "RC", "S": "RC", "T": "RC", "W": "RC", "D": "RC", "U": "CR", "Q": "RR"}
SHAPES |= {"x": "C", "y": "R", "z": "C"}
STORAGE = {
    "S": "sparse ",
    "T": "sparse ",
    "U": "sparse ",
    "Q": "sparse ",
    "z": "sparse ",
    "D": "dense ",
}
INPUTS = ("A", "B")


class Sparse:
    """`indices` is a list of (name, side), where a side is the region R or C."""

    def __init__(self, random, sides):
        self.random, self.sides = random, sides
        self.type = self.pick("f64", "f64", "f64", "int")
        self.borders = {name: self.pick("", "0", "0", "0", "wrap", "1") for name in SHAPES}
        self.names_made = 0
        self.functions = []

    def pick(self, *choices):
        return self.random.choice(choices)

    def chance(self, probability):
        return self.random.random() < probability

    def fresh(self, stem):
        self.names_made += 1
        return f"{stem}_{self.names_made}"

    def subscript(self, array, side, index):
        if self.borders[array] and self.chance(0.2):
            step = ", ".join(str(a.stride * self.pick(0, 1, -1, 3)) for a in self.sides[side])
            return f"{index} + ({step})"
        if self.chance(0.05):
            return f"unflatten((3 * flatten({index}, {side}) + 1) % size({side}), {side})"
        return index

    def element(self, indices, names=SHAPES):
        """Mostly of an array that uses every index."""
        sides = [side for _, side in indices]
        fitting = [n for n in names if set(SHAPES[n]) <= set(sides)]
        full = [n for n in fitting if len(SHAPES[n]) >= min(2, len(sides)) and n != "D"]
        name = self.pick(*(full if full and self.chance(0.75) else fitting))
        left, subscripts = self.random.sample(indices, len(indices)), []
        for side in SHAPES[name]:
            index = next(index for index in left + indices if index[1] == side)
            left = [other for other in left if other != index]
            subscripts.append(self.subscript(name, side, index[0]))
        return f"{name}[{', '.join(subscripts)}]"

    def value(self, indices, depth=2):
        if depth == 0 or self.chance(0.3):
            return self.element(indices)
        one, other = self.value(indices, depth - 1), self.value(indices, depth - 1)
        return self.pick(
            *3 * [f"{one} * {other}", f"({one} + {other})"],
            *[f"({one} - {other})", f"(-{one})", f"abs({one})", f"2 * {one}", f"s * {one}"],
            *[f"({one} + 1)", f"max({one}, {other})", f"min({one}, 2)", f"({one})^2"],
            *[f"clamp({one}, -1, s - 1)", f"max({one} - 1, 0)"],
            f"(if {self.test(indices)} then {one} else {self.pick('0', '0', other)})",
        )

    def test(self, indices):
        one = f"{self.element(indices)} {self.pick('!= 0', '!= 0', '> 0', '< -1', '== 0', '<= 1', '>= 2')}"
        if self.chance(0.4):
            other = self.pick(*3 * [self.value(indices, 0)], "s", "-s", "0", "1", "-1")
            sides = self.random.sample([self.element(indices), other], 2)
            one = f" {self.pick('<', '<=', '>', '>=', '==', '!=')} ".join(sides)
            one = self.pick(one, one, one, f"(not ({one}))")
        place = f"flatten({indices[0][0]}, {indices[0][1]}) % 2 == 0"
        return self.pick(
            one, one, f"{one} and {place}", f"{one} or {self.element(indices)} > 0", place
        )

    def domain(self, sides, outer=(), parts=True):
        indices = [(self.fresh("i"), side) for side in sides]
        regions = [
            self.pick(*8 * [s], f"shrink({s}, 1)", f"({s} by 2)") if parts else s for s in sides
        ]
        text = ", ".join(f"{name} in {region}" for (name, _), region in zip(indices, regions))
        inner = [*outer, *indices]
        return text + f" where {self.test(inner)}" * self.chance(0.25), inner

    def reduction(self, over, indices, scan=""):
        value = self.value(indices, self.pick(0, 1, 2))
        forms = 4 * ["sum[](<>)"] + [
            "max[](<>)",
            "min[](<>)",
            "count[](<> == 0)",
            "max_at[](<>).index",
        ]
        forms += [
            "checksum[](int(<>)) % 7",
            "bottom_k(2)[](<>)[1].index",
            "histogram(3, -1, 2)[](<>)[1]",
        ]
        form = self.pick(*forms[:7] if scan else forms)
        return f"{self.type}({scan}{form.replace('[]', f'[{over}]').replace('<>', value)})"

    def target(self, *shapes):
        return self.pick(
            *(n for n in SHAPES if n not in INPUTS and (not shapes or SHAPES[n] in shapes))
        )

    def assign(self, name, domain, value, place=""):
        line = f"[{domain}] {name}{place} {self.pick('=', '=', '=', '+=')} {value}"
        return [line, f"{name} = clamp({name}, -9, 9)"] if self.type == "f64" else [line]

    def store(self):
        name = self.target()
        domain, indices = self.domain(SHAPES[name])
        value = self.value(indices)
        if len(indices) == 2 and len(self.sides["C"]) == 1 and self.chance(0.2):
            test = f"{indices[0][0]} {self.pick('==', '!=')} {indices[1][0]}"
            value = self.pick(f"if {test} then 3 else {value}", f"if {test} then {value} else 3")
        return self.assign(name, domain, value)

    def along(self):
        name = self.target()
        domain, indices = self.domain(SHAPES[name])
        value = self.reduction(*self.domain(self.pick("R", "C"), indices))
        return self.assign(
            name, domain, self.pick(value, value, f"{value} + {self.element(indices)}")
        )

    def place(self, name, indices):
        number = " + ".join(f"{self.pick(1, 2, 3)} * flatten({i}, {side})" for i, side in indices)
        return ", ".join(
            f"unflatten(({number} + {d}) % size({s}), {s})" for d, s in enumerate(SHAPES[name])
        )

    def keyed(self):
        name, (domain, indices) = self.target(), self.domain(self.pick("RC", "CR", "C"))
        value = self.reduction(f"{domain} per ({self.place(name, indices)})", indices)
        return self.assign(name, ", ".join(SHAPES[name]), value)

    def scatter(self):
        name, (domain, indices) = self.target(), self.domain(self.pick("RC", "R", "C"))
        return self.assign(name, domain, self.value(indices, 1), f"[{self.place(name, indices)}]")

    def scan(self):
        name = self.target("RC", "C")
        domain, indices = self.domain(SHAPES[name], parts=False)
        value = self.reduction(self.pick(*indices)[0], indices, "scan ")
        return self.assign(name, domain.split(" where")[0], value)

    def whole(self):
        total = self.reduction(*self.domain(self.pick("RC", "RC", "CR", "RR", "C")))
        listed = self.pick("A", "S", "T", "W", "U")
        of_nonzeros = f"checksum[nonzero({listed})](int({listed}))"
        return [self.pick(f"print {total}", f"print {of_nonzeros}", f"s = int({total}) % 3")]

    def nested(self):
        """A sum inside a statement or a reduction over nonzeros, as in a factorisation."""
        name = self.target("RC", "CR", "RR")
        domain, indices = self.domain(SHAPES[name])
        over, inner = self.domain(self.pick("R", "C"), indices)
        factors = (self.element([index, inner[-1]]) for index in indices)
        total = f"{self.pick('sum', 'sum', 'max')}[{over}]({' * '.join(factors)})"
        value = f"{self.element(indices)} {self.pick('*', '*', '-')} clamp({total}, -9, 9)"
        return self.pick(self.assign(name, domain, value), [f"print sum[{domain}]({value})"])

    def joined(self):
        """A sum over a chain of matrices, perhaps divided by powers of two, in a loop."""
        name = self.target("RC", "RR", "R", "C")
        domain, outer = self.domain(SHAPES[name], parts=self.chance(0.3))
        over, indices = self.domain(self.pick("R", "C", "RC", "CR"), outer, self.chance(0.3))
        chain = [outer[0], *indices[len(outer) :], *outer[1:]]
        term = " * ".join(self.value(list(pair), self.pick(0, 0, 1)) for pair in zip(chain, chain[1:]))
        if self.type == "f64" and self.chance(0.4):
            term += " / f64(1 + flatten({}, {}) % 2)".format(*self.pick(*chain))
        lines = self.assign(name, domain, f"trunc(sum[{over}]({term}))" if "/" in term else f"sum[{over}]({term})")
        return [f"for {self.fresh('k')} in 0..2 {{", *lines, "}"]

    def against_nan(self):
        """Counts the zeros that a NaN does not spoil."""
        domain, outer = self.domain("R")
        over, indices = self.domain("C", outer)
        place = f"flatten({indices[1][0]}, C)"
        value = self.pick(self.element(indices), f"abs({self.value(indices)})")
        product = f"{value} * (if {place} == {self.pick(1, 2)} then nan else 1.0)"
        return [
            self.pick(
                f"print sum[{domain}](count[{over}](is_nan({product})))",
                f"print count[{domain}](is_nan(sum[{over}]({product})))",
            )
        ]

    def copy(self):
        one, other = self.random.sample("STWD", 2)
        return [
            self.pick(
                f"{one} = {other}",
                f"{one} = A",
                f"({one}, {other}) = ({other}, {one})",
                f"{one} = 0",
            )
        ]

    def call(self):
        name, body = self.fresh("f"), self.block(1, 0)
        again = f"  if depth > 0 {{ M = {name}(given, depth - 1) - M }}" * self.chance(0.5)
        head = f"fn {name}(given: [R, C] {self.type}, depth: int) -> [R, C] {self.type} {{"
        self.functions += [
            head,
            f"  var M: {self.pick('', 'sparse ')}[R, C] {self.type} = 2 * given",
        ]
        self.functions += [*body, again, "  return M", "}"]
        return [f"{self.pick(*'STWD')} = clamp({name}({self.pick(*INPUTS)}, 1), -9, 9)"]

    def rounding_sum(self):
        """A sum that rounds, into an output that nothing reads."""
        name, shape = self.fresh("rounded"), self.pick("R", "C", "RR")
        domain, outer = self.domain(shape, parts=False)
        over, indices = self.domain("R" if shape == "C" else "C", outer, parts=False)
        weight = f"(2 + sin(f64(flatten({indices[-1][0]}, {indices[-1][1]}))))"
        matrix = self.element(indices, "AB" if self.type == "f64" else "ABD")
        term = f"{self.pick(f'abs({matrix})', matrix)} * {weight}"
        value = f"100 * pi + {self.pick('sum', 'sum', 'mean')}[{over}]({term})"
        return [
            f"var {name}: [{', '.join(shape)}] f64",
            f"[{domain}] {name} = {value}",
            f"output {name}",
        ]

    def block(self, count, nesting):
        makers = 4 * [self.store] + 3 * [self.along, self.whole]
        makers += 2 * [self.joined, self.nested, self.against_nan]
        makers += [self.keyed, self.scatter, self.scan, self.copy] + [self.call] * (nesting > 0)
        lines = []
        for _ in range(count):
            if nesting > 0 and self.chance(0.15):
                head = self.pick("if s != 1 {", f"for {self.fresh('k')} in 0..2 {{")
                lines += [head, *self.block(self.pick(1, 2), nesting - 1), "}"]
            else:
                lines += self.pick(*makers)()
        return ["  " + line for line in lines]

    def lines(self, looped):
        lines = [f"region {side} = {region_text(axes)}" for side, axes in self.sides.items()]
        for name, shape in SHAPES.items():
            border = f" border {self.borders[name]}" * bool(self.borders[name])
            declared = f"{name}: {STORAGE.get(name, '')}[{', '.join(shape)}] {self.type}{border}"
            lines.append(f"{'input' if name in INPUTS else 'var'} {declared}")
        lines += ["var s = 2", "S = A", "W = B", "[i in C] x = random_int(1, flatten(i, C), 5) - 2"]
        lines += [self.pick("T = B", "[i in R, j in C] U[j, i] = B", "[i in R] Q[i, i] = 2")]
        lines += [self.pick("[i in R] y = flatten(i, R) % 3", "D = 1 - B")]
        body = self.block(self.random.randint(2, 5), 1)
        if looped:
            body = ["param trips: int", "iterate trip in 0..trips {", *body, "}"]
        body += self.rounding_sum() if self.chance(0.5) else []
        return (
            lines
            + self.functions
            + body
            + [f"output {', '.join(n for n in SHAPES if n not in INPUTS)}"]
        )


def generate_sparse(seed, looped=False):
    random = randomness.Random(seed)
    axes = [
        Axis(n, f"n{n.lower()}", random.choice([0, 0, -2]), random.choice([1, 1, 1, 1, 2]))
        for n in "XYZ"
    ]
    sides = {"R": (axes[0],), "C": tuple(axes[1 : random.choice([2, 2, 3])])}
    maker = Sparse(random, sides)
    text = PRELUDE + "\n".join([axis.declaration() for axis in axes] + maker.lines(looped)) + "\n"
    inputs = [Array(name, maker.type, sides["R"] + sides["C"], sparse=True) for name in INPUTS]
    return Program(text, axes, inputs, sizes="middling")
