"""Random statements on sparse arrays. These are methods of programs.Maker."""

from dataclasses import replace

from scope import Array, region_text


class SparseStatements:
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

    def over_nonzeros(self, scope, _):
        if sparse := [a for a in scope.arrays if a.sparse]:
            array = self.pick(*sparse)
            names = [self.fresh("i") for _ in array.axes]
            pattern = names[0] if len(names) == 1 else f"({', '.join(names)})"
            over = self.pick(f"nonzero({array.name})", region_text(array.axes))
            inner = replace(scope, arrays=(array,), folds=2).inside(names, array.axes)
            total = self.reduction(self.pick("int", "f64"), f"[{pattern} in {over}]", inner, 1)
            return [f'print "{{{total}}}"'], scope
