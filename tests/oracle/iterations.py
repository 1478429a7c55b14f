"""Statements like those of a solver's iteration, which the compiler fuses most and plans most for."""

from dataclasses import replace

from .expressions import cast, combine, plain
from .reductions import Reduction
from .scope import CONVERT, Expression, Scalar, Statement


class Iterations:
    def plain_read(self, axes, type, scope):
        """Of a vector over exactly these axes, at the indices that are open."""
        arrays = [a for a in scope.arrays if a.axes == axes and a.type != "bool" and not a.mostly_zero]
        array = self.pick(*arrays, *[a for a in arrays if a.name == self.stored_last] * len(arrays))
        if self.chance(0.25):
            return cast(self.read(array, scope, 0, regular=True), type)
        names = {index.axis: index.name for index in scope.indices}
        return cast(self.read_at(array, [plain(names[axis]) for axis in axes], scope), type)

    def tamed(self, value):
        """Small again, so that the sums of the next trip are still exact."""
        convert = CONVERT[value.type]
        if value.type == "c128" or self.chance(0.4):
            return value
        if value.type[0] == "f" and self.chance(0.5):
            return combine("round({} / 8)", f"np.rint({{}} / {convert}(8))", value.type, value)
        return combine("clamp({}, -2, 3)", f"minimum(maximum({{}}, {convert}(-2)), {convert}(3))", value.type, value)

    def matrix_term(self, matrix, kept, summed, batch, type, scope):
        names = {index.axis: index.name for index in scope.indices}
        entry = cast(self.read_at(matrix, [plain(names[axis]) for axis in matrix.axes], scope), type)
        if type == "c128" and self.chance(0.4):
            entry = combine("conj({})", "np.conj({})", type, entry)
        elif type != "c128" and self.chance(0.12):
            entry = combine(*self.pick(("abs({})", "abs({})"), ("({}^2)", "np.square({})")), type, entry)
        factors = [self.plain_read(summed + batch, type, scope)] * self.chance(0.9)
        factors += [self.plain_read(summed, type, scope)] * self.chance(0.25)
        factors += [self.plain_read(kept, type, scope)] * self.chance(0.12)
        if len(factors) == 2 and self.chance(0.3):
            factors = [self.apply(self.pick("*", "-"), *factors, type)]
        for factor in factors:
            entry = self.apply("*", *self.pick((entry, factor), (entry, factor), (factor, entry)), type)
        return entry

    def multiply(self, scope):
        """Along a matrix's rows or its columns, perhaps for several vectors at once."""
        matrix = self.pick(*[a for a in scope.arrays if a.mostly_zero])
        kept, summed = self.pick((matrix.axes[:1], matrix.axes[1:]), (matrix.axes[1:], matrix.axes[:1]))
        batch = tuple(axis for axis in self.axes if axis not in matrix.axes and self.chance(0.3))
        target = self.pick(*[a for a in scope.arrays if a.axes == kept + batch and a.writable and not a.mostly_zero])
        outer = self.region(target.axes, scope, whole=self.chance(0.85), masked=0.08)
        here = scope.inside(outer)
        region = self.region(summed, here, whole=True, masked=0)
        inner = here.inside(region)
        if self.chance(0.12):
            tested = self.pick(
                self.matrix_term(matrix, kept, summed, (), matrix.type, inner),
                self.plain_read(summed, target.type, inner),
            )
            region = replace(
                region, mask=combine(*[self.pick("({} > 0)", "({} != 0)")] * 2, "bool", cast(tested, "f64"))
            )
        term = self.matrix_term(matrix, kept, summed, batch, target.type, inner)
        wide = "int" if target.type == "i32" else target.type
        others = [
            Reduction("max", "most", [term], term.type, either_zero=True),
            Reduction("min_at", "ranked(False, 0, 'index')", [term], "int", ".index"),
            Reduction("count", "count", [combine("({} > 0)", "({} > 0)", "bool", term)], "int"),
            Reduction("max_abs", "max_abs", [cast(term, "f64")], "f64"),
        ]
        reduction = (
            Reduction("sum", "total", [term], wide) if term.type == "c128" or self.chance(0.8) else self.pick(*others)
        )
        tessel = f"{reduction.name}{region.brackets()}({reduction.arguments()})"
        value = cast(reduction.result(tessel, f"along({reduction.functions(region)})"), target.type)
        if self.chance(0.4):
            value = self.apply(self.pick("-", "+", "*"), self.plain_read(kept, target.type, here), value, target.type)
        self.stored_last = target.name
        return [self.store(target, outer, None, self.tamed(value), here, self.pick("=", "=", "+="))], scope

    def inner_product(self, scope):
        """A scalar, which later statements may use."""
        axes, type = self.pick(*self.shapes), self.number_type()
        region = self.region(axes, scope, whole=self.chance(0.8), masked=0.1)
        inner = scope.inside(region)
        x, y = (self.tamed(self.plain_read(axes, type, inner)) for _ in range(2))
        reduction = self.pick(
            Reduction("sum", "total", [self.apply("*", x, y, type)], "int" if type == "i32" else type),
            Reduction("sum", "total", [self.apply("*", x, y, type)], "int" if type == "i32" else type),
            Reduction("max", "most", [x], type, either_zero=True),
            Reduction("fingerprint", "fingerprint", [cast(x, "int")], "int"),
        )
        tessel = f"{reduction.name}{region.brackets()}({reduction.arguments()})"
        value = reduction.result(tessel, f"whole({reduction.functions(region)})")
        name, convert = self.fresh("s"), CONVERT[value.type]
        small = combine("({} % 3)", f"({{}} % {convert}(3))", value.type, Expression(name, name, value.type))
        scalar, small = Scalar(self.fresh("s"), type), cast(small, type)
        statements = [
            Statement(f"let {name} = {value.tessel}", f"{name} = np.asarray({value.numpy})"),
            Statement(f"let {scalar.name} = {small.tessel}", f"{scalar.name} = np.asarray({small.numpy})"),
        ]
        shown = [self.printing(Expression(name, name, value.type))] * self.chance(0.3)
        return statements + shown, scope.adding(scalars=scalar)

    def show_rounded_sum(self, scope):
        """Its last bits show the grouping, which neither fusion nor the number of processes may change."""
        axes = self.pick(*self.shapes)
        region = self.region(axes, scope, whole=self.chance(0.8), masked=0.1)
        x, y = (self.plain_read(axes, "f64", scope.inside(region)) for _ in range(2))
        term = self.apply("*", self.apply("+", x, Expression("0.1", "f64(0.1)", "f64"), "f64"), y, "f64")
        reduction = Reduction("sum", "total", [term], "f64")
        value = reduction.result(f"sum{region.brackets()}({term.tessel})", f"whole({reduction.functions(region)})")
        return [self.printing(value)], scope

    def add_multiple(self, scope):
        target = self.pick(*[a for a in scope.arrays if a.writable and a.type != "bool" and not a.mostly_zero])
        region = self.region(target.axes, scope, whole=True, masked=0)
        inner, type = scope.inside(region), target.type
        factor = self.pick(
            self.constant(type), *[cast(Expression(s.name, s.name, s.type), type) for s in scope.scalars[-2:]]
        )
        value = self.apply("*", factor, self.plain_read(target.axes, type, inner), type)
        value = self.apply("+", self.plain_read(target.axes, type, inner), value, type)
        self.stored_last = target.name
        return [self.store(target, region, None, self.tamed(value), inner)], scope

    def declare_temporary(self, scope):
        """It is filled by a stencil, is read by the next statements, and dies with the trip."""
        array = self.new_array(type=self.number_type())
        made, after = [self.declaration(array)], scope.adding(arrays=array)
        others = tuple(replace(other, writable=False) for other in scope.arrays)
        return made + self.stencil(replace(scope, arrays=(*others, array)))[0], after

    def copy(self, scope):
        """As between the time levels of a leapfrog."""
        target = self.pick(*[a for a in scope.arrays if a.writable and not a.mostly_zero])
        source = self.pick(*[a for a in scope.arrays if (a.factors, a.type) == (target.factors, target.type)])
        return [Statement(f"{target.name} = {source.name}", f"{target.name}.assign({source.name})")], scope
