"""Random well-typed statements."""

from dataclasses import replace

from expressions import Expressions
from scope import Array, Scalar, region_text

BORDERS = ["", "constant", "constant", "clamp", "wrap", "reflect"]
FILE_TYPES = ["int", "i32", "f64", "f32", "bool", "c128"]


def indented(lines):
    return ["  " + line for line in lines]


class Statements(Expressions):
    """Each statement method gives its lines and the scope after them, or None if it cannot be."""

    def __init__(self, random, axes, features, makers):
        super().__init__(random, axes, features)
        self.makers = makers
        self.declarations = []  # Of functions, which go before main's statements.
        self.inputs = []
        self.may_fail = False

    def some_type(self):
        if self.chance(0.2, "structures"):
            return self.pick("c128", "Pair", "int[3]")
        return self.pick("int", "int", "int", "f64", "f64", "f64", "i32", "f32", "bool")

    def depth(self):
        return self.pick(1, 1, 2, 2, 3)

    def block(self, scope, count, nesting):
        lines = []
        makers = [m for m in self.makers if m[0] is None or m[0] in self.features]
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
        if self.chance(0.3):
            step = f"{each.name} = {self.make(each.type, inner, 1)}"
            trips = self.pick("2", "2", f"{self.make('int', inner, 1)} % 4")
            leave = self.pick("", f"if {self.make('bool', inner, 1)} {{ {self.pick('break', 'continue')} }}; ")
            lines = [lines[0].replace("let", "var", 1), f"for k in 0..{trips} {{ {step}; {leave}{stores[0]} }}"]
        return [f"[{domain}] {{", *indented(lines + stores), "}"], scope

    def named_mask(self, scope, _):
        """The mask is fixed when it is named, although the first store may change what it read."""
        if array := self.target(scope):
            name = self.fresh("M")
            names = [self.fresh("i") for _ in array.axes]
            indexed = scope.inside(names, array.axes)
            pattern = names[0] if len(names) == 1 else f"({', '.join(names)})"
            over = f"{pattern} in {region_text(array.axes)}"
            lines = [f"region {name} = [{over} where {self.make('bool', indexed, 2)}]"]
            return (
                lines + [f"[{pattern} in {name}] {self.store(array, indexed)}" for _ in "12"],
                scope,
            )

    def assign_part(self, scope, _):
        if array := self.target(scope, ("Pair", "int[3]")):
            domain, inner = self.domain(array.axes, scope, 1)
            place = f"{array.name}[{self.subscripts(array, inner, 1, reading=False)}]"
            part, type = (".value", "f64") if array.type == "Pair" else ("[1]", "int")
            return [f"[{domain}] {place}{part} = {self.make(type, inner, 2)}"], scope

    def scatter(self, scope, _):
        if array := self.target(scope):
            domain, inner = self.domain(self.pick(*scope.arrays).axes, scope, 1)
            subscripts = self.subscripts(array, inner, 2, reading=False)
            operator = (
                self.pick("=", "=", "+=", "-=", "*=") if array.type in ("int", "i32") else "="
            )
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
        view = Array(self.fresh("v"), source.type, axes, writable=self.chance(0.5))
        word = "var" if view.writable else "let"
        return [f"{word} {view.name} = reshape({source.name}, {region_text(axes)})"], scope.with_array(view)

    def declare_input(self, scope, nesting):
        if nesting == 0:
            array, text = self.new_array(scope, self.pick(*FILE_TYPES))
            self.inputs.append(array)
            text = (
                text.replace(": ", ": dense ", 1) if array.type in ("f64", "f32", "c128") else text
            )
            return [f"input {text}"], scope.with_array(replace(array, writable=False))

    def write_and_read(self, scope, _):
        whole = tuple(a for a in scope.arrays if not a.name.startswith("v_"))  # Not reshaped.
        if source := self.target(replace(scope, arrays=whole), FILE_TYPES):
            alike = [a for a in whole if (a.type, a.axes) == (source.type, source.axes)]
            target = self.target(replace(scope, arrays=tuple(alike)))
            path = self.fresh("file") + ".npy"
            change = self.assign_array(scope, 0)[0]
            return [
                f'write {source.name} to "{path}"',
                *change,
                f'read {target.name} from "{path}"',
            ], scope

    def mistake(self, scope, _):
        """The program's one statement that may fail, at some indices and on some trips."""
        if self.may_fail or not (array := self.target(scope, ("int",))):
            return None
        self.may_fail = True
        domain, inner = self.domain(array.axes, replace(scope, folds=2), 1)
        index = " + ".join(name for name, _ in inner.indices)
        number = f"({index} + {self.make('int', inner, 1)})"
        names = [name for name, _ in inner.indices]
        stray = ", ".join(names[:-1] + [f"{names[-1]} + int({number} % 5 == 0)"])
        forms = [
            f"{array.name} = 100 div ({number} % 5)",
            f"{array.name} = [1, 2, 3, 4][{number} % 5]",
        ]
        forms += [f"{array.name}[{stray}] = 1", f"{array.name} += {array.name}[{stray}]"]
        return [f"[{domain}] {self.pick(*forms)}"], scope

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
