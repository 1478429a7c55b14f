"""A call means the same whether it is made once, made for each element, or written out in place."""

import pytest

START = """region R = [0..2]
var x: [R] f64 = inf
var y: [R] f64
var S: sparse [R] f64
var zeros: [R] int
"""
# What the function gives, its `let`s, a call of it, and the value of that.
SPARSE_ZEROS = [
    ("a * x[i]", "", "f(S[i], i)", "nan"),
    ("x[i] * sin(a)", "", "f(2 * S[i], i)", "nan"),
    ("s * x[i]", "let s = S[i];", "f(1, i)", "nan"),
    ("s * x[i]", "let (s, t) = (S[i], 1);", "f(1, i)", "nan"),
    ("k * x[i]", "let k = int(a);", "f(S[i], i)", "nan"),
    ("S[i]", "", "f(1, i) * x[i]", "nan"),
    ("S[i] * x[i]", "", "f(1, i)", "0"),
    ("a * x[i]", "", "f(S[i] * x[i] + 1, i)", "inf"),
    ("a * zeros[i]", "", "f(S[i], i) * x[i]", "0"),
    ("f64(zeros[i])", "", "x[i] * f(S[i], i)", "0"),
]


def in_all_ways(lets, result):
    """A `var` keeps the second from being written out in place."""
    return [f"fn f(a: f64, i: int) -> f64 {{ {more} {lets} return {result} }}\n" for more in ("", "var unused = 0;")]


@pytest.mark.parametrize("result, lets, call, value", SPARSE_ZEROS)
def test_a_factor_names_a_sparse_array_only_as_it_is_written(tessel, result, lets, call, value):
    for function in in_all_ways(lets, result):
        program = tessel.write(f"{START}{function}[i in R] y = {call}\nlet i = 0\nprint y[0], {call}")
        for options in (["--interpret"], ["-n", 2]):
            assert tessel("run", program, *options).stdout == f"{value} {value}\n"


@pytest.mark.parametrize("result, lets, argument, error", [
    ("x[i]", "", "x[i + 9]", "outside"),
    ("x[i]", "", "x[zeros[i] - 1]", "outside"),
    ("x[i]", "", "sum[j in R](x[i + j])", "outside"),
    ("if x[i] < 0 then a else 0", "", "1 div zeros[i]", "division by zero"),
    ("f64(x[i] < 0 and a > 0)", "", "x[i - 2]", "outside"),
    ("x[i]", "let b = x[i + 9];", "1", "outside"),
    ("b", "let (b, c) = (x[i], 1 div zeros[i]);", "1", "division by zero"),
    ("S[i] * 2", "", "x[i + 9]", "outside"),
    ("S[i] * 2", "", "1 div zeros[i]", "division by zero"),
])
def test_every_argument_and_let_is_evaluated(tessel, result, lets, argument, error):
    function = in_all_ways(lets, result)[0]
    for use in ("[i in R] y = {}\nprint y", "print sum[i in R]({})", "let i = 1\nprint {}"):
        program = tessel.write(START + function + use.format(f"f({argument}, i)"))
        for options in (["--interpret"], ["-n", 2]):
            assert error in tessel("run", program, *options, status=1).stderr


def test_an_argument_is_evaluated_only_where_its_call_is(tessel):
    program = tessel.write(START + """fn f(a: f64, i: int) = zeros[i] + 1
[i in R] y = if i == 0 then f(x[i + 1], i) else 0
[i in R where i == 1] y = f(x[i - 1], i)
print y""")
    for options in (["--interpret"], ["-n", 2]):
        assert tessel("run", program, *options).stdout == "[1 1]\n"


def test_a_vast_array_is_still_passed_only_at_its_nonzeros(tessel):
    program = tessel.write("""region R = [0..3000000]
var A: sparse [R, R] f64
var x, y: [R] f64 = 2
[i in R] A[i, 7 * i % size(R)] = 1
fn times(a: f64, j: int) = a * x[j]
fn entry(i: int, j: int) = A[i, j]
fn first(i: int, j: int, unused: f64) = A[i, j]
[i in R] y = sum[j in R](times(A[i, j], j))
[i in R] y += sum[j in R](entry(i, j) * x[j])
[i in R] y += sum[j in R](first(i, j, 1 div int(x[j])))
print min(y), max(y)""")
    assert tessel("run", program, "-n", 2).stdout == "5 5\n"


@pytest.mark.parametrize("use, printed", [
    ("y = unchanged(z) + bump()", "[1 1]"),
    ("y = unchanged(z + 1) + bump()", "[2 2]"),
    ("y = through(unchanged, z)", "[1 1]"),
    ("y = unchanged(S) * x", "[nan nan]"),
    ("[R] y = unchanged(z)@1", None),
])
def test_unchanged_gives_a_copy_within_an_expression(tessel, use, printed):
    program = tessel.write(START + f"""var z: [R] f64 border 0 = 1
fn bump() -> f64 {{ z += 10; return 0 }}
fn through(f: fn, inout v: [R] f64) -> [R] f64 = f(v) + add_ten(v)
fn add_ten(inout v: [R] f64) -> f64 {{ v += 10; return 0 }}
{use}
print y""")
    run = tessel("run", program, status=0 if printed else 1)
    assert run.stdout == f"{printed}\n" if printed else "outside" in run.stderr


def test_a_function_that_is_too_long_to_write_out_is_called(tessel):
    lets = "".join(f"let a{k + 1} = a{k} * a{k} / (2 * a{k}); " for k in range(12))
    program = tessel.write(START + f"fn f(a0: f64) {{ {lets} return a12 + zeros[0] }}\n[i in R] y = f(4096 * (i + 1))\nprint y")
    assert tessel("run", program, "-n", 2).stdout == "[1 2]\n"
