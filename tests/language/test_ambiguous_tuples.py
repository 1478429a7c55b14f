"""`(a, b)` over regions that turn out equal could be two arrays or one array of pairs. No answer may depend on which."""

import pytest

HEAD = """import solvers
param n = 3, m = 3
region R = [0..n]
region S = [0..m]
var a: [R] f64 = 1
var b: [S] f64 = 2
let p = (a, b)
fn both() = (a, b)
"""


@pytest.mark.parametrize(
    ("use", "if_unequal"),
    [
        ("print sum(p)", "7"),
        ("print sum(2 * both())", "14"),
        ("print p[0..2]", "([1, 1], [2, 2])"),
        ("fn zero<Q, T>(x: [Q] T) { var t: T; print t }; zero(p)", "0"),
        ("fn cells<Q, T>(x: [Q] T) { var z: [Q] bool = true; return count(z) }; print cells((a, b))", "5"),
        ("print size(p)", "5"),
        ("print p", "([1 1 1], [2 2])"),
        ("print count(p == p)", "5"),
        ("let nested = (p, a); print sum(nested)", "10"),
        ("let q = (a, b, 4); print q.2", "4"),
        ("fn total<Q, T>(x: [Q] T) { var y: [Q] T = x; return sum(y) }; print total((a, b))", "7"),
    ],
)
def test_a_use_with_two_meanings_is_refused(tessel, use, if_unequal):
    program = tessel.write(HEAD + use)
    assert tessel("run", program, "--interpret", "--set", "m=2").stdout.strip() == if_unequal
    refused = tessel("run", program, "--interpret", status=1)
    assert refused.stdout == "" and "write the type where the tuple is made" in refused.stderr


@pytest.mark.parametrize(
    ("use", "printed"),
    [
        ("let (x, y) = both(); print x, y", "[1 1 1] [2 2 2]"),
        ("let q = 2 * p + p; print q[1], sum(q.1)", "(3, 6) 18"),
        ("fn squared<Q, T>(x: [Q] T) = dot(x, x); print squared(p)", "15"),
        ("print dot(p, p), max(abs(p))", "15 2"),
        ("let q: [R] (f64, f64) = (a, b); print sum(q)", "(3, 6)"),
        ("let q: ([R] f64, [S] f64) = (a, b); print sum(q), sum(q + p)", "9 18"),
        ("fn total<Q>(x: [Q] (f64, f64)) = sum(x); print total((a, b))", "(3, 6)"),
        ("record Pair { x, y: f64 }\nfn ys(v: [R] Pair) = sum(v.y); print ys((a, b))", "6"),
        ("var x = 0 * p; print cg(fn(v) = 2 * v, p, x).converged, x.1", "true [1 1 1]"),
    ],
)
def test_a_use_with_one_meaning_is_not(tessel, use, printed):
    assert tessel("run", tessel.write(HEAD + use), "--interpret").stdout.strip() == printed
