"""Records and tuples of arrays mean what their fields would mean as separate arrays, or are refused with a cure."""

import pytest

HEAD = """param n = 2
region X = [0..n]
region Z = [0..n]
record Model { vp, vs: [X] f64 }
record Image { vp, vs: [X, Z] int }
var ramp: [X] f64
var depth: [Z] f64
[i in X] { ramp = i + 1; depth = 10 * ramp }
var m = Model(ramp, 100 * ramp)
var image: Image
[i in X, j in Z] { image.vp = 10 * i + j; image.vs = 100 + image.vp }
var table: [X, Z] f64
fn negate<R>(inout x: [R] f64) -> f64 { x = -x; return 1 }
"""
ADD = "\n[X, Z] table = p + q\nprint table"
ADDED = "[[11 21] [12 22]]"


def generic(body, argument="m"):
    return f"fn f<R, T>(x: [R] T) {{ var y: [R] T; {body}; return y }}\nprint f({argument}).vs"


MEANINGS = {
    "index_and_distance": (generic("[c in R] y = x[(c + (0, 1)) % shape(R)]", "image"), "[[101 100] [111 110]]"),
    "index_times_field": ("fn f<R>(x: [R] int) = sum[c in R](x * c)\nprint f(image)", "(242, 224)"),
    "constructed_dimension": (
        "record Taper { x: [X] f64, z: [Z] f64 }\nlet tens = 10 * ramp\nlet (p, q) = Taper(ramp, tens)" + ADD,
        ADDED,
    ),
    "constructed_storage": (
        "record W { w: sparse [X] f64 }\nramp[0] = 0\nlet made = W(ramp)\nprint sum(made.w / 2 * (1 / ramp))",
        "0.5",
    ),
    "field_named_as_a_param": ("record C { n: int, a: [0..n] f64 }\nprint C(5, 1).a", "[1 1]"),
    "smoother": (generic("[i in R] y = sum[j in R]((i + j) * x[j])"), "[200 500]"),
    "number_beside_an_array": ("record N { a: [X] f64, b: f64 }\nprint (ramp, 5) * N(ramp, 2)", "{a = [1 4], b = 10}"),
    "weights_of_two_ranks": (
        "record Two { vp: [X, Z] f64, vs: [X] f64 }\n" + generic("y = x; [R] y *= (table, 2)", "Two(1, ramp)"),
        "[2 4]",
    ),
    "weights_through_a_function": (
        "record Pad { a: [X] f64, b: [0..3] f64 }\nfn twice<T>(v: T) = 2 * v\nfn swap<T>(v: T) = (v.1, v.0)\n"
        "let (p, q) = (Pad(0, 0) + twice((ramp, 1)), m + swap((0, ramp)))\nprint p.b, q.vp",
        "[2 2 2] [2 4]",
    ),
    "literals_for_two_f32s": (
        "region A = [0..3]\nregion B = [0..3]\nvar a, c: [A] f32 = 1.7\nvar b: [B] f32 = 1.3\n"
        "for k in 0..9 { (a, b) *= (0.1, 0.7); c *= 0.1 }\nprint all(a == c)",
        "true",
    ),
    "numbers_for_two_lengths": ("var a: [0..3] f64 = 1\n(ramp, a) *= (2, 3)\nprint ramp, a", "[2 4] [3 3 3]"),
    "size_of_one_field": (generic("let all = size(R); [R] y = 10 * all + size(region_of(x))"), "[42 42]"),
    "mask_before_call": (generic("var g = x; [R where g > 0] y = negate(g)"), "[1 1]"),
    "mask_of_a_block": (generic("[R where y == 0] { y = x; y += 1 }"), "[101 201]"),
    "reduction_after_call": ("print sum(m) * negate(m)", "-303"),
    "reduction_after_later_item": ("print sum(m), negate(m)", "-303 1"),
    "reduction_in_a_branch": ("print (if n > 0 then sum(m) else 0) * negate(m)", "-303"),
    "formula_after_call": ("let (p, _) = (2 * m, m) * negate(m)\nprint p.vp", "[-2 -4]"),
    "scan_after_call": ("[1..2] depth = scan sum[X](ramp) * negate(ramp)\nprint depth[1]", "-3"),
    "call_is_made_once": ("[i in X] m = m + sum(i * negate(ramp) * m)\nprint ramp", "[-1 -2]"),
    "profiles": ("let (p, q) = (ramp, depth)" + ADD, ADDED),
    "scaled_profiles": ("let (p, q) = 1 * (ramp, depth)" + ADD, ADDED),
    "picked_profile": ("let p = ramp\nlet q = (ramp, depth).1" + ADD, ADDED),
    "targets_of_two_lengths": ("var a: [0..3] f64 = 1\n(ramp, a) += 2 * (ramp, a)\nprint ramp, a", "[3 6] [3 3 3]"),
    "returned_profiles": ("fn both() = -(ramp, depth)\nlet (p, q) = -both()" + ADD, ADDED),
    "results_of_two_lengths": (
        "fn ones(k: int) { var a: [0..int(sum(ramp)) + k] int = 1; return a }\nlet (p, q) = (ones(0), ones(1))\nprint p, q",
        "[1 1 1] [1 1 1 1]",
    ),
    "scatter": ("var hits: [0..2] int\n[X] hits[int(m) % 2] += 1\nprint hits", "[3 1]"),
    "single_update": ("var hits = [0, 0]\nhits[int(m[1]) % 2] += 1\nprint hits", "[2, 0]"),
    "time_step": ("var u: Model\n(u, m) += 2 * (m, 3 * m)\nprint u.vs, m.vp", "[200 400] [ 7 14]"),
    "tuple_of_elements": ("let (p, _) = (m[1], 2 * m[1])\nprint p.0, p.1", "2 200"),
    "reduced_tuple_of_records": ("let (p, _) = sum[i in X]((m, i * m))\nprint p.0, p.1", "3 300"),
    "window": ("fn onset(s: Model) = max_at(s.vp).index\nprint max[0..1 at onset(m)](m)", "{vp = 2, vs = 200}"),
    "part_of_a_generic_element": (
        "fn f<R>(x: [R] (f64, f64)) = sum(x.1)\nvar p: ([X] (f64, f64), [X] (f64, f64)) = ((1, 2), (3, 4))\nprint f(p)",
        "12",
    ),
    "number_among_the_fields": (
        "record S { a: [X] f64, shift: f64 }\nlet s = S(ramp, 5)\nprint sum(s), size(s), max_at(s).index",
        "8 3 2",
    ),
    "number_outside_a_mask": (
        "record Shifted { vp: [X] f64, vs: f64 }\n" + generic("y = x; [R where y < 2] y = 0", "Shifted(ramp, 7)"),
        "7",
    ),
    "sparse_parameter": ("fn f(w: sparse [X] f64) = sum(w * (1 / ramp))\nramp[0] = 0\nprint f(ramp)", "1"),
}
REFUSALS = {
    "part_of_a_result": ("print moments[X](m).0", "pick the field first"),
    "subscript_of_a_result": ("print m[0..2][0]", "pick the field first"),
    "weights_in_another_order": ("print sum(m * (vs = 0, vp = 1))", "`Model(vp, vs)` are needed"),
    "too_many_weights": ("print sum(div(image, (1, 2, 3)))", "`Image(vp, vs)` are needed"),
    "index_or_weights": ("print sum[c in [X, Z]](image * c)", "write the formula for each field"),
    "shape_or_fields": ("print shape(image) - (0, 1)", "write the formula for each field"),
    "generic_shape": (generic("let (rows, _) = shape(R); y = x * rows", "image"), "take apart the fields"),
    "rotation": ("fn turn(a, b: f64) = (b, -a)\nvar u = m\n(u, m) = turn(u, m)", "take apart the fields"),
    "one_sum_or_two": ("print sum((m, m * m))", "reduce each part by itself"),
    "one_named_sum_or_two": (generic("let both = (x, x * x); print sum(both)"), "reduce each part by itself"),
    "profiles_in_one_array": ("record Pair { a, b: f64 }\nlet (p, q) = Pair(ramp, depth)" + ADD, "give it subscripts"),
    "profile_without_a_name": ("var a: [0..n] f64\nlet (p, q) = (ramp, a)" + ADD, "give it subscripts"),
    "default_for_each_field": ("fn f(a: f64, b: f64 = negate(ramp)) = a + b\nprint f(m)", "give that argument"),
    "sparse_inout": ("fn f(inout w: sparse [X] f64) { w *= inf }\nf(ramp)", "exactly its type"),
}


def printed(tessel, text, *options):
    return " ".join(tessel("run", tessel.write(text), *options).stdout.split())


@pytest.mark.parametrize("case", MEANINGS)
def test_meaning(tessel, case):
    text, meant = MEANINGS[case]
    assert printed(tessel, HEAD + text, "--interpret") == meant


def test_meanings_when_compiled(tessel):
    """All in one program, each in braces with arrays of its own."""
    lines = [line for text, _ in MEANINGS.values() for line in ["if true {", *(HEAD + text).splitlines(), "}"]]
    at_top = dict.fromkeys(line for line in lines if line.startswith(("param", "region", "record")))
    program = "\n".join([*at_top, *(line for line in lines if line not in at_top)])
    assert printed(tessel, program, "-n", 2) == " ".join(meant for _, meant in MEANINGS.values())


@pytest.mark.parametrize("case", REFUSALS)
def test_refusal(tessel, case):
    text, cure = REFUSALS[case]
    assert cure in tessel("check", tessel.write(HEAD + text), status=1).stderr


SHIFTED = """import solvers
record Model { slowness: [0..3] f64, shift: f64 }
fn apply(m: Model) = Model(4 * m.slowness + m.shift, 5 * m.shift + sum(m.slowness))
fn misfit(m: Model, inout gradient: Model) -> f64 { gradient = m - (2, 5); return dot(gradient, gradient) / 2 }
let b = apply(Model(2, 5))
var m: Model
"""
SOLVERS = [f"{name}(apply, b, m)" for name in ("cg", "bicgstab", "gmres")]
SOLVERS += ["lsqr(apply, apply, b, m)", "lsmr(apply, apply, (13, 31), m)", "lbfgs(misfit, m, lower = (0, 1))"]


@pytest.mark.parametrize(("call", "how"), [*((call, "--interpret") for call in SOLVERS), (SOLVERS[2], "-n2")])
def test_a_record_with_a_number_is_a_solvers_vector(tessel, call, how):
    show = f'print {call}.converged, "{{m:.2f}}"'
    assert printed(tessel, SHIFTED + show, how) == "true {slowness = [2.00 2.00 2.00], shift = 5.00}"


def test_so_it_is_for_the_dot_product_test(tessel):
    assert printed(tessel, SHIFTED + "print dot_product_test(apply, apply, b, m) < 1e-12", "--interpret") == "true"


STACKED = """import solvers
region Picks = [0..3]
record Model { slowness: [0..4] f64, origins: [0..1] f64 }
fn times(m: Model) -> [Picks] f64 { var t: [Picks] f64; [p in Picks] t = m.slowness[p] + m.origins[0]; return t }
fn back(t: [Picks] f64) -> Model { var m = Model(0, sum(t)); [p in Picks] m.slowness[p] = t; return m }
var m: Model
var d: [Picks] f64 = 16
let outcome = lsqr(fn(x) = (times(x), 2 * x), fn(y) = back(y.0) + 2 * y.1, RIGHT_SIDE, m)
print "{m.slowness[0]:.2f} {m.origins[0]:.2f}"
"""


@pytest.mark.parametrize("right_side", ["(d, 0)", "(d, (0, 0))", "(16, 0)", "(16, 0 * m)"])
def test_a_number_fills_a_part_that_is_a_record(tessel, right_side):
    assert printed(tessel, STACKED.replace("RIGHT_SIDE", right_side), "--interpret") == "2.00 6.00"


def test_a_tuple_beside_fields_of_two_ranks_is_shared_out(tessel):
    text = "record Two { vp: [X, Z] f64, vs: [X] f64 }\nlet both = (0, m.vs) * Two(1, 2)\nprint both.vs"
    assert printed(tessel, HEAD + text, "--interpret") == "[200 400]"
