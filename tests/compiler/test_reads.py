"""Every read is checked, by the runtime or by the kernel, and no subscript or range wraps."""

import pytest

START = "param m = 8\nregion R = [0..8]\nregion Part = [0..m]\nvar u, y: [R] f64\nvar p: [R] int\n[i in R] { u = i * i; p = i }\n"
OUTSIDE = {
    "constant condition": "let order = 2\n[Part] y = if order == 2 then u@1 - u else 0",
    "constant operand": "let checks = true\n[Part] y = f64(checks and u@1 > 0)",
    "later subscript of a gather": "var a: [0..400, 0..400] f64 border 0 = 1\n[i in Part] y = a[p[i], p[i + 1] % 8]",
    "unknown border": "fn f(x: [R] f64, d: int) {\n if d == 0 { return }\n [i in Part] y = x[p[i + 1] % 8]\n f(x, d - 1)\n}\nf(u, 1)",
    "empty array with a border": "var c: [0..m - 8] f64 border wrap\n[i in R] y = if i > 2 then c[i] else 1",
    "masked store at a stride": "[i in Part where i < 2] y[1000 * i] = 1",
}


@pytest.mark.parametrize("name", OUTSIDE)
def test_a_read_outside_is_an_error(means_the_same, name):
    means_the_same(f"{START}{OUTSIDE[name]}\nprint sum(y)", "outside")


@pytest.mark.parametrize("formula", ["w[i]", "2 * a"])
def test_an_array_that_is_never_stored_is_checked_first(means_the_same, formula):
    program = f"""param n = 3000000
var w: f64[4] = [1.0, 2, 3, 4]
var a, t: [0..4] f64
var b, c: [0..n] f64
[i in 0..4] t = {formula}
[i in 0..n] c = i
[i in 0..n] b = t[i] + c
print b[7], c[5]"""
    means_the_same(program, "outside `t`")


@pytest.mark.parametrize("border", ["clamp", "wrap", "reflect"])
def test_an_empty_array_may_be_named_where_it_is_not_read(means_the_same, border):
    means_the_same(f"""param n = 0
var c: [0..n] f64 border {border}
var d: [0..n, 0..3] f64 border {border}
var y: [0..5] f64
print sum[i in 0..5 where i > 7](d[i, 0])
[i in 0..5] y = if i < n then c[i + 1] else 1
[i in 0..5 where i < n] y = c@1
print y""")


@pytest.mark.parametrize("first", [1, -2, 5 * 10**18, -5 * 10**18])
@pytest.mark.parametrize("size", [5, 40001])  # A table, and a gather.
@pytest.mark.parametrize("border", ["clamp", "wrap", "reflect"])
def test_a_border_serves_the_furthest_subscripts(tessel, border, size, first):
    program = tessel.write(f"""param first: int, size: int
region Bins = [first..first + size]
var gain: [Bins] int border {border}
[k in Bins] gain = k - first
var x: [0..1] f64
var low, high: [0..1] int
[0..1] {{ low = gain[int(log(x))]; high = gain[int(1 / x)] }}
print low[0], high[0], gain[int(log(x[0]))], gain[int(1 / x[0])]""")

    def position(index):
        turn = (index - first) % (2 * size)
        return {"clamp": 0 if index < 0 else size - 1, "wrap": turn % size, "reflect": min(turn, 2 * size - 1 - turn)}[border]

    for how in "-n2", "--interpret":
        printed = tessel("run", program, how, "--set", f"first={first}", "--set", f"size={size}").stdout
        assert list(map(int, printed.split())) == [position(-(2**63)), position(2**63 - 1)] * 2, how


@pytest.mark.parametrize("first", [5 * 10**18, -5 * 10**18, 2**63 - 20, -(2**63) + 2])
def test_indices_may_be_any_ints(means_the_same, first):
    means_the_same(f"""param first = {first}
region R = [first..first + 8]
var a, b: [R] f64 border 0
var c: [first..first + 8 by 2] f64 border clamp
a[first + 1] = 28
[i in first + 1..first + 7] b = a@1 + a@-1
[i in first..first + 8 by 2] c = a[i + 1]
[i in R] a += c[i] + b[first + (i - first) * 3 % 8]
[i in R where (i - first) % 2 == 0] c[i] = a
print a, b, c, a[first + 1], sum[i in R, j in R](a[i] * b[j])""")


@pytest.mark.parametrize("use", [
    "print count[intersect(0..10, int(low)..int(high))](true)",
    "print count[intersect(0..10, grow(4..5, int(high)))](true)",
    "for k in -1..int(high) { if k > 3 { break } }",
    "fn f(k: int) -> int = size(k..int(high))\nprint sum[i in -2..2](f(i))",
])
def test_a_range_that_cannot_be_counted_is_an_error(means_the_same, use):
    means_the_same(f"param low = -inf, high = inf\n{use}", "2^63 indices or more")


@pytest.mark.parametrize("region", [
    "(0..10) at int(high)", "int(high) of (0..10)", "(-5..10) at int(-high)", "int(-high) of (0..10)",
    "(0..int(high)) at 5", "1 of (0..int(high))", "[0..3, 0..10] at (1, 9223372036854775800)",
    "grow(5..int(high), 1)", "grow(int(-high)..-5, 1)", "grow(0..10 by 2^40, 2^30)",
    "[int(high), 0..3]", "[min[i in 0..5 where i > high](i), 0..3]",
])
def test_a_region_beyond_the_greatest_int_is_an_error(means_the_same, region):
    means_the_same(f"param high = inf\nprint {region}", "the greatest `int`")


@pytest.mark.parametrize("region, usual, vast", [
    ("(0..10) at d", 5, 2**63 - 1), ("grow(0..10 by 2^40, d)", -1, 2**30), ("[d, 0..3]", 1, 2**63 - 1)])
def test_a_build_for_usual_settings_does_not_spare_a_region_its_check(tessel, region, usual, vast):
    program = tessel.write(f"param d = 0\nprint {region}")
    tessel("run", program, "--set", f"d={usual}")
    assert "the greatest `int`" in tessel("run", program, "--set", f"d={vast}", status=1).stderr


def test_a_region_may_reach_the_greatest_int(tessel):
    program = tessel.write("""param most = 9223372036854775807
print most - high((0..10) at most - 10), size((most - 10) of (0..10)) - most, size((5..most) at -5) - most
print size(grow(5..most - 1, 1)) - most, stride((0..10 by 4) by 2^62 + 1) == most""")
    for options in (["--interpret"], []):
        assert tessel("run", program, *options).stdout == "0 -10 -5\n-4 true\n"


def test_shrinking_without_limit_leaves_nothing(tessel):
    program = tessel.write("param high = inf\nprint size(shrink(4..5, int(high))), size(shrink(-10..-4, int(high)))")
    assert tessel("run", program).stdout == "0 0\n"


def test_shrinking_a_range_that_ends_at_the_least_int_leaves_nothing(tessel):
    program = tessel.write("let last = max[i in 0..5 where i > 9](i)\nprint size(shrink(0..last + 1, 2))")
    assert tessel("run", program, "--interpret").stdout == "0\n"


def test_no_shrunk_range_wraps_at_either_end_of_int(tessel):
    program = tessel.write("""let last = max[i in 0..5 where i > 9](i)
let first = min[i in 0..5 where i > 9](i)
let two = count[i in 0..5](i < 2)
var x: [0..9] int
[i in 0..9] x = i
print size(shrink(first..5, 2)), size(shrink(first..last, 1)), size(shrink(last..last + 1, 2)), size(shrink(first - 1..first, 2))
print size(shrink(0..last, two)), size(grow(first..5, -two)), size(shrink(last..last + 7, 2)), size(shrink(first - 7..first, two))
print size(shrink(two..3 * two, 1)), size(grow(two..3 * two, two)), x[shrink(two - 2..two + 3, 1)]
print size(shrink(first..first + 5, 2)), size(shrink(last - 5..last, 2))
let m = 5 * two
param w = 2
print size(grow(shrink(grow([0..m, 0..m, 0..m], two), two), two)), size(shrink(grow(shrink(grow(0..m, w), w), w), w))""")
    for options in (["--interpret"], []):
        assert tessel("run", program, *options).stdout == "0 0 0 0\n0 0 3 3\n2 8 [1, 2, 3]\n0 0\n2744 10\n"


def test_shrinking_a_strided_range_does_not_wrap(tessel):
    program = tessel.write("""var (most, none) = (int(inf) - 1, 0)
print size(shrink(0..10 by 4, most)), size(shrink(0..10 by 2^62, 2)), size(shrink(5..10 by most, 1))
print size(grow(5..10 by most, none)), size(shrink(0..10 by 4, none + 1)), size(shrink(0..13 by 4, 2)), size(grow(0..0 by 4, none + 1))""")
    for options in (["--interpret"], []):
        assert tessel("run", program, *options).stdout == "0 0 0\n1 1 0 2\n"


@pytest.mark.parametrize("rows", ["0..n + 1 by 2", "5..5 + n"])
def test_equal_regions_may_be_written_differently(means_the_same, rows):
    means_the_same(f"""param n = 0
var x: [0..n + {int("by" in rows)}, 0..50] f64 = 1
var y: [{rows}, 0..50] f64 = 2
fn mix<R>(inout u: [R] f64, inout v: [R] f64, depth: int) {{
  if depth == 0 {{ return }}
  u += v
  v += u
  mix(u, v, depth - 1)
}}
mix(x, y, 3)
print sum(x), sum(y)""")
