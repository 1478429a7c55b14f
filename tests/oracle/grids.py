"""Statements that relate grids of different sizes, or go through one a layer at a time."""

from dataclasses import replace

from .expressions import cast, plain
from .model import Unspecified
from .scope import Expression, Index, Region, Scalar, Statement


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
        """Recurrences along one dimension, among arrays of layers and arrays that are one layer."""
        numeric = [a for a in scope.arrays if a.type != "bool" and not a.components]
        axes = self.pick(*[a.axes for a in numeric if a.writable and len(a.axes) > 1])
        along = self.pick(0, len(axes) - 1, len(axes) - 1)
        axis, k, step, margin = axes[along], self.fresh("k"), self.pick(1, 1, -1), self.pick(0, 2)
        if any(case.sizes[axis.count] > 600 for case in self.cases):
            raise Unspecified("too many trips")
        region = self.region(axes[:along] + axes[along + 1 :], scope, whole=self.chance(0.8), masked=0.1)
        arrays = [a for a in numeric if a.axes in (axes, region.axes)]
        inner = replace(scope.inside(region), implicit=(), reductions=0).adding(scalars=Scalar(k, "int"))

        def place(array, reading):
            bordered = reading and bool(array.border)
            where = [
                self.subscript(i.axis, inner, 0, bordered, True) if reading and self.chance(0.08) else plain(i.name)
                for i in region.indices
            ]
            if array.axes == axes:
                lag = self.pick(0, 0, -1, -1, -2, 1) * (bordered or margin > 0) * (reading or self.chance(0.2))
                where.insert(along, plain(f"{k} + {lag * step * axis.stride}"))
            return where

        def combination(type):
            value = self.leaf(type, inner, 0) if self.chance(0.3) else self.constant(type)
            for source in [self.pick(*arrays) for _ in range(self.pick(1, 2, 3))]:
                term = cast(self.read_at(source, place(source, True), inner), type)
                term = self.apply("*", self.literal(type), term, type) if self.chance(0.4) else term
                value = self.apply(self.pick("+", "-"), value, term, type)
            return value

        body = []
        for target in [self.pick(*[a for a in arrays if a.writable]) for _ in range(self.pick(1, 1, 2, 3))]:
            value = combination(target.type)
            if self.chance(0.3):
                local = Scalar(self.fresh("t"), target.type, per_index=True)
                body.append(Statement(f"let {local.name} = {value.tessel}", f"{local.name} = {value.numpy}"))
                value = self.apply(
                    "-", Expression(local.name, local.name, local.type), combination(local.type), local.type
                )
            body.append(self.assignment(target, place(target, False), value, inner))
        tessel = f"for {k} in {'reverse ' * (step < 0)}{f'shrink({axis.name}, 2)' if margin else axis.name}"
        numpy = f"for {k} in {axis.name}{'[2:-2]' * bool(margin)}[::{step}]:"
        return [Statement(tessel, numpy, [Statement(region.brackets(), region.opening(), body)])], scope
