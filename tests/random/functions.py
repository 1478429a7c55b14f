"""Random functions, and calls of them. These are methods of programs.Maker."""

from dataclasses import replace

from scope import Function, Scalar, Scope, region_text
from statements import indented


class Functions:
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

    def reader(self, scope, _):
        """Declares a function that loops and reads arrays, and calls it for each element."""
        if not (changed := self.target(scope)):
            return None
        given = [changed, *(self.pick(*scope.arrays) for _ in range(2))]
        own = [replace(array, name=self.fresh("x"), writable=False) for array in given]
        name, indices = self.fresh("h"), [self.fresh("i") for _ in changed.axes]
        inner = Scope(arrays=tuple(own), indices=tuple(zip(indices, changed.axes)), folds=2)
        first = self.make(changed.type, inner, 2)
        inner = inner.with_scalar(Scalar("y", changed.type)).with_scalar(Scalar("k", "int"))
        parameters = [f"{a.name}: {region_text(a.axes)} {a.type}" for a in own] + [f"{i}: int" for i in indices]
        self.declarations += [
            f"fn {name}({', '.join(parameters)}) -> {changed.type} {{",
            f"  var y = {first}",
            f"  for k in 0..{self.pick('2', f'{indices[0]} % 3')} {{",
            f"    if {self.make('bool', inner, 2)} {{ {self.pick('return y', 'break', 'continue')} }}",
            f"    y = {self.make(changed.type, inner, 2)}",
            "  }",
            "  return y",
            "}",
        ]
        domain, each = self.domain(changed.axes, scope, 1)
        arguments = [array.name for array in given] + [index for index, _ in each.indices[-len(indices) :]]
        return [f"[{domain}] {changed.name} = {name}({', '.join(arguments)})"], scope

    def call(self, scope, nesting):
        """Declares a function of arrays, and calls it once or twice."""
        changed = self.target(scope)
        if nesting >= 2 or not changed:
            return None
        given = self.pick(*scope.arrays)
        name, inout = self.fresh("g"), given != changed and self.chance(0.5)
        if any(a.name.startswith("v_") for a in (given, changed)):
            return None  # It may be another name for the other.
        own = [replace(given, name=self.fresh("x"), writable=False, sparse=False)]
        own += [replace(changed, name=self.fresh("y"))] * inout
        inner = Scope(arrays=tuple(own), scalars=(Scalar("amount", "int"),))
        body, inner = self.block(inner, self.random.randint(1, 3), nesting + 1)
        result = replace(changed, name=self.fresh("r"), border="")
        domain, each = self.domain(result.axes, inner, 1)
        body += [f"var {result.name}: {region_text(result.axes)} {result.type}"]
        body += [f"[{domain}] {self.store(result, each)}"]
        if self.chance(0.4, "recursion"):
            again = f"{name}({', '.join(a.name for a in own)}, amount % 3 - 1)"
            deeper = replace(result, name=self.fresh("d"), writable=False)
            domain, each = self.domain(result.axes, inner.with_array(deeper).with_array(result), 1)
            body += [
                f"if amount % 3 == 0 {{ return {result.name} }}",
                f"let {deeper.name} = {again}",
            ]
            body += [f"[{domain}] {self.store(result, each)}"]
        body += [f"return {result.name}"]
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
