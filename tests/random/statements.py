"""Random well-typed programs. A seed fixes the text; sizes are launch parameters."""

import random as randomness
from dataclasses import replace

from expressions import PRELUDE, Expressions
from scope import Array, Axis, Function, Program, Scalar, Scope, region_text

# Each program uses a random subset, since a bug often hides behind the features that it lacks.
FEATURES = """along blocks calls control elements folds gathers inputs keyed masks parts reshape
    rounding scans scatters shifts sparse strides structures""".split()
BORDERS = ["", "constant", "constant", "clamp", "wrap", "reflect"]
FILE_TYPES = ["int", "i32", "f64", "f32", "bool", "c128"]


def indented(lines):
    return ["  " + line for line in lines]


class Statements(Expressions):
    """Each statement method gives its lines and the scope after them, or None if it cannot be."""

    def __init__(self, random, axes, features):
        super().__init__(random, axes, features)
        self.declarations = []  # Of functions, which go before main's statements.
        self.inputs = []

    def some_type(self):
        if self.chance(0.2, "structures"):
            return self.pick("c128", "Pair", "int[3]")
        return self.pick("int", "int", "int", "f64", "f64", "f64", "i32", "f32", "bool")

    def depth(self):
        return self.pick(1, 1, 2, 2, 3)

    def block(self, scope, count, nesting):
        lines = []
        makers = [m for m in MAKERS if m[0] is None or m[0] in self.features]
        while count > 0:
            _, _, maker = self.random.choices(makers, [m[1] for m in makers])[0]
            if made := maker(self, scope, nesting):
                lines, scope, count = lines + made[0], made[1], count - 1
        return lines, scope

    def target(self, scope, types=None):
        arrays = [a for a in scope.arrays if a.writable and (a.type == "int" or not a.sparse)]
        arrays = [a for a in arrays if not types or a.type in types]
        return self.pick(*arrays) if arrays else None

    def operator(self, type):
        return self.pick("=", "=", "+=", "-=") if type in ("int", "i32", "f64", "f32") else "="

    def new_array(self, scope, type=None):
        axes = (
            self.pick(*scope.arrays).axes
            if scope.arrays and self.chance(0.6)
            else self.some_axes(4)
        )
        array = Array(self.fresh("a"), type or self.some_type(), axes, self.pick(*BORDERS))
        border = self.literal(array.type) if array.border == "constant" else array.border
        return (
            array,
            f"{array.name}: {region_text(axes)} {array.type}" + f" border {border}" * bool(border),
        )

    def declare_array(self, scope, _):
        array, text = self.new_array(scope)
        domain, inner = self.domain(array.axes, scope, 1, whole=True)
        value = self.make(array.type, inner, self.depth())
        if array.type in ("int", "f64"):
            value += f" + random_int({self.names_made}, {' + 31 * '.join(n for n, _ in inner.indices)}, 19)"
        return [f"var {text}", f"[{domain}] {array.name} = {value}"], scope.with_array(array)

    def declare_scalar(self, scope, _):
        scalar = Scalar(self.fresh("s"), self.some_type(), writable=self.chance(0.5))
        value = self.make(scalar.type, scope, self.depth())
        line = f"{'var' if scalar.writable else 'let'} {scalar.name} = {value}"
        return [line], scope.with_scalar(scalar)

    def assign_scalar(self, scope, _):
        if scalars := [s for s in scope.scalars if s.writable]:
            scalar = self.pick(*scalars)
            value = self.make(scalar.type, scope, self.depth())
            return [f"{scalar.name} {self.operator(scalar.type)} {value}"], scope

    def store(self, array, inner):
        return (
            f"{array.name} {self.operator(array.type)} {self.make(array.type, inner, self.depth())}"
        )

    def assign_array(self, scope, _):
        if array := self.target(scope):
            domain, inner = self.domain(array.axes, scope, 2)
            return [f"[{domain}] {self.store(array, inner)}"], scope

    def parallel_block(self, scope, _):
        if not (first := self.target(scope)):
            return None
        domain, inner = self.domain(first.axes, scope, 1)
        alike = replace(scope, arrays=tuple(a for a in scope.arrays if a.axes == first.axes))
        each = Scalar(self.fresh("each"), self.some_type())
        lines = [f"let {each.name} = {self.make(each.type, inner, 2)}"]
        inner = inner.with_scalar(each)
        stores = [self.store(self.target(alike), inner) for _ in range(3)]
        if self.chance(0.5):
            test = self.make("bool", inner, 1)
            stores[1:] = [f"if {test} {{ {stores[1]} }} else {{ {stores[2]} }}"]
        return [f"[{domain}] {{", *indented(lines + stores), "}"], scope

    def scatter(self, scope, _):
        if array := self.target(scope):
            domain, inner = self.domain(self.pick(*scope.arrays).axes, scope, 1)
            subscripts = self.subscripts(array, inner, 2, reading=False)
            operator = self.pick("=", "+=") if array.type in ("int", "i32") else "="
            value = self.make(array.type, inner, self.depth())
            return [f"[{domain}] {array.name}[{subscripts}] {operator} {value}"], scope

    def assign_element(self, scope, _):
        if array := self.target(scope):
            subscripts = self.subscripts(array, scope, 1, reading=False)
            value = self.make(array.type, scope, 1)
            return [f"{array.name}[{subscripts}] {self.operator(array.type)} {value}"], scope

    def keyed_domain(self, array, scope):
        domain, inner = self.domain(self.pick(*scope.arrays).axes, replace(scope, folds=1), 1)
        keys = ", ".join(axis.index_from(self.make("int", inner, 1)) for axis in array.axes)
        return f"[{domain} per ({keys})]", inner

    def keyed(self, scope, _):
        if array := self.target(scope, ("int", "f64", "bool")):
            value = self.reduction(array.type, *self.keyed_domain(array, scope), 1)
            return [
                f"{region_text(array.axes)} {array.name} {self.operator(array.type)} {value}"
            ], scope

    def scan(self, scope, _):
        if not (array := self.target(scope, ("int", "f64", "bool"))):
            return None
        domain, inner = self.domain(array.axes, replace(scope, folds=1), 1, whole=True)
        along = self.pick(*inner.indices)[0]
        if self.chance(0.5):
            along, inner = self.domain(array.axes, replace(scope, folds=1), 1, whole=True)
        value = self.reduction(
            array.type, f"[{along}]", inner, 1, self.pick("scan ", "exclusive scan ")
        )
        return [f"[{domain}] {array.name} = {value}"], scope

    def rounding_sum(self, scope, nesting):
        """Sums that round, into an output that is compared to rounding and that nothing reads."""
        if nesting > 0:
            return None
        array = Array(self.fresh("rounded"), "f64", self.some_axes(2))
        domain, inner = self.domain(array.axes, replace(scope, folds=2), 0, whole=True)
        form = self.pick("fold", "fold", "keyed", "scan")
        if form == "keyed":
            domain, (over, inner) = region_text(array.axes)[1:-1], self.keyed_domain(array, scope)
        else:
            axes = array.axes if form == "scan" else self.fold_axes(inner)
            outer = inner if form == "fold" else replace(scope, folds=2)
            over, inner = self.domain(axes, outer, 0, whole=True)
            over = f"[{over}]"
        term = f"2 + sin(quarters({self.make('f64', inner, 1)}))"
        value = f"{'scan ' * (form == 'scan')}{self.pick('sum', 'norm', 'mean')}{over}({term})"
        declaration = f"var {array.name}: {region_text(array.axes)} f64"
        return [declaration, f"[{domain}] {array.name} = {value}", f"output {array.name}"], scope

    def reshape(self, scope, _):
        source = self.pick(*scope.arrays)
        axes = tuple(self.random.sample(source.axes, len(source.axes)))
        view = Array(self.fresh("v"), source.type, axes, writable=False)
        return [f"let {view.name} = reshape({source.name}, {region_text(axes)})"], scope.with_array(
            view
        )

    def declare_sparse(self, scope, nesting):
        axes = self.some_axes(3)
        array = Array(self.fresh("S"), self.pick("f64", "f64", "int"), axes, sparse=True)
        cut = self.random.randint(1, len(axes))
        factors = ", ".join(region_text(part) for part in (axes[:cut], axes[cut:]) if part)
        if self.chance(0.5, "inputs") and nesting == 0:
            array = replace(array, writable=False)
            self.inputs.append(array)
            return [f"input {array.name}: [{factors}] {array.type}"], scope.with_array(array)
        array = replace(array, border=self.pick("", "", "0", "wrap"))
        border = f" border {array.border}" * bool(array.border)
        scope = scope.with_array(array)
        return [
            f"var {array.name}: sparse [{factors}] {array.type}{border}",
            *self.assign_sparse(scope, nesting, array)[0],
        ], scope

    def finite(self, type, scope):
        value = self.make(type, scope, 1)
        return f"quarters({value})" if type == "f64" else value

    def assign_sparse(self, scope, _, array=None):
        own = [a for a in scope.arrays if a.sparse and a.writable]
        if not own:
            return None
        array = array or self.pick(*own)
        domain, inner = self.domain(array.axes, scope, 1, whole=True)
        index = " + 31 * ".join(name for name, _ in inner.indices)
        test = f"random({self.names_made}, {index}) < 0.2"
        value = f"if {test} then {self.finite(array.type, inner)} else 0"
        alike = [
            a for a in scope.arrays if a.sparse and (a.axes, a.type) == (array.axes, array.type)
        ]
        if self.chance(0.4) and len(alike) > 1:
            one, other = self.pick(*alike).name, self.pick(*alike).name
            value = self.pick(f"{one} + {other}", f"{one} * {self.pick(2, -1)}", f"{one} - {other}")
        return [f"[{domain}] {array.name} = {value}"], scope

    def sparse_product(self, scope, _):
        if not (sparse := [a for a in scope.arrays if a.sparse and len(a.axes) > 1]):
            return None
        matrix = self.pick(*sparse)
        names = [self.fresh("i") for _ in matrix.axes]
        cut = self.random.randrange(1, len(names))
        sides = [(names[:cut], matrix.axes[:cut]), (names[cut:], matrix.axes[cut:])]
        self.random.shuffle(sides)
        kept, summed = (", ".join(f"{n} in {a.name}" for n, a in zip(*side)) for side in sides)
        dense = replace(scope, folds=2, arrays=tuple(a for a in scope.arrays if not a.sparse))
        vector = Array(self.fresh("a"), matrix.type, sides[1][1])
        result = Array(self.fresh("a"), matrix.type, sides[0][1])
        term = f"{matrix.name}[{', '.join(names)}] * {vector.name}[{', '.join(sides[1][0])}]"
        lines = [f"var {a.name}: {region_text(a.axes)} {a.type}" for a in (vector, result)]
        lines.append(
            f"[{summed}] {vector.name} = {self.finite(matrix.type, dense.inside(*sides[1]))}"
        )
        lines.append(
            f"[{kept}] {result.name} = {self.pick('sum', 'sum', 'sum', 'max')}[{summed}]({term})"
        )
        if matrix.type == "f64":
            lines.append(f"{region_text(result.axes)} {result.name} = quarters({result.name})")
        return lines, scope.with_array(vector).with_array(result)

    def declare_input(self, scope, nesting):
        if nesting == 0:
            array, text = self.new_array(scope, self.pick(*FILE_TYPES))
            self.inputs.append(array)
            text = (
                text.replace(": ", ": dense ", 1) if array.type in ("f64", "f32", "c128") else text
            )
            return [f"input {text}"], scope.with_array(replace(array, writable=False))

    def write_and_read(self, scope, _):
        if source := self.target(scope, FILE_TYPES):
            alike = [a for a in scope.arrays if (a.type, a.axes) == (source.type, source.axes)]
            target = self.target(replace(scope, arrays=tuple(alike)))
            path = self.fresh("file") + ".npy"
            change = self.assign_array(scope, 0)[0]
            return [
                f'write {source.name} to "{path}"',
                *change,
                f'read {target.name} from "{path}"',
            ], scope

    def show(self, scope, _):
        return [
            f'print "{self.fresh("line")} {{{self.make(self.pick("int", "f64"), scope, 2)}}}"'
        ], scope

    def control(self, scope, nesting):
        if nesting >= 2:
            return None
        counter, trips = self.fresh("k"), self.random.randint(0, 4)
        kind = self.pick("if", "if", "for", "iterate", "iterate", "while")
        test = self.make("bool", scope, 2)
        inner = (
            scope
            if kind == "if"
            else replace(scope.with_scalar(Scalar(counter, "int")), in_loop=True)
        )
        body = indented(self.block(inner, self.random.randint(1, 4), nesting + 1)[0])
        if kind == "if":
            otherwise = self.block(scope, self.random.randint(0, 2), nesting + 1)[0]
            return [f"if {test} {{", *body, "} else {", *indented(otherwise), "}"], scope
        if kind == "while":
            head = f"while {counter} < {trips} and ({counter} == 0 or {test}) {{ {counter} += 1"
            return [f"var {counter} = 0", head, *body, "}"], scope
        return [
            f"{kind} {counter} in {self.pick('', '', 'reverse ')}0..{trips} {{",
            *body,
            "}",
        ], scope

    def leave_loop(self, scope, _):
        if scope.in_loop:
            return [
                f"if {self.make('bool', scope, 2)} {{ {self.pick('break', 'continue')} }}"
            ], scope

    def declare_pure_function(self):
        function = Function(self.fresh("f"), (self.some_type(), self.some_type()), self.some_type())
        parameters = [Scalar(self.fresh("x"), type) for type in function.parameters]
        scope = Scope(scalars=tuple(parameters), pure=True)
        first = self.make(function.result, scope, 2)
        scope = scope.with_scalar(Scalar("y", function.result)).with_scalar(Scalar("k", "int"))
        self.declarations += [
            f"fn {function.name}({', '.join(f'{p.name}: {p.type}' for p in parameters)}) -> {function.result} {{",
            f"  var y = {first}",
            f"  for k in 0..{self.pick(0, 1, 3)} {{",
            f"    if {self.make('bool', scope, 1)} {{ {self.pick('return y', 'break', 'continue')} }}",
            f"    y = {self.make(function.result, scope, 2)}",
            "  }",
            "  return y",
            "}",
        ]
        self.functions.append(function)

    def call(self, scope, nesting):
        """Declares a function of arrays, and calls it once or twice."""
        changed = self.target(scope)
        if nesting >= 2 or not changed:
            return None
        given = self.pick(*scope.arrays)
        name, inout = self.fresh("g"), given != changed and self.chance(0.5)
        own = [replace(given, name=self.fresh("x"), writable=False, sparse=False)]
        own += [replace(changed, name=self.fresh("y"))] * inout
        inner = Scope(arrays=tuple(own), scalars=(Scalar("amount", "int"),))
        body, inner = self.block(inner, self.random.randint(1, 3), nesting + 1)
        result = replace(changed, name=self.fresh("r"), border="")
        domain, each = self.domain(result.axes, inner, 1)
        body += [f"var {result.name}: {region_text(result.axes)} {result.type}"]
        body += [f"[{domain}] {self.store(result, each)}", f"return {result.name}"]
        parameters = [
            f"{'inout ' * a.writable}{a.name}: {region_text(a.axes)} {a.type}" for a in own
        ]
        head = f"fn {name}({', '.join(parameters)}, amount: int) -> {region_text(result.axes)} {result.type} {{"
        self.declarations += [head, *indented(body), "}"]
        lines = []
        for _ in range(self.pick(1, 2)):
            made = replace(result, name=self.fresh("a"), writable=False)
            arguments = [given.name] + [changed.name] * inout + [self.make("int", scope, 1)]
            lines.append(f"let {made.name} = {name}({', '.join(arguments)})")
            scope = scope.with_array(made)
        return lines, scope

    def results(self, scope):
        """Some arrays are left dead, so that the compiler may leave them unstored."""
        lines = [f'print "{s.name} {{{s.name}}}"' for s in scope.scalars if self.chance(0.7)]
        for array in (a for a in scope.arrays if self.chance(0.75)):
            if array.type in FILE_TYPES:
                lines.append(f"output {array.name}")
            else:
                part = self.pick("[0]", "[2]") if array.type == "int[3]" else ".value"
                lines.append(
                    f'print "{{checksum[c in {region_text(array.axes)}](int(4 * {array.name}[c]{part}))}}"'
                )
        return lines


MAKERS = [  # The feature that it needs, its weight, and the method.
    (None, 3, Statements.declare_array),
    (None, 3, Statements.declare_scalar),
    (None, 2, Statements.assign_scalar),
    (None, 8, Statements.assign_array),
    (None, 1, Statements.show),
    ("blocks", 2, Statements.parallel_block),
    ("scatters", 2, Statements.scatter),
    ("elements", 1, Statements.assign_element),
    ("keyed", 2, Statements.keyed),
    ("scans", 2, Statements.scan),
    ("rounding", 2, Statements.rounding_sum),
    ("reshape", 1, Statements.reshape),
    ("sparse", 2, Statements.declare_sparse),
    ("sparse", 1, Statements.assign_sparse),
    ("sparse", 4, Statements.sparse_product),
    ("inputs", 1, Statements.declare_input),
    ("inputs", 1, Statements.write_and_read),
    ("control", 4, Statements.control),
    ("control", 1, Statements.leave_loop),
    ("calls", 2, Statements.call),
]


def generate(seed, without=()):
    random = randomness.Random(seed)
    share = random.choice([0.3, 0.6, 0.9])
    features = {f for f in FEATURES if random.random() < share} - set(without)
    axes = [
        Axis(name, f"n{name.lower()}", random.choice([0, 0, 0, 1, -3]), stride)
        for name in "XYZ"
        for stride in [random.choice([1, 1, 2, 3]) if "strides" in features else 1]
    ]
    maker = Statements(random, axes, features)
    for _ in range(random.randint(0, 2) * ("calls" in features)):
        maker.declare_pure_function()
    lines, scope = [], Scope()
    for _ in range(3):
        made, scope = maker.declare_array(scope, 0)
        lines += made
    made, scope = maker.block(scope, random.randint(3, 8), 0)
    head = ["param nx, ny, nz: int"] + [axis.declaration() for axis in axes]
    body = maker.declarations + lines + made + maker.results(scope)
    return Program(PRELUDE + "\n".join(head + body) + "\n", axes, maker.inputs)
