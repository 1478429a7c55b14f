"""An index of one field beside a record other than its own. tests/random/field_programs.py draws many more."""

import pytest

HEAD = """region Line = [0..3]
region Picks = [0..3]
record Pair { a, b: [Line] f64 }
var model = Pair(a = 1, b = 2)
var weights = Pair(a = 1, b = 50)
var picks: ([Picks] f64, [Picks] f64) = (1, 50)
fn before<S>(values: [S] f64, k: int) = sum[j in S where j < k](values[j])
"""


def generic(body, shown="f(model).b"):
    return f"fn f<R>(x: [R] f64) {{ var y: [R] f64; {body}; return y }}\nprint {shown}"


MEANINGS = {
    "top_level": (generic("[i in R] y = before(weights, i)"), "[ 0 50 100]"),
    "other_regions_first": (generic("[i in R] y = before(weights, i)", "f((picks.0, picks.1) * picks).1, f(model).b"), "[ 0 51 102] [ 0 50 100]"),
    "one_shape_over_two_regions": (
        "var own: ([Line] f64, [Line] f64)\n" + generic("[i in R] y = before(picks, i)", "0")
        + "\nfn outer<Q>(z: [Q] f64) = f(z)\nprint outer(own).1, outer(picks).1, outer(own).1",
        "0 [ 0 51 102] [ 0 50 100] [ 0 51 102]",
    ),
    "one_helper_for_two_regions": (
        "var own: ([Line] f64, [Line] f64)\nfn so_far(k: int) = before(picks, k)\n" + generic("[i in R] y = so_far(i)", "f(own).1, f(picks).1"),
        "[ 0 51 102] [ 0 50 100]",
    ),
    "stacked_data": ("var d: ([Picks] f64, [Line] f64) = (1, 50)\n" + generic("[i in R] y = before(d, i)"), "[ 0 51 102]"),
    "index_of_the_weights": (generic("[i in region_of(weights)] y = before(x, i)"), "[0 2 4]"),
    "recursion": (
        "fn f<R>(x: [R] f64, n: int) -> [R] f64 { if n == 0 { return x }; var y = f(x, n - 1); [i in R] y += before(weights, i); return y }\n"
        "print f(model, 2).b",
        "[ 2 102 202]",
    ),
    "element_of_each": (generic("fn weigh(k: int) = weights[k] * x[k]; [i in R] y = weigh(i)"), "[100 100 100]"),
    "named_element_of_a_tuple": (generic("fn weigh(k: int) { let w = picks[k]; return w * x[k] }; y = sum[i in R](weigh(i))"), "[303 303 303]"),
    "weights_beside_a_total": (generic("fn weigh(k: int) = k * sum(x) * (1, 2); [i in R] y = weigh(i)"), "[ 0 18 36]"),
    "fields_by_name": (generic("fn weigh(k: int) { let (v, w) = (x[k], weights[k]); return v * (w.a + w.b) }; [i in R] y = weigh(i)"), "[102 102 102]"),
    "pair_for_one_element": (generic("fn both(k: int) = (x[k], 5 * x[k]); [i in R] y = both(i).0"), "[2 2 2]"),
    "pair_of_two_records": (generic("fn both(k: int) = (x[k] * weights[k], x[k]); [i in R] y = both(i).0"), "[100 100 100]"),
    "bounds_from_a_total": (generic("fn span(k: int) { let (lo, hi) = sum(x) * (1, 2); return x[k] + hi - lo }; [i in R] y = span(i)"), "[11 11 11]"),
    "formula_as_an_argument": (
        "fn first<R>(x: [R] f64, k: int) = x[0]\n[i in region_of(model)] weights = first(2 * model, i)\nprint weights.b",
        "[4 4 4]",
    ),
    "unused_index": (generic("fn term(i, j: int) = x[j]; [i in R] y = sum[j in R](term(i, j))"), "[6 6 6]"),
    "indices_of_two_records": (
        "fn f<R, D>(inout y: [R] f64, d: [D] f64) { fn term(i, j: int) = i * d[j]; [i in R] y = sum[j in D](term(i, j)) / size(D) }\n"
        "f(model, picks)\nprint model.a[2]",
        "51",
    ),
    "along_the_index": ("var d: ([0..3] f64, [0..2] f64) = 1\n" + generic("[i in R] y = sum[i]((i + 1) * max(x))", "f(d).1"), "[3 3]"),
    "named_record": (
        "record Uneven { a: [0..3] f64, b: [0..2] f64 }\nfn square(x: Uneven, k: int) = x[k]^2\nlet u = Uneven(1, 2)\n"
        "print sum[i in region_of(u)](square(u, i))",
        "11",
    ),
    "named_record_taken_apart": (
        "fn row(k: int) = weights[k]\nfn ratio(p: (f64, f64)) = p.1 / p.0\n" + generic("[i in R] y = row(i).a + ratio(row(i))"),
        "[51 51 51]",
    ),
    "wider_number": ("record Shot { a: [Line] f32, at: f64 }\nfn last<R, T>(x: [R] T) = max(x)\nprint int(last(Shot(1, 1700000050)))", "1700000050"),
    "leading_number": (
        "record Shifted { shift: f64, a: [Line] f64 }\nvar u, v: Shifted = 1\n(u, v) += 2 * (v, 2 * u)\n"
        "fn f<R>(x: [R] f64) { var y: [R] f64 border like(x) = x; return sum(y) }\nprint f(u), f(v)",
        "12 20",
    ),
    "whole_cells": (
        "fn cell(k: int) = weights[k]\nweights.a[1] = 3\n"
        "[i in region_of(model) where cell(i) != cell(0)] model = (cell(i) - cell(0)).a + 5\nprint model.b",
        "[2 7 2]",
    ),
    "cells_in_a_sum": (
        "fn relative(x: Pair, k: int) { let p = x[k]; return p / p.a }\nprint sum[i in region_of(weights)](relative(weights, i))",
        "153",
    ),
    "pair_of_sums": (
        "fn weight(k: int) { let (p, q) = picks[k]; return q / p }\nprint sum[i in region_of(picks)]((weight(i) * picks[i], weight(i)))",
        "(7650, 300)",
    ),
    "weights_by_a_call": ("fn weight(k: int) = picks[k]\nfn f<R>(x: [R] f64) = sum[i in R](weight(i) * x[i])\nprint f(picks)", "7503"),
    "read_in_place_of_a_call": ("print sum[i in region_of(model)]((model[i], 1)), sum[i in region_of(picks)](picks[i])", "(9, 6) 153"),
    "element_outside_a_total": (generic("[i in R] y = x[i] * sum(picks)"), "[306 306 306]"),
    "formula_in_place_of_a_name": (generic("fn spread(k: int) = k + sum(x - max[Line](x)); [i in R] y = spread(i)"), "[0 1 2]"),
    "local_pairs": (
        generic("fn both(k: int) -> (f64, f64) = x[k] * (3, 4); "
                "fn all(k: int) { var s = (0.0, 0.0); s += x[k] * (3, 4); let (_, b) = x[k] * (3, 4); let t = x[k] * (3, 4, 5); return s.0 + b + t.2 }; "
                "[i in R] y = all(i) + both(i).0"),
        "[30 30 30]",
    ),
    "weights_beside_a_taper": (
        "fn taper<R>(x: [R] f64, k: int) = k * size(region_of(x))\n"
        + generic("y = sum[i in R](taper(x, i) * (1, 2) * x[i])", "f(model).b[0], sum[i in region_of(model)]((1, 2) * i * model[i])"),
        "45 15",
    ),
    "moment": (
        "var image: ([Line, Picks] f64, [Line, Picks] f64) = 1\n"
        "fn f<R>(x: [R] f64) { fn moment(c) = x[c] * c; return sum[c in R](moment(c)) }\nprint f(image)",
        "(18, 18)",
    ),
    "step_from_an_element": (
        "var image: ([Line, Picks] f64, [Line, Picks] f64) = (1, 2)\n"
        + generic("fn ahead(c) = (c + (int(x[c]), 0) + (0, 1)).1; [c in R] y = ahead(c)", "f(image).1[0, 1]"),
        "2",
    ),
}


@pytest.mark.parametrize("case", MEANINGS)
def test_meaning(tessel, case):
    text, meant = MEANINGS[case]
    assert " ".join(tessel("run", tessel.write(HEAD + text), "--interpret").stdout.split()) == meant


@pytest.mark.parametrize(("text", "cure"), [
    (generic("[i in R] y = sum[j in region_of(picks)](x[i] * picks[j])"), "outside the reduction"),
    ("fn f<R, D>(x: [R] f64, d: [D] f64) { fn term(i, j: int) = x[i] * d[j]; return sum[i in R](sum[j in D](term(i, j))) }\nprint f(model, picks)",
     "outside the reduction"),
    ("record Shifted { a: [Line] f64, b: f64 }\nfn f<R>(x: [R] f64 border 0) = sum[grow(R, 2)](x)\nprint f(Shifted(1, 2))", "over `[0..1]`")])
def test_refusal(tessel, text, cure):
    assert cure in tessel("check", tessel.write(HEAD + text), status=1).stderr


def test_two_generic_regions_that_are_given_the_same_one_are_refused(tessel):
    text = "fn f<R, S>(x: [R] f64, w: [S] f64) { var y = x; [i in R] y = before(w, i); return y }\nprint f(model, weights)"
    assert "over one generic region" in tessel("check", tessel.write(HEAD + text), status=1).stderr


@pytest.mark.parametrize(("text", "cure"), [
    (generic("fn spread(k: int) { let top = max[Line](x); return k + sum(x - top) }; [i in R] y = spread(i)"), "formula in its place"),
    ("fn cell(k: int) = model[k]\nprint sum[i in region_of(model)]((cell(i), 1))", "in place of the call"),
    ("fn cell(k: int) = picks[k]\nprint sum[i in region_of(picks)](cell(i))", "in place of the call"),
    (generic("[i in R] y = sum(x[i] * picks)"), "outside the reduction"),
    (generic("[i in R] y = sum(x[i] * abs(picks))"), "outside the reduction"),
    (generic("fn term(k: int) = sum(x[k] * picks); [i in R] y = term(i)"), "outside the reduction")])
def test_one_field_or_all_is_not_guessed(tessel, text, cure):
    assert cure in tessel("check", tessel.write(HEAD + text), status=1).stderr
