"""Statements that relate grids of different sizes, or go through one a layer at a time."""

from dataclasses import replace

from .expressions import cast, plain
from .model import Unspecified
from .scope import Index, Region, Scalar, Statement


class Grids:
    def halves(self, axes, margin=0):
        """A region that counts pairs of positions from 0. Its indices belong to no axis."""
        names = [self.fresh("i") for _ in axes]
        tessel = ", ".join(f"{i} in {margin}..{a.count} div 2 - {margin}" for i, a in zip(names, axes))
        ranges = "".join(f"range({margin}, {a.count} // 2 - {margin}), " for a in axes)
        return Region(tessel, f"({ranges})", tuple(Index(name, None) for name in names))

    def at_stride(self, axes, region, factor, reach):
        """Subscripts `factor` times the region's indices, and up to `reach` less or one more."""
        offsets = [self.random.randint(-reach, factor - 1) for _ in axes]
        return [
            plain(f"{factor * axis.stride} * {index.name} + {axis.low + offset * axis.stride}")
            for axis, index, offset in zip(axes, region.indices, offsets)
        ]

    def change_grid(self, scope):
        """Restricts or prolongs. The coarse grid is a corner of an array like the fine one."""
        target = self.pick(*[a for a in scope.arrays if a.writable and a.type != "bool" and not a.components])
        sources = [a for a in scope.arrays if a.axes == target.axes and a.type != "bool" and not a.components]
        sources += [a for a in sources if a.name == self.stored_last] * len(sources)
        margin, (to, of) = self.pick(0, 1), self.pick((1, 2), (1, 2), (2, 1), (2, 2))
        region, explicit = self.halves(target.axes, margin), replace(scope, implicit=())
        value = None
        for source in [self.pick(*sources) for _ in range(self.pick(1, 2, 3))]:
            where = self.at_stride(target.axes, region, of, 2 if source.border else margin)
            term = cast(self.read_at(source, where, explicit), target.type)
            value = self.apply(self.pick("+", "-"), value, term, target.type) if value else term
        self.stored_last = target.name
        where = self.at_stride(target.axes, region, to, 0)
        return [self.store(target, region, where, value, explicit)], scope

    def layer_by_layer(self, scope):
        """A recurrence along one dimension, or a record of what another array holds on each trip."""
        array = self.pick(
            *[a for a in scope.arrays if a.writable and a.type != "bool" and len(a.axes) > 1 and not a.components]
        )
        along = self.pick(0, len(array.axes) - 1)
        axis, k, step = array.axes[along], self.fresh("k"), self.pick(1, 1, -1)
        if any(case.sizes[axis.count] > 300 for case in self.cases):
            raise Unspecified("too many trips")
        region = self.region(array.axes[:along] + array.axes[along + 1 :], scope, masked=0.1)
        inner = replace(scope.inside(region), implicit=(), reductions=0).adding(scalars=Scalar(k, "int"))

        def element(source, back, shifted=False):
            where = [
                self.subscript(i.axis, inner, 0, bool(source.border), True) if shifted else plain(i.name)
                for i in region.indices
            ]
            where.insert(along, plain(f"{k} - {back * step * axis.stride}" if back else k))
            return where

        twin = self.pick(*[a for a in scope.arrays if a.axes == array.axes and a.type != "bool" and not a.components])
        value = cast(self.read_at(twin, element(twin, self.pick(0, 0, -1)), inner), array.type)
        for back in self.pick([], [1], [1], [1, 2]):
            earlier = self.read_at(array, element(array, back, self.chance(0.25)), inner)
            value = self.apply(
                self.pick("+", "-"), value, self.apply("*", self.literal(array.type), earlier, array.type), array.type
            )
        if self.chance(0.4):
            value = self.apply("+", value, self.leaf(array.type, inner, 0), array.type)
        body = [self.store(array, region, element(array, 0), value, inner)]
        tessel = f"for {k} in {'reverse ' * (step < 0)}shrink({axis.name}, 2)"
        return [Statement(tessel, f"for {k} in {axis.name}[2:-2][::{step}]:", body)], scope
