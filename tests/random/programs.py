"""Random well-typed programs. A seed fixes the text; sizes are launch parameters."""

import random as randomness

import hazards
import twins
from expressions import PRELUDE
from functions import Functions
from members import Members
from recurrences import Recurrences
from scope import Axis, Program, Scalar, Scope
from sparse_statements import SparseStatements
from statements import Statements, indented

# Each program uses a random subset, since a bug often hides behind the features that it lacks.
FEATURES = """along blocks calls control elements folds gathers inputs keyed masks mistakes parts recursion reshape
    rounding scans scatters shifts sparse strides structures""".split()


class Maker(Members, Recurrences, Statements, SparseStatements, Functions, hazards.Hazards, twins.Twins):
    pass


MAKERS = [  # The feature that it needs, its weight, and the method.
    (None, 3, Maker.declare_array),
    (None, 3, Maker.declare_scalar),
    (None, 2, Maker.assign_scalar),
    (None, 8, Maker.assign_array),
    (None, 1, Maker.show),
    ("blocks", 2, Maker.parallel_block),
    ("scatters", 2, Maker.scatter),
    ("elements", 1, Maker.assign_element),
    ("keyed", 2, Maker.keyed),
    ("scans", 2, Maker.scan),
    ("rounding", 2, Maker.rounding_sum),
    ("reshape", 1, Maker.reshape),
    ("sparse", 2, Maker.declare_sparse),
    ("sparse", 1, Maker.assign_sparse),
    ("sparse", 4, Maker.sparse_product),
    ("inputs", 1, Maker.declare_input),
    ("inputs", 1, Maker.write_and_read),
    ("masks", 1, Maker.named_mask),
    ("structures", 2, Maker.assign_part),
    ("sparse", 2, Maker.over_nonzeros),
    ("mistakes", 1, Maker.mistake),
    ("control", 4, Maker.control),
    ("control", 1, Maker.leave_loop),
    ("calls", 2, Maker.call),
    ("calls", 2, Maker.reader),
]
HAZARDS = [
    (None, 3, Maker.transform),
    (None, 3, Maker.several_returns),
    (None, 3, Maker.mixed_precision),
    (None, 5, Maker.guarded_loop),
    (None, 1, Maker.loop_after_a_check),
    (None, 2, Maker.short_table),
]
RECURRENCES = [(None, 25, Maker.recurrence)]
TWINS = [(None, 12, Maker.closures), (None, 8, Maker.tuple_of_arrays)]


def generate(seed, without=(), looped=False, hazardous=False, twinned=False, each=False, recurring=False):
    """If `looped`, the statements run `trips` times, for tests that interrupt them. For `twinned`, see twins.py; for `each`, which may be "teams", members.py; for `recurring`, recurrences.py."""
    random = randomness.Random(seed)
    share = random.choice([0.3, 0.6, 0.9])
    features = {f for f in FEATURES if random.random() < share} - set(without)
    axes = [
        Axis(name, f"n{name.lower()}", random.choice([0, 0, 0, 1, -3]), stride)
        for name in "XYZ"
        for stride in [random.choice([1, 1, 2, 3]) if "strides" in features else 1]
    ]
    maker = Maker(random, axes, features, MAKERS + HAZARDS * hazardous + TWINS * twinned + RECURRENCES * recurring)
    for _ in range(random.randint(0, 2) * ("calls" in features)):
        maker.declare_pure_function()
    lines, scope = [], Scope()
    for _ in range(3):
        made, scope = maker.declare_array(scope, 0)
        lines += made
    if looped:
        made, _ = maker.block(scope.with_scalar(Scalar("trip", "int")), random.randint(3, 8), 1)
        stirred = [a.name for a in scope.arrays if a.type == "int"]
        made += [f"{name} = 3 * {name} + trip" for name in stirred]
        made = ["param trips: int", "iterate trip in 0..trips {", *indented(made), "}"]
    elif each:
        maker.teams = each == "teams"
        made, scope = maker.around_each(scope)
    else:
        made, scope = maker.block(scope, random.randint(3, 8), 0)
    head = ["param nx, ny, nz: int"] + [axis.declaration() for axis in axes]
    lines += made + maker.results(scope)
    if twinned:  # Only what is inside braces is captured.
        lines = ["if true {", *indented(lines), "}"]
    body = maker.declarations + lines
    text = PRELUDE + hazards.PRELUDE * hazardous + twins.PRELUDE * twinned + "\n".join(head + body) + "\n"
    return Program(text, axes, maker.inputs, may_fail=maker.may_fail, sizes="small" if each or recurring else "narrow")
