"""Random programs, each in Tessel and in NumPy. A seed fixes the texts, the sizes and the data.

Every statement is run in NumPy as soon as it is drawn, on all of the program's cases. If the manual
does not fix its result, as when it reads outside an array or uses a sum that rounds, another is drawn.
"""

import random as randomness
from contextlib import contextmanager
from dataclasses import dataclass, replace

from .calls import Calls
from .cases import Case, draw_sizes
from .control import Control
from .expressions import Expressions, NothingToPick
from .grids import Grids
from .iterations import Iterations
from .model import Unspecified
from .reductions import DECLARED, Reductions
from .scope import Axis, Expression, Scope, Statement, as_numpy, as_tessel
from .statements import BORDERS, Statements

# Each program uses some of these, since a bug often hides behind the features that a program lacks.
FEATURES = """annotations blocks branches builtins components control folds functions gathers keyed masks
    matrices oddities parts scans scatters shifts strides windows""".split()


@dataclass
class Program:
    statements: list
    cases: list  # The arguments of each Case.

    def tessel(self):
        text = as_tessel(self.statements)
        records = [
            f"record Pair_{t} {{ first, second: {t} }}\n" for t in ("i32", "int", "f32", "f64") if f"Pair_{t}" in text
        ]
        return "".join(records + [DECLARED[name] for name in DECLARED if name in text]) + text

    def numpy(self):
        return as_numpy(self.statements)


class Maker(Expressions, Reductions, Statements, Control, Calls, Grids):
    """Draws from the whole language."""

    trip_lengths = (2, 5)  # The fewest and the most statements in a loop.
    flushes = False

    def __init__(self, seed, has, lacks):
        random = self.random = randomness.Random(seed)
        share = random.choice([0.3, 0.6, 0.9])
        self.features = ({f for f in FEATURES if random.random() < share} | has) - lacks
        self.features |= {"complex"} if self.chance(0.12) and not self.flushes else set()
        self.types = self.pick(
            ["f64"], ["f64", "f64", "int"], ["f32", "f32", "f64"], ["i32", "int"], ["f64", "f32", "int", "i32"]
        )
        self.axes = [
            Axis(name, self.pick(0, 0, 0, 1, -3), self.pick(1, 1, 2, 3) if "strides" in self.features else 1)
            for name in "XYZ"
        ]
        self.borders = self.pick(BORDERS, ["0", "1"])  # Only constant ones let stencils join in a pipeline.
        self.products = {"XY", "YZ", "XYZ"}
        self.shapes, large = self.draw_shapes(*self.axes)
        if large in ("wide", "long") and self.chance(0.1, "matrices"):
            large = "vast"
        self.case_arguments = [
            (seed * 3 + k, draw_sizes(random, scale), self.pick(0, 0.3, 0.7) * ("oddities" in self.features), self.flushes)
            for k, scale in enumerate(["small", "medium", large])
        ]
        self.cases = [Case(*arguments) for arguments in self.case_arguments]
        self.names, self.stored_last = 0, None

    def draw_shapes(self, x, y, z):
        """The axes of its arrays, and the scale of its largest case."""
        matrix = [(x,), (x, y), (y,)]
        shapes = self.pick(matrix, matrix, [(x, y, z), (x,), (y, z)], [(x,), (x, x)], matrix + [(y, x)])
        if "matrices" not in self.features and self.chance(0.5):
            shapes = [self.pick(*shapes)]
        return shapes, "medium" if (x, x) in shapes else self.pick("medium", "wide", "long")

    def makers(self, scope):
        top, shallow = scope.nesting == 0, scope.nesting < 2
        return [
            (None, 1.5, self.declare_array),
            (None, 1.5, self.declare_scalar),
            (None, 1, self.assign_scalar),
            (None, 4, self.assign_array),
            (None, 2, self.assign_whole),
            (None, 0.5, self.assign_element),
            ("shifts", 6, self.stencil),
            ("shifts", 1, self.change_grid),
            ("control", 2 * shallow, self.layer_by_layer),
            ("folds", 2, self.show),
            ("folds", 6 if "matrices" in self.features else 3, self.reduce_along),
            ("keyed", 2.5, self.reduce_by_key),
            ("scans", 2.5, self.scan),
            ("builtins", 0.5, self.elementary),
            ("builtins", 0.4, self.fourier),
            ("builtins", 0.3, self.real_fourier),
            ("scatters", 2.5, self.scatter),
            ("matrices", 2, self.declare_matrix),
            ("components", 2, self.declare_structured),
            ("components", 4, self.store_components),
            ("components", 1.5, self.assign_elements),
            ("blocks", 3, self.parallel_block),
            ("control", 4 * shallow, self.loop),
            ("control", 1 * shallow, self.branch),
            ("functions", 1.5 * top, self.declare_procedure),
            ("functions", 1.5 * top, self.declare_array_function),
            ("functions", 1.5 * bool(scope.calls), self.call_procedure),
            ("calls", 2 * top, self.generic_call),
            ("calls", 2 * top, self.several_returns),
            ("calls", 2 * top, self.passed_number),
            ("calls", 2 * top, self.call_changes_its_mask),
            ("calls", 2 * top, self.call_in_a_branch),
            ("calls", 1.5, self.copies),
            ("calls", 1.5, self.subscript_is_stored_too),
        ]

    def attempt(self, maker, scope, tries=1):
        """Gives nothing if the maker always lacks what it needs, or its statements have no fixed meaning."""
        saved = [case.save() for case in self.cases]
        for _ in range(tries):
            try:
                statements, after = maker(scope)
                for case in self.cases:
                    case.run(statements)
                return statements, after
            except (Unspecified, NothingToPick):
                for case, state in zip(self.cases, saved):
                    case.restore(state)
        return [], scope

    @contextmanager
    def rehearsal(self, numpy):
        """For drawing the body of a block, which runs for good only when the whole block does."""
        saved = [case.save() for case in self.cases]
        try:
            for case in self.cases:
                case.run([Statement("", numpy)])
            yield
        finally:
            for case, state in zip(self.cases, saved):
                case.restore(state)

    def block(self, scope, count):
        statements = []
        for _ in range(count):
            made, scope = self.attempt(self.weighted(self.makers(scope)), scope, tries=4)
            statements += made
        return statements, scope

    def regions(self):
        statements = [Statement("param nx, ny, nz: int", "pass", essential=True)]
        statements += [Statement("flush subnormals", "pass", essential=True)] * self.flushes
        for a in self.axes:
            tessel = f"[0..{a.count}]" if (a.low, a.stride) == (0, 1) else f"[{a.low}..{a.high} by {a.stride}]"
            statements.append(
                Statement(f"region {a.name} = {tessel}", f"{a.name} = range({a.low}, {a.high}, {a.stride})")
            )
        return statements + [
            Statement(f"region {name} = [{', '.join(name)}]", "pass") for name in sorted(self.products)
        ]

    def results(self, scope):
        """Some arrays are left out, since an array that nobody wants may never be stored."""
        kept = [array for array in scope.arrays if self.chance(0.8)] or scope.arrays[-1:]
        outputs = [Statement(f"output {a.name}", f"output('{a.name}', {a.name})") for a in kept]
        return outputs + [self.printing(Expression(s.name, s.name, s.type)) for s in scope.scalars]

    def inputs_over(self, shapes):
        return [
            lambda scope, axes=axes: self.declare_input(scope, axes=axes, type=self.element_type()) for axes in shapes
        ]

    def outline(self):
        """Makers of the program's first statements, and how many others follow."""
        openers = self.inputs_over(self.shapes) + [self.declare_input] * (3 - len(self.shapes))
        openers += [self.declare_matrix] * self.pick(1, 2) * ("matrices" in self.features)
        openers += [self.declare_function] * self.pick(1, 2) * ("functions" in self.features)
        openers += [self.declare_structured] * ("components" in self.features)
        return openers, self.random.randint(3, 6)

    def program(self):
        statements, scope = self.attempt(lambda scope: (self.regions(), scope), Scope())
        openers, count = self.outline()
        for opener in openers:
            made, scope = self.attempt(opener, scope, tries=4)
            statements += made
        made, scope = self.block(scope, count)
        return Program(statements + made + self.results(scope), self.case_arguments)


class PipelineMaker(Maker, Iterations):
    """A loop of stencils, updates and reductions over one grid."""

    trip_lengths = (3, 8)

    def draw_shapes(self, x, y, z):
        plane = [(x, y)] + [(x,)] * ("control" in self.features)
        return self.pick(([(x,)], "long"), (plane, "wide"), (plane, "wide"), ([(x, y, z)], "cube"))

    def makers(self, scope):
        return [
            (None, 8, self.stencil),
            (None, 2, self.assign_whole),
            (None, 3, self.add_multiple),
            (None, 2, self.inner_product),
            (None, 1.5, self.show_rounded_sum),
            (None, 1.5, self.copy),
            ("parts", 3, self.change_grid),
            ("control", 3, self.layer_by_layer),
            (None, 1, self.declare_temporary),
            (None, 0.5, self.assign_element),
            ("scatters", 0.5, self.scatter),
            (None, 0.5 * (scope.nesting < 2), self.loop),
        ]

    def outline(self):
        return self.inputs_over(self.shapes * self.pick(2, 3, 4)) + [self.loop], self.pick(0, 0, 2)


class ProductMaker(PipelineMaker):
    """The same, around products with a matrix."""

    def draw_shapes(self, x, y, z):
        self.matrix_axes = self.pick((x, y), (x, y, z))
        if self.matrix_axes == (x, y, z):
            return [(x,), (y, z)], self.pick("cube", "wide")
        return [(x,), (y,)] + [(x, z), (y, z)] * self.chance(0.4), self.pick("medium", "wide", "long")

    def matrix_properties(self):
        return super().matrix_properties() | {"axes": self.matrix_axes}

    def makers(self, scope):
        rebuilding = [(None, 3, self.declare_matrix), (None, 3, self.change_matrix), (None, 4, self.loop)]
        return [(None, 25, self.multiply), *super().makers(scope), *rebuilding * (scope.nesting == 1)]

    def change_matrix(self, scope):
        others = [replace(a, writable=False) for a in scope.arrays if not a.mostly_zero]
        only_matrices = replace(scope, arrays=(*others, *[a for a in scope.arrays if a.mostly_zero]))
        return self.pick(self.assign_array, self.scatter, self.assign_element)(only_matrices)[0], scope

    def outline(self):
        first = [self.multiply] * self.pick(0, 0, 1, 2)
        return self.inputs_over(self.shapes * 2) + [self.declare_matrix, *first, self.loop], self.pick(0, 0, 2)


class FlushingMaker(PipelineMaker):
    """Without reductions, since which of a sum's partial totals are flushed depends on its grouping."""

    flushes = True

    def makers(self, scope):
        return [
            (None, 8, self.stencil),
            (None, 3, self.assign_whole),
            (None, 3, self.assign_array),
            (None, 1.5, self.copy),
            (None, 1, self.declare_scalar),
            ("blocks", 3, self.parallel_block),
            ("control", 2, self.layer_by_layer),
        ]


# Who draws a program, the features that it surely has, and those that it surely lacks.
THEMES = [
    (Maker, {"folds"}, {"annotations"}),
    (Maker, {"shifts", "control"}, {"annotations", "matrices", "scatters", "keyed", "scans", "components", "gathers"}),
    (Maker, {"matrices", "folds", "oddities"}, {"annotations", "components", "blocks"}),
    (Maker, {"matrices", "folds", "annotations"}, {"components", "blocks", "functions"}),
    (Maker, {"folds", "keyed", "scans", "masks"}, {"annotations", "components"}),
    (Maker, {"components", "scatters", "gathers"}, {"annotations", "matrices"}),
    (Maker, {"blocks", "functions", "branches", "calls"}, {"annotations"}),
    (PipelineMaker, {"shifts"}, {"annotations", "matrices", "gathers", "folds", "windows"}),
    (PipelineMaker, {"shifts"}, set(FEATURES) - {"shifts", "oddities"}),
    (ProductMaker, {"matrices"}, {"gathers", "folds", "windows"}),
    (ProductMaker, {"matrices", "shifts"}, {"gathers", "folds", "windows", "parts", "strides", "scatters"}),
    (FlushingMaker, {"shifts"}, {"annotations", "matrices", "folds", "windows", "components"}),
    (Maker, {"windows", "shifts", "builtins", "folds", "masks"}, {"annotations", "matrices", "components", "scatters"}),
]


def generate(seed):
    maker, has, lacks = THEMES[seed % len(THEMES)]
    return maker(seed, has, lacks).program()
