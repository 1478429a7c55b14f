"""Random loops that carry a dependence, with the whole language in their bodies."""

from dataclasses import replace

from scope import Scalar
from statements import indented


class Recurrences:
    def recurrence(self, scope, _):
        """Some of an array's dimensions are a prefix's, and the others are loops, inside it or around it."""
        if not (array := self.target(scope)):
            return None
        own = sorted(self.random.sample(range(len(array.axes)), self.random.randrange(len(array.axes))))
        inner, layers, subscripts = replace(scope, folds=2, in_loop=False), [], [None] * len(array.axes)
        for d, axis in enumerate(array.axes):
            if d not in own:
                subscripts[d] = self.fresh("k")
                inner = inner.with_scalar(Scalar(subscripts[d], "int"))
                layers.append(f"for {subscripts[d]} in {self.pick('', '', 'reverse ')}{axis.name}")
        if self.chance(0.3):
            layers.append(f"for {self.fresh('k')} in 0..{self.pick(2, 7)}")
        if own:
            domain, indexed = self.domain(tuple(array.axes[d] for d in own), replace(scope, folds=2), 1)
            inner = replace(indexed, scalars=inner.scalars)
            for d, (name, _) in zip(own, inner.indices[-len(own) :], strict=True):
                subscripts[d] = name
            layers.append(f"[{domain}]")
        self.random.shuffle(layers)
        lines = self.steps_of_recurrence(array, subscripts, own, inner)
        for layer in [*layers, f"{self.pick('for', 'iterate')} {self.fresh('k')} in 0..2"]:
            lines = [layer + " {", *indented(lines), "}"]
        if self.chance(0.5):  # What a tile has copied must not outlive this.
            lines.insert(-1, "  " + self.assign_array(replace(scope, folds=1), 0)[0][0])
        return lines, scope

    def steps_of_recurrence(self, array, subscripts, own, scope):
        alike = replace(scope, arrays=tuple(a for a in scope.arrays if a.axes == array.axes))
        lines = []
        for stored in [array, self.target(alike)][: self.pick(1, 2)]:
            near = [
                name if d in own else f"{name} - {axis.stride}" if stored.border else axis.index_from(f"{name} + 1")
                for d, (name, axis) in enumerate(zip(subscripts, array.axes, strict=True))
            ]
            value, before = self.make(stored.type, scope, self.pick(1, 2)), f"{stored.name}[{', '.join(near)}]"
            if stored.type in ("int", "i32"):
                value = f"{before} + {value}"
            else:
                value = f"if {self.make('bool', scope, 1)} then {before} else {value}"
            store = f"{stored.name}[{', '.join(subscripts)}] = {value}"
            left = self.fresh("each")
            lines.append(
                self.pick(
                    store,
                    store,
                    f"if {self.make('bool', scope, 1)} {{ {store} }}",
                    f"var {left} = ({' + '.join(subscripts)}) % 3; while {left} > 0 {{ {left} -= 1; {store} }}",
                )
            )
        return lines
