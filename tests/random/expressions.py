"""Random well-typed expressions.

Element-wise arithmetic has the same bits however a program is run, and so may feed anything. Only a
float reduction may round differently. Here its inputs are first made multiples of 1/4, so that it
is exact in any order; sums that do round are made by statements.py, and feed nothing.
"""

from dataclasses import replace

from scope import region_text

PRELUDE = """\
record Pair { tag: i32, value: f64 }
fn item(v: int[3], k: int) -> int = v[k % 3]
fn quarters(x: f64) -> f64 = f64(int(clamp(x, -64.0, 64.0) * 4.0)) / 4.0
reduction checksum(x: int) noncommutative {
  state { hash, scale: int }
  identity { hash = 0; scale = 1 }
  accumulate { hash = hash * 1000003 + x + 1; scale *= 1000003 }
  combine(right) { hash = hash * right.scale + right.hash; scale *= right.scale }
  finalize { return hash }
}
reduction last_above(limit: int)(x: int) noncommutative {
  state { found: bool; value: int }
  identity { value = limit }
  accumulate { if x % 16 > limit % 16 { found = true; value = x + index } }
  combine(right) { if right.found { found = true; value = right.value } }
  finalize { return value }
}
reduction tally(x: int, weight: int) commutative {
  state { totals: int[5] }
  identity { }
  accumulate { totals[x % 5] += weight }
  combine(right) { for k in 0..5 { totals[k] += right.totals[k] } }
  finalize { return totals }
}
"""

NUMBERS = ["int", "i32", "f64", "f32"]


class Expressions:
    """Each method gives the text of an expression that needs no further brackets."""

    def __init__(self, random, axes, features):
        self.random, self.axes, self.features = random, axes, features
        self.functions = []
        self.names_made = 0

    def fresh(self, stem):
        self.names_made += 1
        return f"{stem}_{self.names_made}"

    def chance(self, probability, feature=None):
        return (feature is None or feature in self.features) and self.random.random() < probability

    def pick(self, *choices):
        return self.random.choice(choices)

    def some_axes(self, most=3):
        """Only the first axis is ever long, so it appears at most once."""
        rank = min(most, self.pick(1, 1, 1, 2, 2, 2, 3, 3, 4))
        axes = [self.pick(*self.axes)] + [self.pick(*self.axes[1:]) for _ in range(rank - 1)]
        self.random.shuffle(axes)
        return tuple(axes)

    def make(self, type, scope, depth):
        if depth <= 0 or self.chance(0.15):
            return self.leaf(type, scope, depth)
        if self.chance(0.08):
            test, *values = (self.make(t, scope, depth - 1) for t in ("bool", type, type))
            return f"(if {test} then {values[0]} else {values[1]})"
        callable_ = [f for f in self.functions if f.result == type]
        if callable_ and self.chance(0.1):
            function = self.pick(*callable_)
            arguments = (self.make(t, scope, depth - 1) for t in function.parameters)
            return f"{function.name}({', '.join(arguments)})"
        if type in ("int", "f64", "bool") and not scope.pure and scope.folds < 2:
            if self.chance(0.1 if scope.indices else 0.4, "folds"):
                return self.fold(type, scope, depth - 1)
        if type == "int" and scope.indices and self.chance(0.1, "shifts"):
            if bordered := [a for a in scope.arrays if a.border and a.type == "int"]:
                return self.window(self.pick(*bordered), scope, depth - 1)
        return self.fill(self.pick(*FORMS[type]), type, scope, depth - 1)

    def window(self, array, scope, depth):
        offset = self.fresh("e")
        subscripts = self.subscripts(array, replace(scope, folds=2, axes=()), depth, reading=True)
        mask = self.pick("", f" where {offset} != 0", f" where {offset} < {scope.indices[0][0]}")
        return f"sum[{offset} in -1..3{mask}]([3, 5, 7, 9][{offset} + 1] * {array.name}[{offset} + {subscripts}])"

    def fill(self, form, type, scope, depth):
        """Replaces each <TYPE> of `form`. <T> is `type`, and <N> is one random real type."""
        types = {"T": type, "N": self.pick(*NUMBERS)}
        pieces = form.replace("<T>", f"<{type}>").replace("<N>", f"<{types['N']}>").split("`")
        return "".join(
            self.make(piece[1:-1], scope, depth) if i % 2 else piece
            for i, piece in enumerate(pieces)
        )

    def leaf(self, type, scope, depth):
        arrays = [a for a in scope.arrays if a.type == type]
        scalars = [s.name for s in scope.scalars if s.type == type]
        if arrays and self.chance(
            0.75 if scope.indices else 0.15, None if scope.indices else "elements"
        ):
            fitting = [a for a in arrays if set(a.axes) <= {axis for _, axis in scope.indices}]
            if fitting or "gathers" in self.features or not scope.indices:
                return self.element(self.pick(*fitting or arrays), scope, depth)
        if scope.indices and type in NUMBERS and self.chance(0.6):
            index = self.pick(*scope.indices)[0]
            return index if type == "int" else f"{type}({index})"
        return self.pick(*scalars) if scalars and self.chance(0.6) else self.literal(type)

    def literal(self, type):
        whole, real = self.random.randint(-4, 9), self.random.randint(-30, 50) / 10
        return {
            "bool": self.pick("true", "false"),
            "int": f"int({whole})",
            "i32": f"i32({whole})",
            "f64": f"f64({real})",
            "f32": f"f32({real})",
            "c128": f"complex(f64({real}), f64({whole}))",
            "Pair": f"Pair({whole}, {real})",
            "int[3]": f"[{whole}, 2, {whole * whole}]",
        }[type]

    def element(self, array, scope, depth):
        ambiguous = any(set(array.axes) & set(axes) or len(array.axes) == len(axes) for axes in scope.around)
        ambiguous |= scope.folds > 0  # Other arrays in the reduction may have its index as their subscripts.
        if array.axes == scope.axes and self.chance(0.7) and not ambiguous:
            if array.border and self.chance(0.6, "shifts"):
                return f"{array.name}@({', '.join(str(self.shift(a)) for a in array.axes)})"
            return array.name
        return f"{array.name}[{self.subscripts(array, scope, depth, reading=True)}]"

    def shift(self, axis):
        if self.chance(0.1):
            return self.pick(1, -1)  # Between the indices of a strided axis.
        return axis.stride * self.pick(0, 0, 1, -1, 1, -1, 2, -3, self.random.randint(-20, 20))

    def subscripts(self, array, scope, depth, reading):
        unused = list(scope.indices)
        self.random.shuffle(unused)
        subscripts = []
        for axis in array.axes:
            own = next((index for index in unused if index[1] == axis), None)
            if own and not self.chance(0.1, "gathers"):
                if not self.chance(0.1, "gathers"):
                    unused.remove(own)
                subscripts.append(self.near(own[0], axis, reading and array.border))
            else:
                varies = "gathers" in self.features and self.chance(0.7)
                number = (
                    self.make("int", scope, depth - 1)
                    if varies and depth > -2
                    else self.literal("int")
                )
                subscripts.append(axis.index_from(number))
        return ", ".join(subscripts)

    def near(self, index, axis, may_leave):
        if may_leave and self.chance(0.5, "shifts"):
            return f"{index} + {self.shift(axis)}"
        if may_leave and axis.stride == 1 and self.chance(0.5, "strides"):
            return self.pick(f"2 * {index}", f"3 * {index} - 1", f"{index} div 2", f"4 - {index}")
        return index

    def part_of(self, axes):
        """A region that lies within the product of `axes`."""
        if not self.chance(0.25, "parts"):
            return region_text(axes)
        whole = region_text(axes)
        steps = ", ".join(str(self.pick(1, 2, 3)) for _ in axes)
        edge = ", ".join(str(a.stride * self.pick(0, 1, -1, 2)) for a in axes)
        moved = ", ".join(str(a.stride * self.pick(0, 1, -1, 3)) for a in axes)
        return self.pick(
            f"({whole} by ({steps}))",
            f"(({edge}) in {whole})",
            f"intersect({whole}, {whole} at ({moved}))",
        )

    def domain(self, axes, scope, depth, whole=False):
        """The text between a domain's brackets, and the scope inside it."""
        names = [self.fresh("i") for _ in axes]
        inner = scope.inside(names, axes)
        pattern = names[0] if len(names) == 1 else f"({', '.join(names)})"
        text = f"{pattern} in {region_text(axes) if whole else self.part_of(axes)}"
        if self.chance(0.2, "masks"):
            text += f" where {self.make('bool', inner, min(depth, 1))}"
        return text, inner

    def fold_axes(self, scope):
        """Often those that an array has besides the enclosing indices."""
        outer = [axis for _, axis in scope.indices]
        axes = list(self.pick(*scope.arrays).axes if scope.arrays else self.some_axes())
        for axis in outer:
            if axis in axes:
                axes.remove(axis)
        room = max(1, 4 - len(outer))
        return tuple(axes[:room]) or (self.pick(*self.axes[1:]),)

    def fold(self, type, scope, depth):
        scope = replace(scope, folds=scope.folds + 1)
        if not self.chance(0.7, "along") and scope.indices:
            scope = self.outside_domains(scope)
        domain, inner = self.domain(self.fold_axes(scope), scope, depth)
        return self.reduction(type, f"[{domain}]", inner, depth)

    def outside_domains(self, scope):
        """A `let` inside a parallel block varies with its indices too."""
        scalars = tuple(s for s in scope.scalars if not s.name.startswith("each"))
        return replace(scope.without_indices(), scalars=scalars)

    def reduction(self, type, domain, scope, depth, prefix=""):
        form = self.pick(*REDUCTIONS[type]).replace("@", prefix).replace("[]", domain)
        return self.fill(form, type, scope, depth)


INTEGER_FORMS = 2 * ["(`<T>` + `<T>`)", "(`<T>` - `<T>`)", "(`<T>` * `<T>`)"] + [
    "(2 * `<T>` div (`<T>` | 1))",
    "(`<T>` % 7)",
    "(2 * `<T>` div -3)",
    "min(`<T>`, `<T>`)",
    "max(`<T>`, `<T>`)",
    "abs(`<T>`)",
    "(-`<T>`)",
    "(`<T>` & `<T>`)",
    "xor(`<T>`, `<T>`)",
    "(`<T>` >> 2)",
    "(`<T>` ^ 2)",
]
FLOAT_FORMS = 2 * ["(`<T>` + `<T>`)", "(`<T>` - `<T>`)", "(`<T>` * `<T>`)"] + [
    "(`<T>` / (1 + abs(`<T>`)))",
    "min(`<T>`, `<T>`)",
    "clamp(`<T>`, -9, 9)",
    "sqrt(abs(`<T>`))",
    "sin(`<T>`)",
    "tanh(`<T>`)",
    "floor(`<T>`)",
    "(-`<T>`)",
]
FORMS = {
    "bool": 2 * ["(`<N>` < `<N>`)", "(`<N>` >= `<N>`)", "(`<int>` % 3 == 0)"]
    + ["(`<N>` != `<N>`)", "(`<T>` and `<T>`)", "(`<T>` or `<T>`)", "(not `<T>`)"],
    "int": INTEGER_FORMS
    + ["int(`<N>`)", "int(`<bool>`)", "random_int(3, `<int>`, 100)", "item(`<int[3]>`, `<int>`)"],
    "i32": INTEGER_FORMS + 3 * ["i32(`<N>`)"] + ["`<Pair>`.tag"],
    "f64": FLOAT_FORMS
    + ["f64(`<N>`)", "f64(`<int>` % 9)", "random(5, `<int>`)", "`<Pair>`.value", "real(`<c128>`)"],
    "f32": FLOAT_FORMS + 3 * ["f32(`<N>`)"],
    "c128": ["(`<T>` + `<T>`)", "(`<T>` * `<T>`)", "conj(`<T>`)", "complex(`<f64>`, `<f64>`)"],
    "Pair": ["Pair(`<i32>`, `<f64>`)"],
    "int[3]": ["[`<int>`, `<int>`, `<int>`]", "[`<int>`; 3]"],
}

# `[]` stands for the domain, and `@` for where `scan` goes.
REDUCTIONS = {
    "int": 3 * ["(@sum[](`<int>`))", "(@checksum[](`<int>`))"]
    + [
        "(@max[](`<int>`))",
        "(@product[](`<int>` | 1))",
        "(@count[](`<bool>`))",
        "(@last_above(9)[](`<int>`))",
        "(@tally[](`<int>`, `<int>`))[2]",
        "(@min_at[](quarters(`<f64>`))).1",
        "(@top_k(3)[](quarters(`<f64>`)))[1].index",
        "int(@sum[](`<i32>`))",
        "item(@sum[](`<int[3]>`), 1)",
        "(@histogram(4, -8, 8)[](`<f64>`))[2]",
        "(@max_at[](`<int>` % 4)).index",
    ],
    "f64": 2 * ["(@sum[](quarters(`<f64>`)))", "(@sum[](quarters(`<f64>`) * quarters(`<f64>`)))"]
    + [
        "f64(@sum[](f32(int(quarters(`<f64>`)))))",
        "imag(@sum[](complex(1.0, quarters(`<f64>`))))",
        "clamp(@min[](quarters(`<f64>`)), -99, 99)",
        "(@dot[](quarters(`<f64>`), quarters(`<f64>`)))",
    ],
    "bool": ["(@any[](`<bool>`))", "(@all[](`<bool>`))"],
}
