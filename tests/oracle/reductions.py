"""Random reductions in all four forms, and products with matrices."""

from dataclasses import dataclass, replace

from .expressions import cast, combine, plain
from .scope import CONVERT, FLOATS, Expression

# Declared reductions, by name. A program holds those that it uses.
DECLARED = {
    "fingerprint": """\
reduction fingerprint(x: int) noncommutative {
  state { hash, scale: int }
  identity { scale = 1 }
  accumulate { hash = 31 * hash + x; scale *= 31 }
  combine(right) { hash = hash * right.scale + right.hash; scale *= right.scale }
  finalize { return hash }
}
""",
    "by_matrices": """\
fn times(a, b: int[2, 2]) -> int[2, 2] {
  var c: int[2, 2]
  for i in 0..2 { for j in 0..2 { for k in 0..2 { c[i, j] += a[i, k] * b[k, j] } } }
  return c
}
reduction by_matrices(x: int) {
  state { m: int[2, 2] }
  identity { m = [[1, 0], [0, 1]] }
  accumulate { m = times(m, [[31, 0], [x, 1]]) }
  combine(right) { m = times(m, right.m) }
  finalize { return m[1, 0] }
}
""",
    "residues": """\
fn counted<N>(counts: int[N], x: int) -> int[N] {
  var more = counts
  more[x % N] += 1
  return more
}
reduction residues(modulus: int)(x: int) commutative {
  state { counts: int[modulus]; seen: int }
  accumulate { counts = counted(counts, x); seen += 1 }
  combine(right) { counts += right.counts; seen += right.seen }
  finalize { return counts }
}
""",
}


@dataclass
class Reduction:
    name: str  # In Tessel, with its parameters.
    numpy: str
    inputs: list
    type: str
    suffix: str = ""
    either_zero: bool = False  # The order decides the sign of a zero result.

    def arguments(self):
        return ", ".join(value.tessel for value in self.inputs)

    def values(self):
        return f"({''.join(f'{value.numpy}, ' for value in self.inputs)})"

    def functions(self, region):
        mask = region.mask.numpy if region.mask else "True"
        return f"{self.numpy}, {region.ranges}, lambda {region.names}: {mask}, lambda {region.names}: {self.values()}"

    def result(self, tessel, numpy):
        value = Expression(f"({tessel}){self.suffix}", numpy, self.type)
        if self.either_zero and self.type in FLOATS:
            return combine("({} + 0)", f"({{}} + {self.type}(0))", self.type, value)
        return value


class Reductions:
    def reduction(self, scope, depth, scanning=False):
        scope = replace(scope, reductions=scope.reductions - 1)
        type = self.number_type()
        kind = self.weighted(
            [(None, 8, "sum"), (None, 3, "extreme"), (None, 2, "ranked"), (None, 2, "flags"), (None, 3, "other")]
        )
        if kind == "flags":
            name, numpy, result = self.pick(
                ("count", "count", "int"), ("any", "some", "bool"), ("all", "every", "bool")
            )
            return Reduction(name, numpy, [self.condition(scope, depth)], result)
        x = self.terms(type, scope) if self.chance(0.6, "matrices") else self.number(type, scope, depth)
        wide = "int" if type == "i32" else type
        if kind == "sum":
            return Reduction("sum", "total", [x], wide)
        if kind == "extreme":
            names = [("min", "least"), ("max", "most")] * 2 + [("nanmin", "nanmin"), ("nanmax", "nanmax")] * (
                type in FLOATS
            )
            return Reduction(*self.pick(*names), [x], type, either_zero=True)
        if kind == "ranked":
            return self.ranking(x, scanning)
        bins, low, high = self.pick((4, -2, 2), (3, 0, 3), (5, -1, 1.5), (3, 0, 147), (7, -3, 4))
        which, modulus = self.random.randrange(bins), self.pick(3, 3, 7, 40)
        floating = cast(x, type if type in FLOATS else "f64")
        return self.pick(
            Reduction("mean", "mean", [x], "f64"),
            Reduction("variance", "variance", [x], "f64"),
            Reduction("nanmean", "skipping_nan(mean)", [x], "f64"),
            Reduction("nansum", "skipping_nan(total)", [floating], floating.type),
            Reduction("nanmax_at", "skipping_nan(ranked(True, 0, 'index'))", [floating], "int", ".index"),
            Reduction("norm", "norm", [x], "f64"),
            Reduction("max_abs", "max_abs", [floating], "f64"),
            Reduction("dot", "dot", [floating, self.dense_leaf(floating.type, scope)], floating.type),
            Reduction("product", "product", [x], wide),
            Reduction("by_matrices", "fingerprint", [cast(x, "int")], "int"),
            Reduction(
                f"residues({modulus})", f"residue({modulus}, {which % 3})", [cast(x, "int")], "int", f"[{which % 3}]"
            ),
            Reduction("sum", "total", [replace(floating, tessel=f"({floating.tessel}, 1)")], floating.type, ".0"),
            Reduction(
                "sum",
                "total",
                [replace(floating, tessel=f"[{floating.type}(1), {floating.tessel}]")],
                floating.type,
                "[1]",
            ),
            Reduction("fingerprint", "fingerprint", [cast(x, "int")], "int"),
            Reduction(
                f"histogram({bins}, {low}, {high})",
                f"histogram({bins}, {low}, {high}, {which})",
                [x],
                "int",
                f"[{which}]",
            ),
        )

    def dense_leaf(self, type, scope):
        return self.leaf(type, replace(scope, arrays=tuple(a for a in scope.arrays if not a.sparse)), 0)

    def ranking(self, x, scanning):
        larger, field = self.chance(0.5), self.pick("index", "index", "value")
        name, place, suffix = "max_at" if larger else "min_at", 0, ""
        if not scanning and self.chance(0.4):
            k = self.pick(1, 2, 5, 5, 40)
            place = self.random.randrange(min(k, 12))
            name, suffix = f"{'top_k' if larger else 'bottom_k'}({k})", f"[{place}]"
        type = "int" if field == "index" else x.type
        return Reduction(name, f"ranked({larger}, {place}, '{field}')", [x], type, f"{suffix}.{field}", True)

    def terms(self, type, scope):
        """A product of plain reads, as in a matrix times a vector."""
        here = {index.axis for index in scope.indices}
        arrays = [a for a in scope.arrays if set(a.axes) <= here and a.type != "bool" and not a.components]
        matrices = [a for a in arrays if a.mostly_zero and (a.type == type or self.chance(0.3))]
        if not matrices:
            return self.number(type, scope, 1)
        value = cast(self.read(self.pick(*matrices), scope, 0, regular=True), type)
        for _ in range(self.pick(0, 1, 1, 1, 1, 2)):
            array = self.pick(*arrays, *[a for a in arrays if a.type == type and len(a.axes) == 1] * 3)
            factor = (
                cast(self.read(array, scope, 0, regular=True), type)
                if self.chance(0.85)
                else self.number(type, scope, 1)
            )
            value = self.apply(
                self.pick(*"********+-"), *self.pick((value, factor), (value, factor), (factor, value)), type
            )
        return value

    def reduced_axes(self, scope):
        """Those of some array, but for the ones that the statement has opened."""
        array = self.pick(*scope.arrays, *[a for a in scope.arrays if a.mostly_zero] * 2)
        axes = list(array.axes)
        for index in scope.indices:
            if index.axis in axes:
                axes.remove(index.axis)
        return tuple(axes) or (self.pick(*self.axes),)

    def fold(self, scope, depth):
        """Whole if the scope has no indices, and otherwise along dimensions."""
        region = self.region(self.reduced_axes(scope), replace(scope, reductions=0))
        reduction = self.reduction(scope.inside(region), depth)
        numpy = f"{'along' if scope.indices else 'whole'}({reduction.functions(region)})"
        return reduction.result(f"{reduction.name}{region.brackets()}({reduction.arguments()})", numpy)

    def nested_reduction(self, type, scope, depth):
        if scope.reductions <= 0 or not scope.arrays:
            return self.leaf(type, scope, depth)
        value = self.fold(scope if self.chance(0.5) else scope.uniform(), min(depth - 1, 1))
        return self.as_type(value, type)

    def window(self, type, scope, depth):
        """A few neighbours along an array's last dimension: summed with weights, or as a slice."""
        here = {index.axis for index in scope.indices}
        arrays = [a for a in scope.arrays if a.border and a.type == type and set(a.axes) <= here]
        if not arrays or scope.reductions <= 0:
            return self.leaf(type, scope, depth)
        array, d = self.pick(*arrays), self.fresh("d")
        *rest, last = [self.subscript(axis, scope, 0, True, regular=True) for axis in array.axes]
        low, high = self.pick((-1, 2), (0, 2), (-2, 3), (-3, 1))
        before = "".join(f"{subscript.tessel}, " for subscript in rest)
        element = f"{array.name}.at({''.join(f'{s.numpy}, ' for s in rest)}{last.numpy} + {d})"
        if self.chance(0.6):
            tessel = f"sum[{d} in {low}..{high}]({array.name}[{before}{last.tessel} + {d}] * {type}({d} + 2))"
            terms = f"lambda {d}: ({element} * {CONVERT[type]}({d} + 2),)"
            numpy = f"along(total, (range({low}, {high}),), lambda {d}: True, {terms})"
            return cast(Expression(tessel, numpy, "int" if type == "i32" else type), type)
        if self.chance(0.4):  # Long ones, and those that stand still, are read from a table.
            high = low + self.pick(5, 9, 17, 130)
            last = self.pick(last, plain(str(array.axes[-1].low)))
            element = f"{array.name}.at({''.join(f'{s.numpy}, ' for s in rest)}{last.numpy} + {d})"
        part = Expression(
            f"{array.name}[{before}{last.tessel} + {low}..{last.tessel} + {high}]",
            f"sliced(lambda {d}: {element}, {low}, {high})",
            type,
        )
        return self.from_slice(part, high - low)

    def from_slice(self, part, length):
        """Adding 0 hides which of two equal zeros was taken."""
        place, zero = self.random.randrange(length), f"{CONVERT[part.type]}(0)"
        order = combine(f"argsort({{}})[{place}]", f"np.argsort({{}}, 0, 'stable')[{place}]", "int", part)
        return self.pick(
            combine(f"(sort({{}})[{place}] + 0)", f"(np.sort({{}}, 0)[{place}] + {zero})", part.type, part),
            combine("(max({}) + 0)", f"(np.max({{}}, 0) + {zero})", part.type, part),
            combine(f"(2 * {{}})[{place}]", f"({CONVERT[part.type]}(2) * {{}})[{place}]", part.type, part),
            cast(order, part.type),
        )

    def as_type(self, value, type):
        if type == "bool":
            return value if value.type == "bool" else combine("({} > 0)", "({} > 0)", "bool", value)
        return cast(cast(value, "int") if value.type == "bool" else value, type)

    def by_key(self, targets, scope):
        """The value, for a statement over the whole of the axes `targets`."""
        region = self.region(self.pick(*scope.arrays).axes, scope)
        inner = scope.inside(region)
        own = {index.axis: plain(index.name) for index in region.indices}
        keys = [
            own[axis] if axis in own and self.chance(0.4) else self.somewhere_on(axis, inner, self.pick(1, 1, 2))
            for axis in targets
        ]
        reduction = self.reduction(inner, 1)
        key = f"({', '.join(key.tessel for key in keys)})"
        numpy_key = f"lambda {region.names}: ({''.join(f'{key.numpy}, ' for key in keys)})"
        ranges = f"({''.join(f'{axis.name}, ' for axis in targets)})"
        tessel = f"{reduction.name}{region.brackets(f' per {key}')}({reduction.arguments()})"
        return reduction.result(tessel, f"keyed({reduction.functions(region)}, {numpy_key}, {ranges})")

    def running(self, region, scope):
        """A scan, for a statement over `region`."""
        reduction, exclusive = self.reduction(scope.inside(region), 1, scanning=True), self.chance(0.3)
        axis = self.pick(None, *range(len(region.indices)))
        region = replace(region, mask=self.condition(scope.inside(region), 1) if self.chance(0.3, "masks") else None)
        brackets = replace(region, tessel=region.names[:-2] if axis is None else region.indices[axis].name).brackets()
        tessel = f"{'exclusive ' * exclusive}scan {reduction.name}{brackets}({reduction.arguments()})"
        numpy = f"scan({reduction.functions(region)}, {axis}, {exclusive})"
        return reduction.result(tessel, numpy)
