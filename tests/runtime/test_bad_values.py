"""`--trap-nan`, and `print` for each element."""

import pytest

WAYS = [["--interpret"], ["-n", 3, "--tiles", 5]]


@pytest.mark.parametrize("way", WAYS, ids=["interpreted", "compiled"])
def test_lines_come_in_index_order_up_to_a_limit(tessel, way):
    program = tessel.write("""param label = "at"
        region Line = [0..5000]; region Few = [0..3]
        var x, y: [Line] int
        [i in Line] x = i
        fn loud(k: int) -> int { for n in 0..2 { if k % 2000 == 1 { print label, k, n } }; return k }
        fn outer(k: int) -> int { let v = if k < 4000 then loud(x[k]) else 0; if k == 1 { print "after" }; return v }
        fn echo(v: int) -> int { print "{v:3}"; return v }
        [i in Line] y = outer(i)
        print sum(y)
        [i in Line where x > 4997] print i, x / 2.0
        [Line where x > 10] print "once"
        [i in Line] if i % 2500 == 7 { print "here" }
        [i in Few] for k in 0..i { print i, k }
        [i in 0..2] y[i] = sum[j in Few](echo(10 * i + j))
        print sum(echo(x))
        print echo(7)""")
    assert tessel("run", program, *way).stdout.splitlines() == [
        "at 1 0", "at 1 1", "after", "at 2001 0", "at 2001 1", str(sum(range(4000))), "4998 2499", "4999 2499.5", "once", "here", "here",
        "1 0", "2 0", "2 1", *(f"{v:3}" for v in [0, 1, 2, 10, 11, 12, *range(20)]), "... and 4980 more", str(sum(range(5000))), "  7", "7"]


@pytest.mark.parametrize("statement", [
    "[Line where loud(x) > 1] { y = 1; z = 2 }",
    "fn twice(k: int) = x[k] + k; [Line] y = twice(loud(x))",
    "fn square(k: int) -> int { let v = loud(k); return v * v }; [Line] y = square(x)",
    "fn scaled(k: int) = k * k div max(x); [Line] y = scaled(scaled(loud(x))); assert sum(y) == 5",
    "fn below(k: int) -> int { let v = loud(k); return v + sum[j in Line where j < v](x[j]) }; [Line] y = below(x); assert y[3] == 6",
    "fn relay(k: int, n: int) -> int { if n < 0 { return 0 }; return loud(x[k]) }\n"
    "fn below(k: int) = k + sum[j in Line where j < k](x[j]); [Line] y = below(relay(x, 2)); assert y[3] == 6",
])
def test_a_value_that_is_used_twice_prints_once(tessel, statement):
    program = tessel.write(f"""region Line = [0..5]
        var x, y, z: [Line] int
        [i in Line] x = i
        fn loud(k: int) -> int {{ if k == 3 {{ print k }}; return k }}
        {statement}""")
    assert tessel("run", program, "--interpret").stdout == tessel("run", program, "-n", 2).stdout == "3\n"


def test_the_lines_before_a_failed_assertion_are_shown(tessel):
    program = tessel.write("fn f(k: int) -> int { print k; assert k < 2; print -k; return k }\nprint sum[i in 1..3](f(i))")
    assert tessel("run", program, "-n", 2, status=1).stdout == "1\n-1\n2\n"


START = """region Grid = [0..40, 0..50]; region Rows = [0..40]
var a, b: [Grid] f64; var r: [Rows] f64; var pairs: [Rows] (int, f64[2])
[(i, j) in Grid] a = 70.5 - i - j
[Grid] b = if a > 60 then nan else a
"""


@pytest.mark.parametrize("way", WAYS, ids=["interpreted", "compiled"])
@pytest.mark.parametrize("statement, where", [
    ("b = sqrt(a)", " at index (22, 49)"),
    ("[i in Rows] r = sum[j in 0..50](log(a[i, j]))", " at index 22"),
    ("[i in Rows] pairs = (i, [1.0, sqrt(30.0 - i)])", " at index 31"),
    ("r[5] = sqrt(a[39, 49])", " at index 5"),
    ("let s = sqrt(min(a))", ""),
    ("fn f(inout v: [Grid] f64) { v = log(v) }; iterate k in 0..3 { f(a) }", " at index (22, 49)"),
    ("each m in 0..4 { [i in Rows] r += sqrt(40.0 - i - m) }", " at index 39"),
])
def test_the_first_nan_is_trapped(tessel, way, statement, where):
    result = tessel("run", tessel.write(f"{START}print 1\n{statement}\nprint 2"), "--trap-nan", *way, status=1)
    assert result.stdout == "1\n" and f"this computes a NaN{where}\n" in result.stderr and ".tsl:6:" in result.stderr


def test_a_program_without_one_keeps_its_results_and_its_sparse_products(tessel):
    program = tessel.write("""import solvers
        region Line = [0..300000]
        var A: sparse [Line, Line] f64
        var b, x: [Line] f64; var bins: [0..3] f64
        [i in Line] { A[i, i] = 2 + sin(f64(i)); b = 1 }
        A = 2 * A
        let outcome = cg(fn(v: [Line] f64) -> [Line] f64 { var y: [Line] f64; [i in Line] y = sum[j in Line](A[i, j] * v[j]); return y }, b, x)
        [i in Line] bins[i % 3] += x[i] / 7
        print outcome, "{sum(x):.17g} {bins[1]:.17g}\"""")
    assert tessel("run", program, "-n", 2, "--trap-nan").stdout == tessel("run", program, "-n", 2).stdout
