"""Random `each` loops. The body is any block, which sees the outer variables as constants."""

from dataclasses import replace

from scope import Array, Scalar, Scope, region_text
from statements import Statements, indented

Made = tuple[list[str], Scope]
UPDATES = {
    "int": ["{0} += {1}", "{0} = {1} + {0}", "{0} *= {1}", "{0} = max({0}, {1})"],
    "i32": ["{0} -= {1}", "{0} = min({0}, {1})"],
    "f64": ["{0} += {1}", "{0} -= {1}", "{0} = min({1}, {0})"],
    "f32": ["{0} += {1}"],
    "c128": ["{0} += {1}"],
    "int[3]": ["{0} += {1}"],
    "bool": ["{0} = {0} or ({1})", "{0} = ({1}) and {0}"],
}


class Members(Statements):
    teams = False  # Whether members have several tiles.

    def around_each(self, scope: Scope) -> Made:
        """The loop may run several times, with other statements between."""
        before, scope = self.block(scope, self.pick(0, 2, 3), 0)
        declarations, loop, after = self.each(scope, 1)
        if self.chance(0.5):
            loop = [f"for {self.fresh('k')} in 0..3 {{", *indented(loop + self.block(after, 2, 1)[0]), "}"]
        return before + declarations + loop, after

    def each(self, scope: Scope, nesting: int) -> tuple[list[str], list[str], Scope]:
        """Declares what the members change, and gives the loop."""
        index, axis = self.fresh("m"), self.pick(*self.some_axes(1))
        value = Scalar(self.fresh("s"), self.pick(*UPDATES), writable=True)
        total, total_text = self.new_array(scope, self.pick(*UPDATES))
        rest = self.some_axes(2)[: self.pick(0, 1, 2)]
        place = self.random.randint(0, len(rest))
        rows = Array(self.fresh("a"), self.pick("int", "f64"), (*rest[:place], axis, *rest[place:]))
        word = "sparse " * (rows.type == "int" and bool(rest) and self.chance(0.5, "sparse"))
        declarations = [f"var {value.name}: {value.type} = {self.literal(value.type)}", f"var {total_text}",
                        f"{total.name} = {self.literal(total.type)}", f"var {rows.name}: {word}{region_text(rows.axes)} {rows.type}"]  # fmt: skip

        inner = Scope(
            tuple(replace(array, writable=False) for array in scope.arrays),
            (*(replace(scalar, writable=False) for scalar in scope.scalars), Scalar(index, "int")),
        )
        body, inner = self.declare_array(inner, nesting)
        lines, inner = self.block(inner, self.pick(1, 3, 5), nesting)
        body += lines
        if nesting == 1 and self.chance(0.15):
            more, loop, inner = self.each(inner, 2)
            body += more + loop
        body.append(self.pick(*UPDATES[value.type]).format(value.name, self.make(value.type, inner, 2)))
        update = self.pick(*UPDATES[total.type])
        for _ in range(self.pick(1, 2)):
            domain, under = self.domain(total.axes, inner, 1)
            body.append(f"[{domain}] " + update.format(total.name, self.make(total.type, under, 2)))
        body.append(self.store_row(rows, place, index, inner))
        tiles = f" on {self.pick(2, 2, 3, 4, 7)} tiles" if self.teams else ""
        loop = [f"each {index} in {axis.name}{tiles} {{", *indented(body), "}"]
        return declarations, loop, scope.with_scalar(value).with_array(total).with_array(replace(rows, sparse=bool(word)))

    def store_row(self, rows: Array, place: int, index: str, scope: Scope) -> str:
        prefix = ""
        if rest := rows.axes[:place] + rows.axes[place + 1 :]:
            domain, scope = self.domain(rest, scope, 1)
            prefix = f"[{domain}] "
        names = [name for name, _ in scope.indices]
        names.insert(place, index)
        return f"{prefix}{rows.name}[{', '.join(names)}] {self.operator(rows.type)} {self.make(rows.type, scope, 2)}"
