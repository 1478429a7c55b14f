"""Random blocks, loops and functions."""

from dataclasses import replace

from .expressions import cast, plain
from .scope import Expression, Function, Scalar, Scope, Statement
from .statements import BORDERS, numpy_border


class Control:
    # What runs for each index: the inside of a parallel block, or of a function of values.

    def per_index_statements(self, scope, region, count, depth):
        """Only a block has a `region`."""
        statements = []
        for _ in range(count):
            variables = [s for s in scope.scalars if s.per_index and s.writable]
            kinds = ["declare"] * 2 + ["assign"] * 2 * bool(variables) + ["store"] * 4 * bool(region)
            kinds += ["if", "if", "for", "uneven_for", "while"] * (depth > 0 and bool(variables or region))
            kinds += ["call"] * 2 * bool(variables and scope.updaters)
            made, scope = getattr(self, f"per_index_{self.pick(*kinds)}")(scope, region, depth)
            statements += made
        return statements, scope

    def per_index_declare(self, scope, region, depth):
        scalar = Scalar(self.fresh("t"), self.number_type(), writable=self.chance(0.7), per_index=True)
        value = self.number(scalar.type, scope, 2)
        tessel = f"{'var' if scalar.writable else 'let'} {scalar.name} = {value.tessel}"
        return [Statement(tessel, f"{scalar.name} = np.asarray({value.numpy})")], scope.adding(scalars=scalar)

    def per_index_assign(self, scope, region, depth):
        scalar = self.pick(*[s for s in scope.scalars if s.per_index and s.writable])
        old = Expression(scalar.name, scalar.name, scalar.type)
        value = self.apply(self.pick("+", "-", "*"), old, self.number(scalar.type, scope, 1), scalar.type)
        return [Statement(f"{old.tessel} = {value.tessel}", f"{old.numpy} = update({old.numpy}, {value.numpy})")], scope

    def per_index_store(self, scope, region, depth):
        array = self.target(scope, region.axes)
        where = [plain(index.name) for index in region.indices]
        return [self.assignment(array, where, self.value(array.type, scope, 2), scope, self.operator_for(array))], scope

    def per_index_body(self, scope, region, depth):
        return self.per_index_statements(scope, region, self.pick(1, 1, 2), depth - 1)[0]

    def per_index_if(self, scope, region, depth):
        condition, name = self.condition(scope, 1), self.fresh("c")
        numpy = f"{name} = {condition.numpy}\nwith only({name}):"
        body = self.per_index_body(scope, region, depth)
        otherwise = self.per_index_body(scope, region, depth) if self.chance(0.5) else None
        return [Statement(f"if {condition.tessel}", numpy, body, otherwise, f"with only(~{name}):")], scope

    def per_index_for(self, scope, region, depth):
        k, trips = self.fresh("k"), self.pick(0, 2, 2, 3)
        body = self.per_index_body(scope.adding(scalars=Scalar(k, "int")), region, depth)
        return [Statement(f"for {k} in 0..{trips}", f"for {k} in np.arange({trips}):", body)], scope

    def perhaps_leaving(self, body, scope):
        if self.chance(0.4):
            condition = self.condition(scope, 1)
            exit = Statement(f"if {condition.tessel} {{ break }}", f"leave({condition.numpy})")
            body.insert(self.random.randint(0, len(body)), exit)
        return body

    def per_index_uneven_for(self, scope, region, depth):
        k, trips = self.fresh("k"), self.number("int", scope, 1)
        inner = scope.adding(scalars=Scalar(k, "int", per_index=True))
        body = self.perhaps_leaving(self.per_index_body(inner, region, depth), inner)
        return [Statement(f"for {k} in 0..{trips.tessel} % 4", f"for {k} in count_to({trips.numpy} % 4):", body)], scope

    def per_index_call(self, scope, region, depth):
        """Of a function whose first parameter is `inout`."""
        variables = [s for s in scope.scalars if s.per_index and s.writable]
        function = self.pick(*scope.updaters)
        names = [s.name for s in variables if s.type == function.result]
        if not names:
            return [], scope
        name, others = self.pick(*names), [self.number(type, scope, 1) for type in function.parameters[1:]]
        tessel = f"{function.name}({', '.join([name] + [other.tessel for other in others])})"
        numpy = f"{function.name}({', '.join([name] + [other.numpy for other in others])})"
        return [Statement(tessel, f"{name} = update({name}, {numpy})")], scope

    def per_index_while(self, scope, region, depth):
        n, trips = self.fresh("n"), self.number("int", scope, 1)
        inner = scope.adding(scalars=Scalar(n, "int", per_index=True))
        body = self.perhaps_leaving(self.per_index_body(inner, region, depth), inner)
        # One statement, so that shrinking cannot leave the loop without its step.
        tessel = f"var {n} = {trips.tessel} % 4\nwhile {n} > 0"
        numpy = f"{n} = {trips.numpy} % 4\nfor _ in repeat(lambda: {n} > 0):"
        step = Statement(f"{n} -= 1", f"{n} = update({n}, {n} - 1)", essential=True)
        return [Statement(tessel, numpy, body + [step])], scope

    def parallel_block(self, scope):
        region = self.region(self.target(scope).axes, scope)
        inner = replace(scope.inside(region), reductions=1)
        body, inner = self.per_index_statements(inner, region, self.random.randint(1, 3), 2)
        return [Statement(region.brackets(), region.opening(), body + self.per_index_store(inner, region, 0)[0])], scope

    # Functions

    def declare_function(self, scope):
        """It runs for each element, and may read arrays. It gives a result, or changes its first argument."""
        name, reads_arrays, inout = self.fresh("f"), self.chance(0.4), self.chance(0.25)
        parameters = [Scalar(self.fresh("x"), self.number_type(), per_index=True) for _ in range(self.pick(1, 2, 2))]
        parameters[0] = replace(parameters[0], writable=inout)
        result = parameters[0].type if inout else self.number_type()
        inner = Scope(scope.arrays * reads_arrays, tuple(parameters), functions=scope.functions, reductions=0)
        body, inner = self.per_index_statements(inner, None, self.random.randint(0, 3), 2)
        last = Expression(inner.scalars[-1].name, inner.scalars[-1].name, inner.scalars[-1].type)
        value = self.apply("+", cast(last, result), self.number(result, inner, 2), result)
        ending = f"{parameters[0].name} = " if inout else "return "
        body.append(Statement(ending + value.tessel, f"return {value.numpy}", essential=True))
        signature = ", ".join(f"{p.name}: {p.type}" for p in parameters)
        tessel = f"fn {name}(inout {signature})" if inout else f"fn {name}({signature}) -> {result}"
        numpy = f"def {name}({', '.join(p.name for p in parameters)}):"
        function = Function(
            name,
            tuple(p.type for p in parameters),
            result,
            reads_arrays or any(f.reads_arrays for f in scope.functions),
        )
        return [Statement(tessel, numpy, body)], scope.adding(**{"updaters" if inout else "functions": function})

    def declare_procedure(self, scope):
        """It changes one array, given another that may take a border of its own; and is called at once."""
        changed = self.target(scope)
        given = self.pick(*[a for a in scope.arrays if a is not changed and not a.components])
        name, y = self.fresh("p"), replace(changed, name=self.fresh("y"))
        border = self.pick(*BORDERS) if given.type != "bool" and self.chance(0.5) else None
        x = replace(given, name=self.fresh("x"), writable=False, border=border or given.border)
        bind = f"{x.name} = {x.name}.with_border({numpy_border(border)})" if border else "pass"
        others = tuple(replace(a, writable=False) for a in scope.arrays if a not in (changed, given))
        scalars = tuple(replace(s, writable=False) for s in scope.scalars)
        functions = tuple(f for f in scope.functions if not f.reads_arrays)
        inner = Scope((*others, x, y), scalars, functions=functions, nesting=1)
        with self.rehearsal(f"{y.name}, {x.name} = {changed.name}, {given.name}\n{bind}"):
            body, _ = self.block(inner, self.random.randint(1, 3))
        bordered = f" border {border}" if border else ""
        tessel = f"fn {name}(inout {y.name}: [{y.factors}] {y.type}, {x.name}: [{x.factors}] {x.type}{bordered})"
        declaration = Statement(tessel, f"def {name}({y.name}, {x.name}):\n    {bind}", body)
        call = Statement(*[f"{name}({changed.name}, {given.name})"] * 2)
        return [declaration, call], replace(scope, calls=scope.calls + (call,))

    def declare_array_function(self, scope):
        """A stencil from array to array, which is applied to its own result."""
        array = self.pick(
            *[a for a in scope.arrays if a.writable and a.type != "bool" and not a.components and not a.sparse]
        )
        name, border = self.fresh("g"), self.pick(*BORDERS)
        x = replace(array, name=self.fresh("x"), border=border)
        result = replace(array, name=self.fresh("r"), border=None)
        constants = [a for a in scope.arrays if a is not array]
        value, store = self.whole_store(
            result, scope, lambda indices: self.elementwise(x, [x] * 2 * len(constants) + [x, *constants], indices, 2)
        )
        tessel = (
            f"fn {name}({x.name}: [{x.factors}] {x.type} border {border}) -> [{x.factors}] {x.type} = {value.tessel}"
        )
        lines = [
            f"{x.name} = {x.name}.with_border({numpy_border(border)})",
            self.declaration(result).numpy,
            store,
            f"return {result.name}",
        ]
        declaration = Statement(tessel, "\n    ".join([f"def {name}({x.name}):", *lines]))
        call = self.pick(f"{name}({array.name})", f"{name}({name}({array.name}))")
        use = Statement(f"{array.name} = {call}", f"{array.name}.assign({call})")
        return [declaration, use], replace(scope, calls=scope.calls + (use,))

    def call_procedure(self, scope):
        return [self.pick(*scope.calls)], scope

    # One flow of control

    def loop(self, scope):
        k, trips, word = self.fresh("k"), self.pick(1, 2, 3, 3, 4), self.pick("for", "iterate")
        with self.rehearsal(f"{k} = i64(0)"):
            body, _ = self.block(
                scope.nested().adding(scalars=Scalar(k, "int")), self.random.randint(*self.trip_lengths)
            )
        if self.chance(0.2):
            condition, leave = self.condition(scope, 1), self.pick("break", "continue")
            exit = Statement(f"if {condition.tessel}", f"if {condition.numpy}:", [Statement(leave, leave)])
            body.insert(self.random.randint(0, len(body)), exit)
        return [Statement(f"{word} {k} in 0..{trips}", f"for {k} in np.arange({trips}):", body)], scope

    def branch(self, scope):
        condition, bodies = self.condition(scope, 1), []
        for _ in range(self.pick(1, 2)):
            with self.rehearsal("pass"):
                bodies.append(self.block(scope.nested(), self.random.randint(1, 2))[0])
        return [Statement(f"if {condition.tessel}", f"if {condition.numpy}:", *bodies)], scope
