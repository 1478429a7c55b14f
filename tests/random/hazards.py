"""Statements that an optimiser is tempted to get wrong. These are methods of programs.Maker."""

from dataclasses import replace

from scope import Array, region_text
from statements import indented

# `halvings` never ends for 0, so every use of it needs its guard.
PRELUDE = """\
fn halvings(start: int) -> int {
  var (n, count) = (start, 0)
  while n % 2 == 0 { n = n div 2; count += 1 }
  return count
}
reduction looping(x: int) commutative {
  state { count: int }
  accumulate { count += halvings(x) }
  combine(right) { count += right.count }
}
reduction asserting(x: int) commutative {
  state { zeros, total: int }
  accumulate { zeros += int(x == 0); total += x }
  combine(right) { zeros += right.zeros; total += right.total }
  finalize { assert zeros == 0; return total }
}
reduction wide_sum(x: f32) commutative {
  state { total: f64 }
  accumulate { total += x }
  combine(right) { total += right.total }
}
"""


class Hazards:
    def masked_store(self, array, scope):
        """The array's only store, which leaves most of it as it was."""
        names = [self.fresh("i") for _ in array.axes]
        pattern = names[0] if len(names) == 1 else f"({', '.join(names)})"
        mask = f"({' + '.join(names)}) % {self.pick(3, 5)} == 1"
        value = self.pick(self.literal(array.type), self.make(array.type, scope.inside(names, array.axes), 1))
        line = f"[{pattern} in {region_text(array.axes)} where {mask}] {array.name} = {value}"
        return [line], scope.with_array(replace(array, writable=False))

    def transform(self, scope, _):
        axes = self.pick(*scope.arrays).axes
        if (axes[-1].low, axes[-1].stride) != (0, 1):
            return None
        source, result = self.fresh("a"), Array(self.fresh("a"), "c128", axes)
        domain, inner = self.domain(axes, scope, 1, whole=True)
        lines = [
            f"var {source}: {region_text(axes)} c128",
            f"[{domain}] {source} = complex(1 + quarters({self.make('f64', inner, 1)}), 0.5)",
            f"var {result.name} = {self.pick('fft', 'ifft')}({source})",
        ]
        store, scope = self.masked_store(result, scope)
        return lines + store, scope

    def several_returns(self, scope, _):
        result = Array(self.fresh("a"), self.pick("int", "f64", "f32"), self.pick(*scope.arrays).axes)
        name, over = self.fresh("g"), f"{region_text(result.axes)} {result.type}"
        body = [f"var made: {over} = {self.pick(1, 2, 3)}", "if k % 3 == 0 { return made }"]
        body += [self.pick("return 2 * made", f"return {name}(k % 3 - 1)")]
        self.declarations += [f"fn {name}(k: int) -> {over} {{", *indented(body), "}"]
        call = f"var {result.name} = {name}({self.make('int', scope, 1)})"
        store, scope = self.masked_store(result, scope)
        return [call, *store], scope

    def mixed_precision(self, scope, _):
        """The terms are exact in f32, and their sums only in f64."""
        array = Array(self.fresh("a"), "f64", self.some_axes(2), writable=False)
        domain, inner = self.domain(array.axes, replace(scope, folds=2), 0, whole=True)
        if self.chance(0.3):
            domain, (over, inner) = region_text(array.axes)[1:-1], self.keyed_domain(array, scope)
        else:
            over, inner = self.domain(self.fold_axes(inner), inner, 0, whole=True)
            over = f"[{over}]"
        scale = f"(if {inner.indices[-1][0]} % 2 == 0 then 16777216.0 else 1.0)"
        term = f"f32({scale} * (0.25 + abs(quarters({self.make('f64', inner, 1)}))))"
        return [
            f"var {array.name}: {self.pick('', 'sparse ')}{region_text(array.axes)} f64",
            f"[{domain}] {array.name} = {self.pick('sum', 'wide_sum')}{over}({term})",
        ], scope.with_array(replace(array, sparse=True))

    def guarded_loop(self, scope, _):
        if not (array := self.target(scope, ("int",))):
            return None
        domain, inner = self.domain(array.axes, replace(scope, folds=2), 1, whole=True)
        names = [name for name, _ in inner.indices]
        number = f"(({self.make('int', self.pick(inner, replace(scope, folds=2)), 1)}) % 3)"
        shifted = ", ".join(names[:-1] + [f"{names[-1]} + 0 * halvings({number})"])
        k = self.fresh("k")
        value = self.pick(
            f"halvings({number})",
            f"{array.name}[{shifted}] + 1",
            f"{self.pick('looping', 'asserting')}[{k} in 1..4]({k} * {number} + 0 * {names[0]})",
        )
        return [
            self.pick(
                f"[{domain}] {array.name} = if {number} != 0 then {value} else 1",
                f"[{domain}] {{ if {number} != 0 {{ {array.name} = {value} }} }}",
            )
        ], scope

    def loop_after_a_check(self, scope, _):
        if self.may_fail or not (array := self.target(scope, ("int",))):
            return None
        self.may_fail = True
        over, number = region_text(array.axes), f"({array.name} % {self.pick(2, 7, 1000)})"
        return self.pick(
            [f"assert all{over}({number} != 0)", f"{over} {array.name} = halvings({number})"],
            [f"{over} {array.name} = halvings(5040 div {number})"],
        ), scope

    def short_table(self, scope, _):
        if not (array := self.target(scope, ("f64",))):
            return None
        weights, table, k = self.fresh("w"), self.fresh("t"), self.fresh("i")
        domain, inner = self.domain(array.axes, scope, 1, whole=True)
        last = inner.indices[-1][0]
        return [
            f"var {weights} = [0.5, 1.5, 2.5]",
            f"var {table}: [0..3] f64",
            f"[{k} in 0..3] {table} = {self.pick('exp', 'sin')}({weights}[{k}])",
            f"[{domain}] {array.name} = if {last} >= 0 and {last} < 3 then {table}[{last}] else 1",
        ], scope
