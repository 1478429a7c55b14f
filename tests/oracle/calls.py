"""Random calls and stores whose meaning rests on the types of arguments, or on what is read first."""

from dataclasses import replace

from .expressions import cast, combine, plain
from .scope import CONVERT, Expression, Statement

WIDER = {"i32": "int", "f32": "f64"}
# A number that shows in the result if it is narrowed, or meets the narrow type as it is written.
TELLING = {"i32": "1000000007", "f32": "0.1"}


class Calls:
    def filled(self, scope, axes, type, make):
        """A new array, and the statements that give it `make(inner scope)` everywhere."""
        array = self.new_array(axes, type)
        region = self.region(axes, scope, whole=True, masked=0)
        inner = replace(scope.inside(region), reductions=0)
        return array, [self.declaration(array), self.store(array, region, None, make(inner), inner)]

    def any_array(self, scope, axes, type):
        return self.filled(scope, axes, type, lambda inner: self.number(type, inner, 1))

    def own_element(self, array, inner):
        indices = ", ".join(index.name for index in inner.indices)
        return Expression(f"{array.name}[{indices}]", f"{array.name}.at({indices})", array.type)

    def widened(self, value):
        """Times a number that the narrow type cannot keep up with."""
        wide, number = WIDER[value.type], TELLING[value.type]
        return combine(f"({{}} * {wide}({number}))", f"({{}} * {CONVERT[wide]}({number}))", wide, cast(value, wide))

    def narrow_and_wide(self, scope):
        """Two arrays over one region, and their statements."""
        axes, type = self.pick(*self.shapes), self.pick(*WIDER)
        narrow, first = self.any_array(scope, axes, type)
        wide, second = self.filled(scope, axes, WIDER[type], lambda inner: self.widened(self.number(type, inner, 1)))
        return narrow, wide, first + second

    def generic_call(self, scope):
        """The wider array decides the type, wherever it stands."""
        narrow, wide, statements = self.narrow_and_wide(scope)
        name, (a, b) = self.fresh("g"), self.random.sample([narrow, wide], 2)

        def difference(inner):
            x, y = (cast(self.own_element(array, inner), wide.type) for array in (a, b))
            return Expression(f"{name}({a.name}, {b.name})", f"({x.numpy} - {y.numpy})", wide.type)

        function = Statement(f"fn {name}<R, T>(a: [R] T, b: [R] T) = a - b", "pass")
        result, more = self.filled(scope, wide.axes, wide.type, difference)
        return [*statements, function, *more], scope.adding(arrays=result)

    def several_returns(self, scope):
        """So does the wider `return`."""
        narrow, wide, statements = self.narrow_and_wide(scope)
        name, (a, b) = self.fresh("f"), self.random.sample([narrow, wide], 2)

        def call(inner):
            x, y, flag = self.own_element(a, inner), self.own_element(b, inner), self.condition(inner, 0)
            numpy = f"np.where({flag.numpy}, {cast(x, wide.type).numpy}, {cast(y, wide.type).numpy})"
            return Expression(f"{name}({flag.tessel}, {x.tessel}, {y.tessel})", numpy, wide.type)

        text = f"fn {name}(first: bool, a: {a.type}, b: {b.type}) {{ if first {{ return a }}; return b }}"
        result, more = self.filled(scope, wide.axes, wide.type, call)
        return [*statements, Statement(text, "pass"), *more], scope.adding(arrays=result)

    def passed_number(self, scope):
        """An argument has its parameter's type, even in a function that is written out in place."""
        axes, type, name = self.pick(*self.shapes), self.pick(*WIDER), self.fresh("f")
        array, statements = self.any_array(scope, axes, type)
        at = [f"k{d}" for d in range(len(axes))]
        signature = f"{', '.join(at)}: int, by: {WIDER[type]}"
        function = Statement(f"fn {name}({signature}) = {array.name}[{', '.join(at)}] * by", "pass")

        def call(inner):
            arguments = [index.name for index in inner.indices] + [TELLING[type]]
            return replace(self.widened(self.own_element(array, inner)), tessel=f"{name}({', '.join(arguments)})")

        result, more = self.filled(scope, axes, WIDER[type], call)
        return [*statements, function, *more], scope.adding(arrays=result)

    def call_changes_its_mask(self, scope):
        """The mask, or the condition of an `if`, is fixed first."""
        axes, name, saved = self.pick(*self.shapes), self.fresh("p"), self.fresh("c")
        tested, first = self.any_array(scope, axes, "int")
        target, second = self.any_array(scope, axes, "int")
        region = self.region(axes, scope, masked=0)
        where = ", ".join(index.name for index in region.indices)
        test, store = f"{tested.name} % 2 == 1", f"{target.name} = {name}()"
        tessel = self.pick(
            f"[{region.tessel} where {test}] {store}", f"[{region.tessel}] {{ if {test} {{ {store} }} }}"
        )
        numpy = [
            f"{saved} = {tested.name}.with_border(None)",
            self.declaration(tested).numpy,
            f"{region.opening()[:-1]}, only({saved}.at({where}) % 2 == 1): {target.name}.store(({where}, ), i64(7))",
        ]
        function = Statement(f"fn {name}() -> int {{ {tested.name} = 0; return 7 }}", "pass")
        return [*first, *second, function, Statement(tessel, "\n".join(numpy))], scope.adding(arrays=target)

    def call_in_a_branch(self, scope):
        """The test around it still keeps the rest of the branch from dividing by zero."""
        axes, name = self.pick(*self.shapes), self.fresh("g")
        array, statements = self.any_array(scope, axes, "int")

        def guarded(inner):
            n = self.own_element(array, inner)
            tessel = f"(if {{0}} % 3 != 0 then (if nx > 0 then 10 div ({{0}} % 3) + {name}({array.name}) else 1) else 0)"
            numpy = f"np.where({{0}} % 3 != 0, 10 // np.maximum({{0}} % 3, 1) + {array.name}.values.size if nx > 0 else 1, 0)"
            return combine(tessel, numpy, "int", n)

        function = Statement(f"fn {name}<R>(x: [R] int) -> int = size(R)", "pass")
        result, more = self.filled(scope, axes, "int", guarded)
        return [*statements, function, *more], scope.adding(arrays=result)

    def copies(self, scope):
        """Later stores to either array leave the other alone."""
        source = self.pick(*[a for a in scope.arrays if a.writable and not a.components and not a.sparse])
        copy = replace(source, name=self.fresh("a"), border=None)
        statement = Statement(
            f"var {copy.name} = unchanged({source.name})", f"{copy.name} = {source.name}.with_border(None)"
        )
        others = [replace(a, writable=False) for a in scope.arrays if a is not source]
        stores, _ = self.assign_array(replace(scope, arrays=(*others, source)))
        return [statement, *stores], scope.adding(arrays=copy)

    def subscript_is_stored_too(self, scope):
        """`(p, q[p]) = ...` stores at the old `p`."""
        axis = self.pick(*self.pick(*self.shapes))
        places, first = self.filled(scope, (axis,), "int", lambda inner: plain(inner.indices[0].name))
        target, second = self.any_array(scope, (axis,), "int")
        i = self.fresh("i")
        tessel = f"[{i} in {axis.name}] ({places.name}, {target.name}[{places.name}]) = ({axis.low}, 3 * {i})"
        numpy = f"with each({axis.name}) as ({i}, ): {target.name}.store(({i}, ), 3 * {i})"
        return [*first, *second, Statement(tessel, numpy)], scope.adding(arrays=target)
