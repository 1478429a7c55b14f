"""Formulas of records and tuples of arrays: as they are, with a part named by `let`, and with separate arrays."""

import re
from dataclasses import dataclass

# Each means for a record what it means for each of its fields. D is a direction.
GENERICS = {
    "roll": "[c in R] y = x[(c + D) % shape(R)]",
    "back": "[c in R] y = x[high(R) - 1 - c]",
    "shear": "[c in R] y = x[(c + (size(R, 0) - 1) * D) % shape(R)]",
    "smooth": "[c in R] y = sum[e in R](abs(flatten(c, R) - flatten(e, R)) * x[e])",
    "ranks": "[c in R] y = count[e in R](x[e] < x[c])",
    "running": "[c in R] y = sum[e in R where flatten(e, R) <= flatten(c, R)](x[e])",
    "through": "[c in R] y = up_to(x, flatten(c, R))",
    "taper": "[c in R] y = x * flatten(c, R) + size(region_of(x))",
    "stretch": "[R] y = x * size(R)",
    "masked": "y = x; [R where y % 2 == 0] y += bump(y)",
    "twice": "let (p, q) = 2 * (x, -x); y = p - 3 * q",
}
HELPERS = """fn bump<R>(inout x: [R] int) -> int { x += 1; return 2 }
fn up_to<R>(x: [R] int, last: int) -> int = sum[e in R where flatten(e, R) <= last](x[e])
fn turn(a, b: int) = (a + b, a - b)
"""


@dataclass
class Formula:
    text: str
    plain: object  # Of separate arrays: a text, or a list with one of these for each part.


def by_field(form, *plains):
    """Applies the form part by part. What has no parts goes to every one."""
    lists = [plain for plain in plains if isinstance(plain, list)]
    if not lists:
        return form.format(*plains)
    return [by_field(form, *(p[k] if isinstance(p, list) else p for p in plains)) for k in range(len(lists[0]))]


def leaves(plain):
    return [leaf for part in plain for leaf in leaves(part)] if isinstance(plain, list) else [plain]


def in_parentheses(texts):
    return f"({', '.join(map(str, texts))})"


class Generator:
    def __init__(self, rng):
        self.rng = rng
        self.rank = rng.choice([1, 2, 2])
        count = rng.choice([2, 2, 2, 3])
        self.has_names = rng.random() < 0.6
        self.fields = ["vp", "vs", "rho"][:count] if self.has_names else [str(k) for k in range(count)]
        self.parts = []  # Those that `let` could name.
        self.may_call = self.may_reorder = True

    def note(self, text, plain):
        self.parts.append(text)
        return Formula(text, plain)

    def apply(self, form, *operands):
        return self.note(form.format(*(one.text for one in operands)), by_field(form, *(one.plain for one in operands)))

    def combine(self, *operands):
        return self.apply(f"({{}} {self.rng.choice('+-*')} {{}})", *self.rng.sample(operands, 2))

    def one_of(self, *makers):
        return self.rng.choice(makers)()

    def index(self):
        return in_parentheses(self.rng.randrange(2) for _ in range(self.rank))

    def variable(self, name):
        return Formula(name, [f"{name}_{field}" for field in self.fields])

    def part_of(self, whole, names):
        k = self.rng.randrange(len(names))
        return self.note(f"{whole.text}.{names[k]}", whole.plain[k])

    def weights(self):
        values = [str(value) for value in self.rng.sample(range(9), len(self.fields))]
        items = [f"{field} = {value}" for field, value in zip(self.fields, values, strict=True)]
        if self.may_reorder and self.rng.random() < 0.2:
            items.reverse()
        return self.note(in_parentheses(items if self.has_names and self.rng.random() < 0.5 else values), values)

    def number(self, depth):
        if depth <= 0 or self.rng.random() < 0.3:
            return Formula(*[str(self.rng.randrange(2, 6))] * 2)
        name, joint = self.rng.choice([("sum", " + "), ("max", ", ")])
        record = self.record(depth - 1)
        totals = joint.join(by_field(name + "({})", record.plain))
        return self.note(f"{name}({record.text})", f"max({totals})" if name == "max" else f"({totals})")

    def values(self, depth):
        """A number for each field."""

        def in_window():
            record = self.record(0)
            form = "max[Window at (ONSET % 2) * " + in_parentheses([1] * self.rank) + "]({})"
            total = " + ".join(by_field("sum({})", self.variable("w").plain))
            plain = by_field(form.replace("ONSET", f"({total})"), record.plain)
            return self.note(form.replace("ONSET", "sum(w)").format(record.text), plain)

        return self.one_of(
            self.weights,
            in_window,
            lambda: self.apply("sum[Grid]({})", self.record(depth - 1)),
            lambda: self.apply(f"{{}}[{self.index()}]", self.record(0)),
        )

    def record(self, depth):
        if depth <= 0:
            return self.variable(self.rng.choice("uvw"))
        generic = self.rng.choice(list(GENERICS)) if self.may_call else "abs"
        return self.one_of(
            lambda: self.combine(self.record(depth - 1), self.record(depth - 1)),
            lambda: self.combine(self.record(depth - 1), self.number(depth)),
            lambda: self.combine(self.record(depth - 1), self.values(depth)),
            lambda: self.combine(self.record(depth - 1), self.part_of(self.record(0), self.fields)),
            lambda: self.apply(generic + "({})", self.record(depth - 1)),
            lambda: self.apply(f"{{}}@{self.index()}", self.record(0)),
            lambda: self.choice(self.record, depth),
        )

    def choice(self, branch, depth):
        return self.apply("(if {} % 2 == 0 then {} else {})", self.number(depth - 1), branch(0), branch(0))

    def pair(self, item, depth):
        """Of what `item` makes for each of the two places."""
        if depth <= 0:
            items = [item(0), item(1)]
            return self.note(in_parentheses(one.text for one in items), [one.plain for one in items])
        return self.one_of(
            lambda: self.pair(item, 0),
            lambda: self.combine(self.pair(item, depth - 1), self.number(depth - 1)),
            lambda: self.combine(self.pair(item, depth - 1), self.pair(item, depth - 1)),
            lambda: self.combine(self.pair(item, depth - 1), Formula("(2, 3)", ["2", "3"])),
            lambda: self.apply("(-{})", self.pair(item, depth - 1)),
        )

    def assign(self, target, value, prefix=""):
        op = self.rng.choice(["=", "+=", "-="])
        values = leaves(by_field("{1}", target.plain, value.plain))
        plain = [f"let new{k} = {one}" for k, one in enumerate(values)]
        plain += [f"{prefix}{one} {op} new{k}" for k, one in enumerate(leaves(target.plain))]
        return Formula(f"{prefix}{target.text} {op} {value.text}", "\n".join(plain))

    def store(self):
        target = self.variable("u")
        if self.rng.random() < 0.2:
            place = f"{{}}[{self.index()}]"
            return self.assign(Formula(place.format("u"), by_field(place, target.plain)), self.values(2))
        return self.assign(target, self.record(3), self.rng.choice(["", "[Grid] ", "[Window] "]))

    def store_beside_a_call(self):
        """The call is made first, wherever it stands. Naming a part would change that."""
        self.may_call = False
        made = self.assign(self.variable("u"), self.combine(self.record(2), Formula("bump(v)", "2")))
        self.parts.clear()
        return Formula(made.text, "".join(by_field("{} += 1\n", self.variable("v").plain)) + made.plain)

    def store_to_pair(self):
        target = Formula("(u, v)", [self.variable("u").plain, self.variable("v").plain])
        if self.rng.random() < 0.1:
            plain = [by_field(form, *target.plain) for form in ("{} + {}", "{} - {}")]
            return self.assign(target, self.note("turn(u, v)", plain))
        return self.assign(target, self.pair(lambda _: self.record(1), 2))

    def scatter(self):
        key = self.record(2)
        form = f"[Grid] hits[{{}} % 5] {self.rng.choice(['+= 1', '-= 2', '*= 3'])}\n"
        return Formula(form.format(key.text), "".join(by_field(form, key.plain)))

    def show_values(self):
        self.may_reorder = False  # The parts are shown by position.
        pair = self.one_of(
            lambda: self.pair(lambda _: self.values(2), 1),
            lambda: self.apply("sum[Grid]({})", self.pair(lambda _: self.record(1), 1)),
        )
        shown = ", ".join(f"second.{k}" for k in range(len(self.fields)))
        return Formula(f"let (_, second) = {pair.text}\nprint {shown}", f"print {', '.join(pair.plain[1])}")

    def show_place(self):
        place = self.part_of(self.apply("max_at[Grid]({})", self.record(1)), self.fields)
        return Formula(f"print {place.text}", f"print {place.plain}")

    def profiles(self):
        pair = self.pair(lambda k: Formula(*[("along_x", "along_z")[k]] * 2), 2)
        use = "\nvar table: [X, Z] int\n[X, Z] table = 1000 * first + second\nprint table"
        plain = "let first = {}\nlet second = {}".format(*pair.plain)
        return Formula(f"let (first, second) = {pair.text}{use}", plain + use)

    def head(self):
        rng, direction = self.rng, in_parentheses(range(2 - self.rank, 2))
        lines = [
            f"param n = 3, nz = {rng.choice([3, 3, 4])}",
            f"region X = [0..n]\nregion Z = [0..{rng.choice(['n', 'nz'])}]",
            f"region Grid = [{', '.join('XZ'[: self.rank])}]\nregion Window = [{', '.join(['0..2'] * self.rank)}]",
            "var along_x: [X] int\nvar along_z: [Z] int\n[i in X] along_x = i + 1\n[k in Z] along_z = 7 * k * k",
            "var hits: [0..5] int = 1",
        ]
        for name, body in GENERICS.items():
            lines.append(f"fn {name}<R>(x: [R] int) {{ var y: [R] int; {body.replace('D', direction)}; return y }}")
        return HELPERS + "\n".join(lines) + "\n"


def record_spellings(rng):
    """The plain spelling, and the others."""
    g = Generator(rng)
    head, array = g.head(), "[Grid] int border wrap"
    arrays = [f"{name}.{field}" for name in "uvw" for field in g.fields]
    fill = "".join(f"[c in Grid] {one} = random_int({rng.randrange(99)}, c, 20)\n" for one in arrays)
    show = f"\nprint hits, {', '.join(arrays)}\n"
    statement = g.one_of(
        g.store, g.store, g.store_beside_a_call, g.store_to_pair, g.scatter, g.show_values, g.show_place, g.profiles
    )

    def apart(text):
        return re.sub(r"\b([uvw])\.", r"\1_", text)

    plain = head + apart(f"var {', '.join(arrays)}: {array}\n{fill}") + statement.plain + apart(show)
    if g.has_names:
        head += f"record Model {{ {', '.join(g.fields)}: {array} }}\nvar u, v, w: Model\n"
    else:
        head += f"var u, v, w: {in_parentheses([array] * len(g.fields))}\n"
    bodies = [statement.text]
    for part in rng.sample(g.parts, min(2, len(g.parts))):
        named = re.sub(r"(?<![\w\]])" + re.escape(part), "part", statement.text, count=1)
        bodies.append(f"let part = {part}\n{named}")
    return plain, [head + fill + body + show for body in bodies]
