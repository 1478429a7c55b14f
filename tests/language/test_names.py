"""A name in a signature or a closure means what is declared nearest before it, whatever the top level has."""

import pytest

HEAD = """region Line = [0..2]
region C = [0..9]
record Model { vp, vs: [Line] f64 }
record Other { vp, vs: [C] f64 }
let m = Other(1000, 500)
let given = Model(4, 2)
let n = 100
var x: [C] f64
var y: [Line] f64 = 1
"""
CASES = {
    "default_of_a_record": ("fn f(m: Model, unit: f64 = max(m)) = unit\nprint f(given)", "4"),
    "default_that_is_a_record": ("fn f<R>(m: [R] f64, w: [R] f64 = m / 4) = sum(w)\nprint f(given)", "3"),
    "type_of_a_record": ("fn f(m: Model, w: [region_of(m.vp)] f64) = sum(w)\nprint f(given, 1)", "2"),
    "default_function": ("fn f(n: f64, g: fn = fn(v) = n * v) = g(3)\nprint f(2)", "6"),
    "default_that_calls_a_parameter": ("fn f(a: f64, g: fn = abs, b: f64 = g(a)) = b\nprint f(-2)", "2"),
    "later_parameter_in_a_tuple": ("fn f(v: ([0..n] f64, f64), n: int) = sum(v.0)\nprint f((1, 0), 3)", "3"),
    "region_of_a_formula": ("fn f<R = region_of(x), S>(b: [R] f64, x: [S] f64) = sum(b)\nprint f(1, 2 * y)", "2"),
    "region_of_a_default": ("fn f<R = [0..n]>(b: [R] f64, n: int = 3) = sum(b)\nprint f(1)", "3"),
    "region_of_a_generic": ("fn f<C, R = grow(C, 1)>(x: [C] f64, b: [R] f64) = sum(b)\nprint f(y, 1)", "4"),
    "dimension_of_a_parameter": (
        "region Z = [0..2]\ny[1] = 5\nfn f(p: [Z] f64, w: [Line, Z] f64 = 1 * p) = w[0, 1]\nprint f(y)",
        "5",
    ),
    "record_named_as_a_generic": ("record T { a: f64 }\nfn f<R, T>(v: [R] T) = sum(v)\nprint f((x, y))", "2"),
    "later_value": ("let f = fn(a: f64) = int(a * pi)\nlet pi = 7\nprint f(1)", "3"),
    "later_function": ("let f = fn(a: f64) = abs(a)\nlet abs = fn(a: f64) = 7\nprint f(-1)", "1"),
}


@pytest.mark.parametrize("case", CASES)
def test_meaning(tessel, case):
    text, meant = CASES[case]
    assert tessel("run", tessel.write(HEAD + text), "--interpret").stdout.strip() == meant


def test_a_name_that_is_not_yet_known_is_refused(tessel):
    text = "fn f<R = C, C>(b: [R] f64, x: [C] f64) = sum(b)\nprint f(1, 1)"
    assert "`C` is not yet known" in tessel("check", tessel.write(HEAD + text), status=1).stderr


def test_a_default_cannot_change_a_parameter_that_is_not_inout(tessel):
    text = "fn bump(inout a: [Line] f64) -> int { a += 1; return 1 }\nfn f(a: [Line] f64, k: int = bump(a)) = k\nprint f(y)"
    assert "would change `a`" in tessel("check", tessel.write(HEAD + text), status=1).stderr


def test_write_starts_a_statement_before_any_formula_and_can_still_be_a_name(tessel):
    text = """fn write(to: f64) { print to }
write -y to "a.npy"; read y from "a.npy"
write (y - 3) / 2 to "a.npy"; read y from "a.npy"
write(y[0]); let to = 1
"""
    assert tessel("run", tessel.write(HEAD + text), "--interpret").stdout == "-2\n"
