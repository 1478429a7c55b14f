"""What could be meant for one field of a record, or for all, is refused. tests/random/generic_programs.py draws many more."""

import pytest

HEAD = """region Line = [0..3]
region Picks = [0..3]
record Pair { a, b: [Line] f64 }
record Gather { z, n: [Picks, Line] f64 }
var model = Pair(a = 1, b = 2)
var weights = Pair(a = 1, b = 50)
var picks: ([Picks] f64, [Picks] f64) = (1, 50)
var gather = Gather(1, 10)
fn before<S>(values: [S] f64, k: int) = sum[j in S where j < k](values[j])
fn total<S>(values: [S] f64) = sum(values)
"""


def generic(body, shown="f(model).b"):
    return f"fn f<R>(x: [R] f64) {{ var y: [R] f64; {body}; return y }}\nprint {shown}"


def plane(body):
    return f"fn f<R, S>(x: [R, S] f64) {{ var y: [R, S] f64; {body}; return y }}\nprint f(gather).z[0, 0]"


MEANINGS = {
    "named_total": (generic("let all = sum(x); [i in R] y = i + all"), "[ 9 10 11]"),
    "named_total_in_a_closure": (generic("let all = total(x); fn plus(k: int) = k + all; [i in R] y = plus(i)"), "[ 9 10 11]"),
    "total_beside_a_named_record": ("let scaled = 9 * model / max(model) / total(model)\nprint scaled.a", "[0.5 0.5 0.5]"),
    "second_record": (generic("[i in R] y = sum[j in R where j < i](x[j] * weights[j])"), "[ 0 100 200]"),
    "within_a_named_record": ("[i in region_of(model)] model = sum[j in region_of(weights) where j < i](weights[j])\nprint model.b", "[ 0 50 100]"),
    "field_by_name": (generic("fn weight(k: int) = weights.b[k]; [i in R] y = weight(i) * x"), "[100 100 100]"),
    "elements_for_a_closure": (generic("let weigh = fn(v, w) = v * w; [i in R] y = weigh(x[i], weights[i])"), "[100 100 100]"),
    "read_in_place_of_a_call": ("print sum[i in region_of(model)]((model[i], 1)), sum[i in region_of(picks)](picks[i])", "(9, 6) 153"),
    "named_weights": (generic("y = x * (a = 2, b = 3)"), "[6 6 6]"),
    "along_the_index": ("var d: ([0..3] f64, [0..2] f64) = 1\n" + generic("[i in R] y = sum[i]((i + 1) * x)", "f(d).1"), "[3 3]"),
    "wider_number": ("record Shot { a: [Line] f32, at: f64 }\nfn last<R, T>(x: [R] T) = max(x)\nprint int(last(Shot(1, 1700000050)))", "1700000050"),
    "helper_of_a_named_record": ("let halved = fn(v) = v / max(v)\n" + generic("y = 2 * x", "halved(f(model)).a"), "[0.5 0.5 0.5]"),
    "gradient_with_borders": (
        "import solvers\nrecord Fields { a, b: [Line] f64 border clamp }\nvar x: Fields\n"
        "fn bowl(v: Fields, inout slope: Fields) -> f64 { slope = v - (1, 2); return sum(slope^2) / 2 }\n"
        "let least = lbfgs(bowl, x)\nprint \"{x.b[0]:.3f}\"", "2.000",
    ),
    "many_sides": (
        "import solvers\nvar x: Gather\nlet outcomes = lsmr_many(fn(v) = 2 * v, fn(v) = 2 * v, gather, x)\nprint \"{x.n[0, 0]:.3f}\"", "5.000",
    ),
    "leading_number": (
        "record Shifted { shift: f64, a: [Line] f64 }\nvar u, v: Shifted = 1\n(u, v) += 2 * (v, 2 * u)\n"
        "fn f<R>(x: [R] f64) { var y: [R] f64 border like(x) = x; return sum(y) }\nprint f(u), f(v)",
        "12 20",
    ),
    "rows": (plane("[i in R, j in S] y = sum[l in S](x[i, l])"), "3"),
    "rest_of_a_column": (plane("[(i, j) in [R, S]] y = sum[k in R where k >= i](x[k, j])"), "3"),
    "copied_column": (plane("var column: [R] f64; for j in S { [k in R] column = x[k, j]; let all = sum(column); [i in R] y[i, j] = all }"), "33"),
}


@pytest.mark.parametrize("case", MEANINGS)
def test_meaning(tessel, case):
    text, meant = MEANINGS[case]
    assert " ".join(tessel("run", tessel.write(HEAD + text), "--interpret").stdout.split()) == meant


def help_for(tessel, text):
    return tessel("check", tessel.write(HEAD + text), status=1).stderr.partition("= help: ")[2]


@pytest.mark.parametrize("body", [
    "y = x - mean(x)",
    "y = mean[R](x) - x",
    "y = x / total(x)",
    "var centre: [R] f64 = mean(x); y = x - centre",
    "let centred = fn(v) = v - mean(x); y = centred(x)",
    "[R] y = x / size(R)",
    "[R where x > mean(x)] y = 1",
    "[i in R] y = i + sum[j in R](x[j])",
    "[i in R] y = count(x < x[i])",
    "[i in R] y = sum(x[i] * abs(picks))",
    "[i in R] y = sum[j in region_of(picks)](x[i] * picks[j])",
    "[i in R] y = before(x, i)",
    "fn up_to(k: int) = sum[j in R where j <= k](x[j]); [i in R] y = up_to(i)",
    "fn share(k: int) = k / size(x); [i in R] y = share(i)",
    "fn below(v: f64) = count(x < v); y = below(x)",
    "fn at(k: int) = x[k]; fn outer(k: int) = at(0); [i in R] y = outer(i)",
    "fn call(g: fn) = g(); [i in R] y = call(fn() = sum[j in R where j <= i](x[j]))",
    "fn centred(v) = v - mean(v); y = centred(x)",
    "fn get() = x; fn centred(v) = v - mean(v); y = centred(get())",
    "fn centred(v) { fn get() = v; return get() - mean(get()) }; y = centred(x)",
    "fn centre(v) = mean(v); y = x - centre(x)",
    "fn length(v) = size(v); fn outer(v) = length(v); y = x / outer(x)",
    "fn shrink_to_one(inout v) { v /= max(v) }; y = x; shrink_to_one(y)",
    "fn filled<Q>(v: [Q] f64) -> [Q] f64 = mean(v); y = x - filled(x)",
    "[0..size(R) div 2] y = 1",
    "[i in 0..3 where i < size(R) div 2] y[i] = 1",
    "let up_to = fn(v, k) = sum[j in region_of(v) where j <= k](v[j]); [i in R] y = up_to(x, i)",
])
def test_generic_code_is_shown_a_call_for_each_field(tessel, body):
    assert help_for(tessel, generic(body)).startswith("for each field, write `f(model.a)` and `f(model.b)`; for all, ")


@pytest.mark.parametrize("body", [
    "[i in R, j in S] y = x - mean[k in R](x[k, j])",
    "[p in region_of(x)] y = sum[k in R](x[k, p.1])",
    "[i in R, j in 0..size(x, 1)] y = sum[k in R](x[k, j])",
    "[i in R, j in S] y = sum[k in R, l in S where l == j](x[k, l])",
    "var means: [S] f64; [j in S] means = mean[k in R](x[k, j]); [R, j in S] y = x - means[j]",
    "for j in S { let centre = mean[k in R](x[k, j]); [i in R] y[i, j] = centre }",
    "for j in S { let centre = mean[R, j](x); [i in R] y[i, j] = centre }",
    "let before_the_onset = mean[R, 0..2](x); y = x - before_the_onset",
])
def test_a_column_is_not_reduced_over_all_the_fields(tessel, body):
    assert help_for(tessel, plane(body)).startswith("for each field, write `f(gather.z)` and `f(gather.n)`; for all, ")


@pytest.mark.parametrize(("text", "cure"), [
    ("[i in region_of(model)] model = model / size(model)", "`size(model.a)` and `size(model.b)`; for all, name it first"),
    (generic("[i in R] y = before(weights, i)"), "`before(weights.a, i)` and `before(weights.b, i)`"),
    ("fn cell(k: int) = model[k]\nprint sum[i in region_of(model)]((cell(i), 1))", "`model.a` and `model.b`"),
    ("fn cell(k: int) = weights[k]\n" + generic("fn e(k: int) = x[k]; print sum[i in R]((cell(i), e(i)))"), "`weights.a` and `weights.b`"),
    ("fn f<R, S>(x: [R] f64, w: [S] f64) { var y = x; [i in R] y = sum[j in S](i * w[j]); return y }\nprint f(model, picks)",
     "`f(model.a, picks.0)` and `f(model.b, picks.1)`"),
    ("import solvers\n" + generic("let outcome = cg(fn(v) = 3 * v + mean(v), x, y)"), "`f(model.a)` and `f(model.b)`"),
    (generic("print sum(x * (1, 2))"), "give its parts the names of the fields"),
    ("record Shifted { a: [Line] f64, b: f64 }\nfn f<R>(x: [R] f64 border 0) = sum[grow(R, 2)](x)\nprint f(Shifted(1, 2))", "over `[0..1]`")])
def test_refusal(tessel, text, cure):
    assert cure in help_for(tessel, text)
