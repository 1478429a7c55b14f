"""Random expressions. Tessel's text converts implicitly wherever it may, and NumPy's always explicitly."""

import re
from dataclasses import replace

from .scope import CONVERT, FLOATS, INTEGERS, Expression, Index, Region

NARROWER = {"c128": ["f64", "int"], "f64": ["f32", "int", "i32"], "f32": ["i32", "int"], "int": ["i32"], "i32": []}


class NothingToPick(Exception):
    """The scope lacks what a maker needs."""


def converted(value, type):
    """As NumPy text."""
    return value.numpy if value.type == type else f"{CONVERT[type]}({value.numpy})"


def cast(value, type):
    if value.type == type:
        return value
    if value.type == "c128":
        return cast(combine("(real({0}) - imag({0}))", "real_minus_imag({})", "f64", value), type)
    return Expression(f"{type}({value.tessel})", converted(value, type), type, value.names_sparse)


def plain(text):
    """An int that is written alike in both languages."""
    return Expression(text, f"i64({text})", "int")


def is_constant(value):
    """Whether it is made of literals and parameters alone."""
    return set(re.findall(r"[a-z]\w*", value.tessel)) <= {"nx", "ny", "nz", "i32", "int", "div", "abs", "min", "max"}


def combine(tessel, numpy, type, *operands):
    return Expression(
        tessel.format(*(operand.tessel for operand in operands)),
        numpy.format(*(operand.numpy for operand in operands)),
        type,
        any(operand.names_sparse for operand in operands),
    )


class Expressions:
    def pick(self, *choices):
        if not choices:
            raise NothingToPick()
        return self.random.choice(choices)

    def chance(self, probability, feature=None):
        return (feature is None or feature in self.features) and self.random.random() < probability

    def weighted(self, table):
        """Rows are (the feature that it needs, a weight, the choice)."""
        rows = [row for row in table if row[0] is None or row[0] in self.features]
        return self.random.choices([row[2] for row in rows], [row[1] for row in rows])[0]

    def fresh(self, stem):
        self.names += 2 if self.names in (31, 63) else 1  # i32 and f64 are types.
        return f"{stem}{self.names}"

    def number_type(self):
        return self.random.choice(self.types)

    def element_type(self):
        return "c128" if self.chance(0.8, "complex") else self.number_type()

    # Regions

    def region(self, axes, scope, whole=False, masked=0.25):
        matrices = [a for a in scope.arrays if a.mostly_zero and a.axes == axes]
        if matrices and not whole and self.chance(0.2):
            return self.nonzeros(self.pick(*matrices))
        if len(axes) > 1 and "".join(a.name for a in axes) in self.products and self.chance(0.5):
            region = self.product_region(axes, whole)
        else:
            parts = [(axis.name, axis.name, 0) if whole else self.part_of(axis) for axis in axes]
            indices = tuple(Index(self.fresh("i"), axis, part[2]) for axis, part in zip(axes, parts))
            tessel = ", ".join(f"{index.name} in {part[0]}" for index, part in zip(indices, parts))
            region = Region(tessel, f"({''.join(f'{part[1]}, ' for part in parts)})", indices)
        if self.chance(masked, "masks"):
            return replace(region, mask=self.condition(scope.inside(region), 1))
        return region

    def nonzeros(self, array):
        indices = tuple(Index(self.fresh("i"), axis) for axis in array.axes)
        names = ", ".join(index.name for index in indices)
        tessel = f"{names if len(indices) == 1 else f'({names})'} in nonzero({array.name})"
        ranges = f"({''.join(f'{axis.name}, ' for axis in array.axes)})"
        return Region(tessel, ranges, indices, Expression("", f"({array.name}.at({names}) != 0)", "bool"))

    def product_region(self, axes, whole):
        name, margin = "".join(axis.name for axis in axes), 0 if whole else self.pick(0, 0, 1)
        indices = tuple(Index(self.fresh("i"), axis, margin) for axis in axes)
        tessel = f"({', '.join(i.name for i in indices)}) in {f'shrink({name}, 1)' if margin else name}"
        return Region(tessel, f"({''.join(a.name + '[1:-1]' * margin + ', ' for a in axes)})", indices)

    def part_of(self, axis):
        """Its two texts, and its margin."""
        name = axis.name
        if not self.chance(0.3, "parts"):
            return name, name, 0
        return self.pick(
            (f"shrink({name}, 1)", f"{name}[1:-1]", 1),
            (f"shrink({name}, 2)", f"{name}[2:-2]", 2),
            (f"({name} by 2)", f"{name}[::2]", 0),
            (f"{axis.low}..{axis.low + 1}", f"{name}[:1]", 0),
            (f"(shrink({name}, 1) by 3)", f"{name}[1:-1:3]", 1),
        )

    # Reading arrays

    def subscript(self, axis, scope, depth, bordered=False, regular=False):
        mine = [index for index in scope.indices if index.axis == axis]
        if mine and (regular or not self.chance(0.15, "gathers")):
            index = mine[-1] if self.chance(0.7) else self.pick(*mine)
            reach = self.pick(1, 1, 2, 4) if bordered else index.margin
            shift = self.random.randint(-reach, reach) * axis.stride if self.chance(0.7, "shifts") else 0
            return plain(f"{index.name} + {shift}" if shift else index.name)
        if mine and self.chance(0.3):
            return plain(f"{2 * axis.low} + {axis.stride} * ({axis.count} - 1) - {mine[-1].name}")
        if scope.indices and bordered and self.chance(0.5):
            index = plain(self.pick(*scope.indices).name)
            texts = self.pick(("2 * {}", "2 * {}"), ("2 * {} - 1", "2 * {} - 1"), ("{} div 2", "{} // 2"))
            return combine(*texts, "int", index)
        if not self.chance(0.8, "gathers") or depth < 0:
            return plain(self.pick(f"{axis.low}", f"{axis.high} - {axis.stride}"))
        return self.somewhere_on(axis, scope, depth, outside=bordered)

    def somewhere_on(self, axis, scope, depth, outside=False):
        position = self.number("int", scope, depth - 1)
        if outside:
            text = f"{axis.low - 3} + {{}} % ({axis.stride} * {axis.count} + 6)"
        elif (axis.low, axis.stride) == (0, 1):
            text = f"{{}} % {axis.count}"
        else:
            text = f"{axis.low} + {axis.stride} * ({{}} % {axis.count})"
        return combine(text, text, "int", position)

    def element(self, array, subscripts, scope):
        """The Tessel text of an element, without subscripts if the statement's index serves.

        A quarter of the regions always have subscripts. Tessel refuses a whole reduction that mixes the two styles.
        """
        if tuple(index.axis for index in scope.implicit) == array.axes and int(scope.implicit[0].name[1:]) % 4:
            split = [(s.tessel + " + 0").split(" + ") for s in subscripts]
            if all(part[0] == i.name and len(part) <= 3 for part, i in zip(split, scope.implicit)):
                shifts = [part[1] for part in split]
                return array.name if set(shifts) == {"0"} else f"{array.name}@({', '.join(shifts)})"
        return f"{array.name}[{', '.join(s.tessel for s in subscripts)}]"

    def component(self, array, scope, depth):
        """Its suffix in Tessel, and its subscripts."""
        if array.record:
            field = self.pick(0, 1)
            return "." + ("first", "second")[field], [plain(str(field))]
        chosen = [
            combine(f"{{}} % {n}", f"{{}} % {n}", "int", self.number("int", scope, depth - 1))
            if depth >= 0 and self.chance(0.5)
            else plain(str(self.random.randrange(n)))
            for n in array.components
        ]
        return f"[{', '.join(c.tessel for c in chosen)}]" if chosen else "", chosen

    def read(self, array, scope, depth, regular=False):
        bordered = array.border is not None and not array.components
        subscripts = [self.subscript(axis, scope, depth, bordered, regular) for axis in array.axes]
        return self.read_at(array, subscripts, scope, depth)

    def read_at(self, array, subscripts, scope, depth=0):
        suffix, components = self.component(array, scope, depth)
        element = self.element(array, subscripts, replace(scope, implicit=()) if suffix else scope)
        numpy = f"{array.name}.at({', '.join(s.numpy for s in subscripts + components)})"
        return Expression(element + suffix, numpy, array.type, array.sparse)

    def guarded_read(self, type, scope, depth):
        """It would be outside the array but for the `if`."""
        arrays = [a for a in scope.arrays if a.type == type and a.axes[0] in [i.axis for i in scope.indices]]
        if not arrays:
            return self.leaf(type, scope, depth)
        array = self.pick(*arrays)
        axis = array.axes[0]
        index = next(index.name for index in scope.indices if index.axis == axis)
        step, inside = self.pick((1, f"{index} + {axis.stride} < {axis.high}"), (-1, f"{index} > {axis.low}"))
        rest = [self.subscript(other, scope, depth - 1) for other in array.axes[1:]]
        value = self.read_at(array, [plain(f"{index} + {step * axis.stride}"), *rest], scope)
        return self.choice(Expression(inside, f"boolean({inside})", "bool"), value, self.literal(type))

    # Numbers

    def literal(self, type):
        """As it is written, so that it adapts to the other operand."""
        if type in INTEGERS:
            text = str(self.pick(0, 1, 1, 2, 2, 3, 5, 7, -1, -2, 1000))
        elif self.chance(0.06, "oddities"):
            text = self.pick("nan", "inf", "-inf", "-0.0")
            return Expression(f"{type}({text})", f"{type}(float('{text}'))", type)
        else:
            text = self.pick("0", "0.0", "1", "2", "3", "0.5", "0.25", "1.5", "-1", "-0.5", "-2.0")
        return Expression(f"({text})" if text[0] == "-" else text, f"{CONVERT[type]}({text})", type)

    def constant(self, type):
        value = self.literal(type)
        return replace(value, tessel=f"{type}({value.tessel})")

    def leaf(self, type, scope, depth):
        here = {index.axis for index in scope.indices}
        arrays = [a for a in scope.arrays if a.type != "bool" and (a.type == type or self.chance(0.15))]
        local = [a for a in arrays if set(a.axes) <= here]
        scalars = [s for s in scope.scalars if s.type == type]
        if local and self.chance(0.75):
            return cast(self.read(self.pick(*local, *local[-3:]), scope, depth), type)
        if scalars and self.chance(0.5):
            name = self.pick(*scalars).name
            return Expression(name, name, type)
        if arrays and self.chance(0.4):
            return cast(self.read(self.pick(*arrays), scope, depth - 1), type)
        if scope.indices:
            value = plain(self.pick(*scope.indices).name)
            text = self.pick("{}", "({} % 5)", "({} * 7 % 11 - 4)")
            return cast(combine(text, text, "int", value), type)
        return cast(plain(self.pick(*self.axes).count), type)

    def number(self, type, scope, depth):
        if depth <= 0:
            return self.leaf(type, scope, depth)
        if type == "c128":
            return self.pick(self.arithmetic, self.arithmetic, self.conditional, self.complex)(type, scope, depth)
        maker = self.weighted(
            [
                (None, 2, self.leaf),
                (None, 9, self.arithmetic),
                (None, 1.2, self.division),
                ("builtins", 3, self.builtin),
                ("branches", 1.5, self.conditional),
                ("branches", 0.5, self.guarded_read),
                ("functions", 1.5, self.call),
                ("folds", 1.2, self.nested_reduction),
                ("windows", 1.5, self.window),
            ]
        )
        return maker(type, scope, depth)

    def complex(self, type, scope, depth):
        if self.chance(0.5):
            return combine("conj({})", "np.conj({})", type, self.number(type, scope, depth - 1))
        parts = [self.number("f64", scope, depth - 1) for _ in range(2)]
        return combine("complex({}, {})", "make_complex({}, {})", type, *parts)

    def operands(self, type, scope, depth):
        """Two that meet as `type`."""
        first = self.number(type, scope, depth - 1)
        narrower = [other for other in NARROWER[type] if other in self.types]
        if self.chance(0.35):
            second = self.literal(type)
        else:
            second = self.number(self.pick(*narrower) if narrower and self.chance(0.2) else type, scope, depth - 1)
            second = replace(second, numpy=converted(second, type))
        return (first, second) if self.chance(0.5) else (second, first)

    def arithmetic(self, type, scope, depth):
        return self.apply(self.pick("+", "+", "-", "*", "*"), *self.operands(type, scope, depth), type)

    def apply(self, operator, left, right, type):
        if operator == "*" and (left.names_sparse or right.names_sparse):
            numpy = f"sparse_times({{}}, {{}}, {left.names_sparse}, {right.names_sparse})"
            return combine("({} * {})", numpy, type, left, right)
        if operator == "*" and type in INTEGERS and is_constant(left) and is_constant(right):
            return combine("({} * {})", "constant_product({}, {})", type, left, right)
        if operator == "*" and type == "c128":
            return combine("({} * {})", "times({}, {})", type, left, right)
        return combine(f"({{}} {operator} {{}})", f"({{}} {operator} {{}})", type, left, right)

    def division(self, type, scope, depth):
        if type in FLOATS:
            if type == "f64" and self.chance(0.3):
                left, right = self.operands(self.pick(*INTEGERS), scope, depth)
                return combine("({} / {})", "(f64({}) / f64({}))", type, left, right)
            if self.chance(0.5):
                divisor = self.pick(2, 4, -2)
                return combine(
                    f"({{}} / {divisor})", f"({{}} / {type}({divisor}))", type, self.number(type, scope, depth - 1)
                )
            left, right = self.operands(type, scope, depth)
            return self.apply("/", left, right, type)
        operator, function = self.pick(("div", "divide_integers"), ("%", "remainder"))
        left, texts = self.number(type, scope, depth - 1), (f"({{}} {operator} {{}})", f"{function}({{}}, {{}})")
        if self.chance(0.6):
            divisor = self.pick(2, 3, 4, 7, -3, -1, 1000000007, "ny", "(-nx)", "(nx * 65537)" if type == "int" else 5)
            return combine(*texts, type, left, Expression(f"{type}({divisor})", f"{CONVERT[type]}({divisor})", type))
        right = self.leaf(type, scope, 0)
        return self.choice(combine("{} != 0", "({} != 0)", "bool", right), combine(*texts, type, left, right), left)

    def builtin(self, type, scope, depth):
        if self.chance(0.3):
            name = self.pick("min", "max")
            return combine(f"{name}({{}}, {{}})", f"{name}imum({{}}, {{}})", type, *self.operands(type, scope, depth))
        if self.chance(0.15):
            return cast(self.number(self.number_type(), scope, depth - 1), type)
        if self.chance(0.1):
            flag = self.condition(scope, depth - 1)
            return cast(cast(flag, "int"), type)
        x = self.number(type, scope, depth - 1)
        if type in FLOATS and self.chance(0.1):
            return combine(f"copysign({type}(1), {{}})", "sign_bit({})", type, x)
        convert = CONVERT[type]
        forms = [("(-{})", "(-{})"), ("abs({})", "abs({})"), ("({}^2)", "np.square({})")]
        forms += [
            ("sign({})", "sign({})"),
            ("clamp({}, -2, 3)", f"minimum(maximum({{}}, {convert}(-2)), {convert}(3))"),
        ]
        if type in FLOATS:
            forms += [(f"{name}({{}})", f"np.{name}({{}})") for name in ("floor", "ceil", "trunc", "sqrt")]
            forms += [("round({})", "np.rint({})"), ("({} % 2)", f"({{}} % {convert}(2))")]
        else:
            forms += [
                (f"({{}} {bits})", f"({{}} {bits[:-1]}{convert}({bits[-1]}))")
                for bits in ("& 6", "| 1", ">> 1", "<< 3")
            ]
        return combine(*self.pick(*forms), type, x)

    def choice(self, condition, then, otherwise):
        numpy = "choose({}, lambda: {}, lambda: {})"
        return combine("(if {} then {} else {})", numpy, then.type, condition, then, otherwise)

    def conditional(self, type, scope, depth):
        otherwise = self.constant(type) if self.chance(0.5) else self.number(type, scope, depth - 1)
        return self.choice(self.condition(scope, depth - 1), self.number(type, scope, depth - 1), otherwise)

    def call(self, type, scope, depth):
        functions = [f for f in scope.functions if f.result == type]
        if not functions:
            return self.arithmetic(type, scope, depth)
        function = self.pick(*functions)
        text = f"{function.name}({', '.join('{}' for _ in function.parameters)})"
        return combine(text, text, type, *(self.number(t, scope, depth - 1) for t in function.parameters))

    # Conditions

    def condition(self, scope, depth):
        if depth > 0 and self.chance(0.3):
            left, right = self.condition(scope, depth - 1), self.condition(scope, depth - 1)
            return self.pick(
                combine("({} and {})", "choose({}, lambda: {}, lambda: np.False_)", "bool", left, right),
                combine("({} or {})", "choose({}, lambda: np.True_, lambda: {})", "bool", left, right),
                combine("(not {})", "(~{})", "bool", left),
            )
        flags = [array for array in scope.arrays if array.type == "bool"]
        if flags and self.chance(0.3):
            return self.read(self.pick(*flags), scope, depth)
        if scope.indices and self.chance(0.25):
            i, j = (self.pick(*scope.indices).name for _ in range(2))
            text = self.pick(f"({i} <= {j} + 1)", f"(({i} + {j}) % 3 == 0)", f"({i} % 40 == 1)", f"({i} < 3)", f"({i} {self.pick('<', '>', '>=', '==')} {self.pick('', '2 * ', '9 - ')}{j})")
            return Expression(text, f"boolean{text}", "bool")
        type = self.number_type()
        if type in FLOATS and self.chance(0.15):
            name = self.pick("nan", "inf", "finite")
            return combine(f"is_{name}({{}})", f"np.is{name}({{}})", "bool", self.number(type, scope, depth))
        return self.apply(self.pick("<", "<=", ">", ">=", "==", "!=", "!="), *self.operands(type, scope, depth), "bool")

    def value(self, type, scope, depth):
        return self.condition(scope, depth) if type == "bool" else self.number(type, scope, depth)
