"""Generic functions that were written for one array, and are given a record."""

import random

from field_programs import Spellings, declarations, without_records

HELPERS = """fn twice<T>(a: T) = 2 * a
fn at<Q, I>(a: [Q] int, k: I) = a[k]
fn total<Q>(a: [Q] int) = sum(a)
fn squares<Q>(a: [Q] int) = a * a
fn centred<Q>(a: [Q] int) = a - max(a)
fn call(f: fn) = f()
"""
# For `x, z: [R] int`, at the index `c`. The first terms of each pair have one reading, and the second have two.
WHOLE = (
    ["x", "z", "x[c]", "z[high(R) - 1]", "x[(c + 1) % shape(R)]", "flatten(c, R)", "size(region_of(x))", "twice(x)", "twice(z[c])",
     "squares(z)", "(if x > z then x else 1)", "scan sum[R](x)", "sum[q in 0..3](q * x[c])", "count[e in R](x[e] < z[c])",
     "max[e in R where flatten(e, R) <= flatten(c, R)](z[e])", "sum[e in region_of(z)](x[e] * flatten(c, R))"],
    ["sum(x)", "max[R](z)", "size(R)", "size(x)", "total(z)", "twice(min(x))", "centred(x)", "at(x, c)", "count(x < z[c])",
     "sum[e in R](x[e] * sum(z))", "call(fn() = x[c])", "call(fn() = sum(z))", "below(x)", "below(z[c])", "sum(x * z[c])",
     "(x * (2, 3)).0", "max_at(x).value", "sum[q in 0..3](q * max(x))", "squares(x - min(x))", "sum(squares(x))"],
)
# For `x, z: [R, S] int`, at `(i, j)`. Which of the two stands for the fields' regions depends on the record.
PLANE = (
    ["x", "z", "x[i, j]", "z[0, j]", "x[i, 0]", "i", "j", "twice(x)", "squares(z)", "size(x, 0)", "size(x, 1)",
     "sum[k in R where k <= i](x[k, j])", "sum[l in S where l <= j](z[i, l])", "sum[k in 0..size(x, 0)](x[k, j])",
     "sum[k in R, l in S](x[k, l] * abs(k - i) * abs(l - j))", "scan sum[i](x)", "scan sum[j](z)"],
    ["sum[k in R](x[k, j])", "sum[l in S](x[i, l])", "max[R](z)", "max[S](z)", "sum[i](x)", "sum[j](x)", "sum(x[0..2, j])",
     "sum(x[i, 0..2])", "sum[k in axis(x, 0)](z[k, j])", "sum[l in axis(x, 1)](z[i, l])", "size(R)", "size(S)", "sum(x)",
     "sum[k in R, l in S where l == j](x[k, l])", "sum[k in R, l in S where k == i](x[k, l])", "sum[k in R](x[k, 0])",
     "columns[j]", "rows[i]", "column(j)", "row(i)", "total(x)", "centred(z)"],
)
LOCALS = {
    "below(": "fn below(a: int) = count(x < a)",
    "columns[": "var columns: [S] int; [l in S] columns = sum[k in R](x[k, l])",
    "rows[": "var rows: [R] int; [k in R] rows = max[l in S](z[k, l])",
    "column(": "fn column(l: int) = sum[k in R](x[k, l])",
    "row(": "fn row(k: int) = sum[l in S](x[k, l])",
}
STATEMENTS = ["[AT] y = {}", "[AT] y += {}", "[AT] {{ y = {}; y += x }}", "[AT where ({}) % 2 == 0] y = 7", "for pass in 0..2 {{ [AT] y -= {} }}"]


def generic_spellings(rng: random.Random, doubt: float = 0.2) -> Spellings:
    """A random function of a record's arrays, against the same function of each field's. `doubt` is the share of terms with two readings."""
    is_plane = rng.random() < 0.5
    choices = rng.choice([["X, Z"], ["X, Z", "Z, Z", "0..2, Z"], ["X, Z", "X, X", "X, 0..2"]]) if is_plane else ["X", "X", "Z", "0..3", "X, Z"]
    regions = rng.choices(choices, k=rng.choice([2, 2, 3]))
    generics, indices = ("R, S", "i in R, j in S") if is_plane else ("R", "c in R")
    plain, doubtful = PLANE if is_plane else WHOLE

    def statement() -> str:
        terms = [rng.choice(doubtful if rng.random() < doubt else plain) for _ in range(rng.choice([1, 2, 3]))]
        return rng.choice(STATEMENTS).replace("AT", indices).format(f" {rng.choice('+-*')} ".join(f"({term})" for term in terms))

    body = [statement() for _ in range(rng.choice([1, 1, 2]))]
    body[:0] = [text for use, text in LOCALS.items() if any(use in line for line in body)]
    function = HELPERS + "\n".join([f"fn g<{generics}>(x, z: [{generics}] int) {{", "var y = x", *body, "return y\n}\n"])
    if not is_plane and rng.random() < 0.4:
        function = function.replace("fn g<", "fn inner<") + "fn g<Q>(a, b: [Q] int) = inner(a, b) - a\n"
    apart, whole = declarations(rng, regions)
    fields = range(len(regions))
    each = "print " + ", ".join(f"g(u.f{k}, v.f{k})" for k in fields)
    together = "let r = g(u, v)\nprint " + ", ".join(f"r.f{k}" for k in fields)
    return without_records(apart + function + each), [whole + function + together]
