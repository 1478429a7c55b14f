"""Random closures and tuples of arrays. These are methods of programs.Maker.

The checker resolves both, so the interpreter would share its mistakes. Each is therefore written
twice: its lines end in NEW, and those of a twin that does without it end in PLAIN.
"""

from dataclasses import replace

from scope import Scalar, Scope, region_text
from statements import indented

NEW, PLAIN = "  // new", "  // plain"
PRELUDE = """fn call_with(f: fn, k: int) { f(k) }
fn pass_on(f: fn, k: int) { call_with(fn(less) { f(k - less) }, 0) }
fn in_turns(f, g: fn, k: int) { f(k); pass_on(g, k + 1); f(k + 2) }
fn add_times<R, T>(inout y: [R] T, k: int, x: [R] T) { [R] y += k * x }
fn centred<R, T>(x: [R] T) { let most = max[R](x); return x - most }
"""
Made = tuple[list[str], Scope] | None


def only(mark: str, lines: list[str]) -> list[str]:
    """The lines for one twin, without those inside them that are for the other."""
    other = PLAIN if mark == NEW else NEW
    return [line.removesuffix(mark) + mark for line in lines if not line.endswith(other)]


class Twins:
    def closures(self, scope: Scope, nesting: int) -> Made:
        """Two functions that use whatever is around them, called through others."""
        if nesting >= 2:
            return None
        f, g, k, first = (self.fresh(stem) for stem in ("f", "g", "k", "first"))
        inner = replace(scope, in_loop=False).with_scalar(Scalar(k, "int"))
        one, other = (indented(self.block(inner, self.pick(1, 2), nesting + 1)[0]) for _ in "fg")
        calls = self.pick(f"in_turns({f}, {g}, {first})", f"{f}({first}); {g}({first} + 1); pass_on({f}, {first} + 2)")
        new = [f"fn {f}({k}: int) {{", *one, "}", f"let {g} = fn({k}) {{", *other, "}", calls]
        plain = [f"for {k} in {first}..{first} + 3 {{ if {k} != {first} + 1 {{", *one, "} else {", *other, "} }"]
        return [f"let {first} = ({self.make('int', scope, 1)}) % 9", *only(NEW, new), *only(PLAIN, plain)], scope

    def group_formula(self, fields: list[str], depth: int) -> tuple[str, list[str]]:
        """A formula of the tuple `t`, and the same for each of its `fields`."""
        if depth == 0:
            return "t", fields
        whole, parts = self.group_formula(fields, depth - 1)
        if self.chance(0.3):
            most = f"max({', '.join(f'max({part})' for part in parts)})"
            return f"centred({whole})", [f"({part} - {most})" for part in parts]
        numbers = [f"sum({self.pick(*fields)})" for _ in fields]
        total = " + ".join(f"dot({field}, {field})" for field in fields)
        other, others = self.pick(
            self.group_formula(fields, depth - 1),
            (f"({', '.join(numbers)})", numbers),
            ("dot(t, t)", [f"({total})"] * len(fields)),
        )
        form = self.pick("({} + {})", "({1} - abs({0}))", "({} * {} % 101)", "(if {0} % 2 == 0 then {0} - {1} else 7)")
        return form.format(whole, other), [form.format(*pair) for pair in zip(parts, others, strict=True)]

    def tuple_of_arrays(self, scope: Scope, _: int) -> Made:
        """Gathers arrays in a tuple, updates that, and takes it apart."""
        given = [a for a in scope.arrays if a.type in ("int", "i32", "bool")]
        if not given:
            return None
        sources = [self.pick(*given) for _ in range(self.pick(2, 3))]
        made = [replace(a, name=self.fresh("a"), type="int", border="", writable=True, sparse=False) for a in sources]
        names, types = [a.name for a in made], [f"{region_text(a.axes)} int" for a in made]
        lines = [f"var {n}: {t} = int({a.name})" for n, t, a in zip(names, types, sources, strict=True)]
        whole, parts = self.group_formula(names, self.pick(1, 2))
        fields, declared = f"({', '.join(names)})", f"({', '.join(types)})"
        update = self.pick(
            f"t += 2 * {whole}",
            f"add_times(t, 2, {whole})",
            f"call_with(fn(k) {{ t = t + k * {whole} }}, 2)",
            f"fn step(t: {declared}) = 2 * {whole}; t += step(t)",
        )
        new = [f"if true {{ var t: {declared} = {fields}; {update}; {fields} = t }}"]
        plain = [f"let step_{name} = 2 * {part}" for name, part in zip(names, parts, strict=True)]
        plain += [f"{name} += step_{name}" for name in names]
        return lines + only(NEW, new) + only(PLAIN, plain), replace(scope, arrays=scope.arrays + tuple(made))
