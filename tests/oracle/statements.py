"""Random statements on arrays. A maker takes a scope, and gives statements and the scope after them."""

from dataclasses import replace

from .expressions import cast, combine, plain
from .scope import CONVERT, FLOATS, INTEGERS, Array, Expression, Scalar, Statement

BORDERS = ["0", "0", "1", "clamp", "wrap", "reflect"]
ELEMENTARY = "exp log sin cos tan tanh log1p expm1 cbrt asinh atan".split()


def numpy_border(border):
    return border if (border or "").isdigit() else repr(border)


def tuple_of(values):
    return f"({''.join(f'{value.numpy}, ' for value in values)})"


class Statements:
    # Declarations

    def new_array(self, axes=None, type=None, **properties):
        axes = axes or self.pick(*self.shapes)
        type = type or ("bool" if self.chance(0.06) else self.element_type())
        names = "".join(axis.name for axis in axes)
        spellings = [", ".join(names)] + [names] * (names in self.products) + ["X, YZ"] * 2 * (names == "XYZ")
        array = Array(self.fresh("a"), type, axes, self.pick(*spellings), **properties)
        if type != "bool" and not array.mostly_zero and not array.components and self.chance(0.8, "shifts"):
            return replace(array, border=self.pick(*self.borders))
        if array.mostly_zero and not array.sparse and self.chance(0.3, "shifts"):
            return replace(array, border=self.pick("0", "0", *self.borders))
        return array

    def declaration(self, array, word="var", values="0"):
        element = f"Pair_{array.type}" if array.record else array.type
        element += str(list(array.components)) if array.components and not array.record else ""
        border = f" border {array.border}" if array.border else ""
        tessel = f"{word} {array.name}: {'sparse ' * array.sparse}[{array.factors}] {element}{border}"
        ranges = "".join(f"{axis.name}, " for axis in array.axes)
        numpy = f"Array(({ranges}), {CONVERT[array.type]}, {numpy_border(array.border)}, {array.components}, {values}, {array.sparse})"
        return Statement(tessel, f"{array.name} = {numpy}")

    def declare_input(self, scope, **properties):
        array = self.new_array(**properties)
        statement = self.declaration(array, "input", f"load('{array.name}')")
        return [replace(statement, inputs=(array,))], scope.adding(arrays=array)

    def matrix_properties(self):
        axes = self.pick(*([axes for axes in self.shapes if len(axes) > 1] or self.shapes), *self.shapes[:1])
        return {
            "axes": axes,
            "type": self.element_type(),
            "mostly_zero": True,
            "sparse": self.chance(0.6, "annotations"),
        }

    def declare_matrix(self, scope):
        """Mostly zeros: from a file, under a mask, entry by entry, or from others of its kind."""
        if scope.nesting == 0 and self.chance(0.6):
            return self.declare_input(scope, **self.matrix_properties())
        array = self.new_array(**self.matrix_properties())
        way = self.pick("masked", "entries", "derived")
        if way == "entries" and len(array.axes) > 1:
            region = self.region(array.axes[:1], scope)
            inner = scope.inside(region)
            where = [plain(region.indices[0].name)] + [self.somewhere_on(a, inner, 1) for a in array.axes[1:]]
            fill = self.store(array, region, where, self.number(array.type, inner, 1), inner)
        else:
            region = self.region(array.axes, scope, whole=True, masked=0)
            inner = scope.inside(region)
            value = self.terms(array.type, inner) if way == "derived" else self.number(array.type, inner, 1)
            if way != "derived":
                text = f"(({' + '.join(f'{k + 1} * {i.name}' for k, i in enumerate(region.indices))}) % {self.pick(2, 5, 30, 34, 100)} == 0)"
                mask = Expression(text, f"boolean{text}", "bool")
                if self.chance(0.5):
                    region = replace(region, mask=mask)
                else:
                    value = self.choice(mask, value, Expression("0", f"{CONVERT[array.type]}(0)", array.type))
            fill = self.store(array, region, None, value, inner)
        return [self.declaration(array), fill], scope.adding(arrays=array)

    def declare_array(self, scope):
        array = self.new_array()
        region = self.region(array.axes, scope, whole=self.chance(0.7), masked=0.1)
        inner = scope.inside(region)
        fill = self.store(array, region, None, self.value(array.type, inner, 2), inner)
        return [self.declaration(array), fill], scope.adding(arrays=array)

    def declare_scalar(self, scope):
        value = self.fold(scope, 1) if self.chance(0.7, "folds") else self.number(self.number_type(), scope, 2)
        value = self.as_type(value, "int" if value.type == "bool" else value.type)
        scalar = Scalar(self.fresh("s"), value.type, writable=self.chance(0.5))
        tessel = f"{'var' if scalar.writable else 'let'} {scalar.name} = {value.tessel}"
        return [Statement(tessel, f"{scalar.name} = np.asarray({value.numpy})")], scope.adding(scalars=scalar)

    def assign_scalar(self, scope):
        scalar = self.pick(*[s for s in scope.scalars if s.writable])
        value = (
            self.as_type(self.fold(scope, 1), scalar.type)
            if self.chance(0.6, "folds")
            else self.number(scalar.type, scope, 2)
        )
        return [Statement(f"{scalar.name} = {value.tessel}", f"{scalar.name} = np.asarray({value.numpy})")], scope

    def show(self, scope):
        if self.chance(0.15, "folds"):
            array, q = self.pick(
                *[a for a in scope.arrays if a.type in FLOATS + INTEGERS and not a.components]
            ), self.pick(0.5, 0.5, 0.1, 1)
            skipping = self.chance(0.5)
            call = f"median({array.name})" if q == 0.5 else f"quantile({array.name}, {q})"
            return [
                Statement(f"print {'nan' * skipping}{call}", f"show(quantile({array.name}, {q}, {skipping}))")
            ], scope
        return [
            self.printing(self.fold(scope, 2) if self.chance(0.8) else self.number(self.number_type(), scope, 2))
        ], scope

    def printing(self, value):
        value = self.as_type(value, "f64" if value.type in FLOATS else "int")
        return Statement(f"print {value.tessel}", f"show({value.numpy})")

    # Stores

    def target(self, scope, axes=None):
        arrays = [a for a in scope.arrays if a.writable and not a.components and axes in (None, a.axes)]
        return self.pick(*arrays, *arrays[-2:])

    def assignment(self, array, subscripts, value, scope, operator="="):
        """Without a prefix. No two indices may meet if it is an update."""
        target = self.read_at(array, subscripts, scope)
        if "@" in target.tessel:
            target = self.read_at(array, subscripts, replace(scope, implicit=()))
        stored = value if operator == "=" else self.apply(operator[0], target, value, array.type)
        place = target.numpy.removeprefix(f"{array.name}.at(")[:-1]
        return Statement(
            f"{target.tessel} {operator} {value.tessel}", f"{array.name}.store(({place}, ), {stored.numpy})"
        )

    def prefixed(self, region, statement):
        return Statement(f"{region.brackets()} {statement.tessel}", f"{region.opening()} {statement.numpy}")

    def store(self, array, region, subscripts, value, inner, operator="="):
        subscripts = subscripts or [plain(index.name) for index in region.indices]
        return self.prefixed(region, self.assignment(array, subscripts, value, inner, operator))

    def operator_for(self, array):
        return "=" if array.type == "bool" else self.pick("=", "=", "=", "=", "+=", "-=", "*=")

    def assign_array(self, scope):
        array = self.target(scope)
        region = self.region(array.axes, scope)
        inner = scope.inside(region)
        sparse = array.mostly_zero and self.chance(0.7)
        value = self.terms(array.type, inner) if sparse else self.value(array.type, inner, self.pick(1, 2, 2, 3))
        return [self.store(array, region, None, value, inner, self.operator_for(array))], scope

    def stencil(self, scope):
        """A weighted sum of neighbours, mostly of what was stored last, so that stencils form chains."""
        array = self.pick(*[a for a in scope.arrays if a.writable and a.type != "bool" and not a.components])
        region = self.region(array.axes, scope, masked=0.08)
        inner = scope.inside(region)
        sources = [a for a in scope.arrays if a.axes == array.axes and a.type != "bool"]
        if self.chance(0.8):  # A stencil of its own target needs a second buffer, and joins no pipeline.
            sources = [a for a in sources if a is not array] or sources
        sources += [a for a in sources if a.name == self.stored_last] * len(sources)
        value = None
        for _ in range(self.random.randint(2, 4)):
            term = cast(self.read(self.pick(*sources), inner, 0, regular=True), array.type)
            if self.chance(0.4):
                weight = self.literal(array.type) if self.chance(0.7) else self.leaf(array.type, inner, 0)
                term = self.apply("*", weight, term, array.type)
            value = self.apply(self.pick("+", "-"), value, term, array.type) if value else term
        self.stored_last = array.name
        return [self.store(array, region, None, value, inner, self.pick("=", "=", "+=", "-="))], scope

    def into_some_array(self, scope, make, whole=False):
        """`make` gives the value for a region. A new array takes the value's type, and may be rounded."""
        old = self.target(scope) if self.chance(0.5) else None
        axes = old.axes if old else self.pick(*self.shapes)
        region = self.region(axes, scope, whole=whole, masked=0 if whole else 0.2)
        inner, value = scope.inside(region), make(region)
        if old:
            return [self.store(old, region, None, self.as_type(value, old.type), inner, self.operator_for(old))], scope
        array = self.new_array(axes, value.type)
        return [self.declaration(array), self.store(array, region, None, value, inner)], scope.adding(arrays=array)

    def reduce_along(self, scope):
        return self.into_some_array(scope, lambda region: self.fold(scope.inside(region), 1))

    def reduce_by_key(self, scope):
        return self.into_some_array(scope, lambda region: self.by_key(region.axes, scope), whole=True)

    def scan(self, scope):
        return self.into_some_array(scope, lambda region: self.running(region, scope))

    def elementary(self, scope):
        def make(region):
            name, x = self.pick(*ELEMENTARY), self.number(self.pick(*FLOATS), scope.inside(region), 1)
            function = "arc" + name[1:] if name[0] == "a" else name
            return combine(f"{name}({{}})", f"elementary(np.{function}, {{}})", x.type, x)

        return self.into_some_array(scope, make)

    def fourier(self, scope):
        source = self.pick(*[a for a in scope.arrays if a.type in FLOATS + INTEGERS and not a.components])
        array = replace(source, name=self.fresh("a"), type="f32" if source.type == "f32" else "f64", sparse=False)
        name, part = self.pick("fft", "ifft"), self.pick("real", "imag")
        dimension = self.random.randrange(len(source.axes))
        value = Expression("", f"fourier(np.fft.{name}, {source.name}, {dimension}, np.{part})", array.type)
        numpy = self.whole_store(array, scope, lambda _: value)[1]
        tessel = f"{array.name} = {part}({name}({source.name}, {dimension}))"
        return [self.declaration(array), Statement(tessel, numpy)], scope.adding(arrays=array)

    def real_fourier(self, scope):
        """The frequencies, over again until they fill the source's shape; or the samples that they give back."""
        source = self.pick(*[a for a in scope.arrays if a.type in FLOATS + INTEGERS and not a.components])
        array = replace(source, name=self.fresh("a"), type="f32" if source.type == "f32" else "f64", sparse=False)
        dimension, lines = self.random.randrange(len(source.axes)), self.fresh("a")
        axis, region = source.axes[dimension], self.region(source.axes, scope, whole=True, masked=0)
        where = [index.name for index in region.indices]
        where[dimension] = f"({where[dimension]} - {axis.low}) div {axis.stride}"
        call, (function, part) = f"rfft({source.name}, {dimension})", ("there_and_back", "real")
        if self.chance(0.5):
            call = f"irfft({call}, {axis.count}, {dimension})"
        else:
            where[dimension] += f" % ({axis.count} div 2 + 1)"
            function, part = "repeated_rfft", self.pick("real", "imag")
        value = Expression("", f"fourier({function}, {source.name}, {dimension}, np.{part})", array.type)
        tessel = f"let {lines} = {call}\n{region.brackets()} {array.name} = {part}({lines}[{', '.join(where)}])"
        numpy = self.whole_store(array, scope, lambda _: value)[1]
        return [self.declaration(array), Statement(tessel, numpy)], scope.adding(arrays=array)

    def scatter(self, scope):
        array, region = self.target(scope), self.region(self.pick(*self.shapes), scope)
        inner = scope.inside(region)
        own = {index.axis: plain(index.name) for index in region.indices}
        where = [
            own[a] if a in own and self.chance(0.4) else self.somewhere_on(a, inner, self.pick(1, 2))
            for a in array.axes
        ]
        value = (
            self.terms(array.type, inner)
            if array.type != "bool" and self.chance(0.5, "matrices")
            else self.value(array.type, inner, 1)
        )
        if array.type == "bool" or self.chance(0.5):
            return [self.store(array, region, where, value, inner)], scope
        tessel = f"{array.name}[{', '.join(s.tessel for s in where)}] += {value.tessel}"
        return [self.prefixed(region, Statement(tessel, f"{array.name}.add({tuple_of(where)}, {value.numpy})"))], scope

    def assign_element(self, scope):
        array = self.pick(*[a for a in scope.arrays if a.writable])
        where = [self.somewhere_on(axis, scope, 1) for axis in array.axes]
        return [self.assignment(array, where, self.value(array.type, scope, 1), scope, self.operator_for(array))], scope

    # Whole arrays, without a prefix

    def elementwise(self, array, arrays, indices, depth):
        """An array expression, of those of `arrays` that lie over the same region."""
        if depth > 0:
            left, right = self.elementwise(array, arrays, indices, depth - 1), self.literal(array.type)
            if self.chance(0.7):
                right = self.elementwise(array, arrays, indices, self.random.randrange(depth))
            return self.apply(self.pick("+", "+", "-", "*"), left, right, array.type)
        source = self.pick(*[a for a in arrays if a.factors == array.factors and a.type != "bool" and not a.components])
        shifts = [self.pick(-1, 0, 0, 1, 2) * axis.stride * bool(source.border) for axis in array.axes]
        tessel = f"{source.name}@({', '.join(map(str, shifts))})" if any(shifts) else source.name
        numpy = f"{source.name}.at({', '.join(f'{i} + {shift}' for i, shift in zip(indices, shifts))})"
        return cast(Expression(tessel, numpy, source.type, source.sparse), array.type)

    def whole_store(self, array, scope, make):
        """`make` gives the value from the names of the indices. This gives it, and NumPy's statement."""
        region = self.region(array.axes, scope, whole=True, masked=0)
        value = make([index.name for index in region.indices])
        return value, f"{region.opening()} {array.name}.store(({region.names}), {value.numpy})"

    def assign_whole(self, scope):
        array = self.pick(*[a for a in scope.arrays if a.writable and a.type != "bool" and not a.components])
        new = self.chance(0.4)
        if new:
            array = replace(array, name=self.fresh("a"), border=None, writable=False, sparse=False)
        value, numpy = self.whole_store(
            array, scope, lambda indices: self.elementwise(array, scope.arrays, indices, self.pick(0, 1, 2, 2))
        )
        if not new:
            return [Statement(f"{array.name} = {value.tessel}", numpy)], scope
        declaration = self.declaration(array, "let")
        return [Statement(f"{declaration.tessel} = {value.tessel}", f"{declaration.numpy}\n{numpy}")], scope.adding(
            arrays=array
        )

    # Components

    def assign_elements(self, scope):
        """Arithmetic on whole small arrays, which in NumPy is over one more index."""
        array = self.pick(*[a for a in scope.arrays if a.writable and len(a.components) == 1 and not a.record])
        region, k = self.region(array.axes, scope), self.fresh("k")
        inner = replace(scope.inside(region), implicit=(), reductions=0)
        here = [plain(index.name) for index in region.indices]
        there = [self.subscript(axis, inner, 1) for axis in array.axes]
        old, other = (
            Expression(
                f"{array.name}[{', '.join(s.tessel for s in where)}]",
                f"{array.name}.at(*{tuple_of(where)}, {k})",
                array.type,
            )
            for where in (here, there)
        )
        scale = self.dense_leaf(array.type, inner)
        value = self.apply(self.pick("+", "-"), self.apply("*", scale, other, array.type), old, array.type)
        store = f"with each(range({array.components[0]})) as ({k},): {array.name}.store((*{tuple_of(here)}, {k}), {value.numpy})"
        return [
            Statement(f"{region.brackets()} {old.tessel} = {value.tessel}", f"{region.opening()}\n    {store}")
        ], scope

    def declare_structured(self, scope):
        components, record = self.pick(((3,), False), ((2,), False), ((2, 2), False), ((2,), True))
        array = self.new_array(type=self.number_type(), components=components, record=record)
        statements, scope = [self.declaration(array)], scope.adding(arrays=array)
        return statements + self.store_components(scope, array)[0], scope

    def store_components(self, scope, array=None):
        """Several indices may store to the components of one element."""
        array = array or self.pick(*[a for a in scope.arrays if a.writable and a.components])
        scattered = self.chance(0.4)
        region = self.region(self.pick(*self.shapes) if scattered else array.axes, replace(scope, enclosed=True))
        where = [plain(index.name) for index in region.indices]
        if scattered:
            where = [self.somewhere_on(a, replace(scope.inside(region), implicit=()), 1) for a in array.axes]
        if array.record or self.chance(0.4):
            inner, operator = scope.inside(region), "=" if scattered else self.operator_for(array)
            return [self.store(array, region, where, self.number(array.type, inner, 1), inner, operator)], scope
        k, n = self.fresh("k"), array.components[0]
        inner = replace(scope.inside(region), implicit=()).adding(scalars=Scalar(k, "int", per_index=True))
        mask = region.mask or (self.condition(inner, 0) if self.chance(0.3, "masks") else None)
        value = self.apply("+", self.number(array.type, inner, 1), cast(plain(k), array.type), array.type)
        components = [plain(self.pick(k, k, f"{n - 1} - {k}")) for _ in array.components]
        target = f"{array.name}[{', '.join(s.tessel for s in where)}][{', '.join(c.tessel for c in components)}]"
        tessel = f"[{region.tessel}, {k} in 0..{n}{f' where {mask.tessel}' if mask and mask.tessel else ''}] {target} = {value.tessel}"
        opening = (
            f"with each(*{region.ranges}, range({n})) as ({region.names}{k}), only({mask.numpy if mask else True}):"
        )
        return [
            Statement(tessel, f"{opening} {array.name}.store({tuple_of(where + components)}, {value.numpy})")
        ], scope
