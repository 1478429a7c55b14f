"""Nothing runs outside its `if`, its mask or its loop, before a check that precedes it, or after an error."""

import pytest

# Each of these hangs or fails on a 0.
PRELUDE = """
fn halvings(start: int) -> int {
  var (n, count) = (start, 0)
  while n % 2 == 0 { n = n div 2; count += 1 }
  return count
}
fn slow(start: int) -> int {
  var total = 0
  for k in 0..(if start == 0 then 10^15 else 3) { total = (3 * total + k) % 1001 }
  return total
}
reduction in_accumulate(x: int) commutative {
  state { count: int }
  accumulate { count += halvings(x) }
  combine(right) { count += right.count }
}
reduction in_finalize(x: int) commutative {
  state { total: int }
  accumulate { total += x }
  combine(right) { total += right.total }
  finalize { var n = total; while n % 2 == 0 { n = n div 2 }; return n }
}
reduction asserts_in_accumulate(x: int) commutative {
  state { total: int }
  accumulate { assert x != 0, "a zero"; total += x }
  combine(right) { total += right.total }
}
reduction asserts_in_finalize(x: int) commutative {
  state { total: int }
  accumulate { total += x }
  combine(right) { total += right.total }
  finalize { assert total != 0, "no total"; return total }
}
param zero = 0
region R = [0..100]
var x, y, z: [R] int
[i in R] x = i + zero
"""
OWN = ["in_accumulate", "in_finalize", "asserts_in_accumulate", "asserts_in_finalize"]
SPARSE = """var A, B: sparse [R, R] int
A[1, 2] = 7; A[5, 7] = -1; A[9, 3] = 5; A[4, 0] = 2
"""

GUARDED = {
    "offset": "[i in R] y = if zero > 0 then x[i + halvings(zero)] else 1",
    "bound of a reduction": "[i in R] y = if zero > 0 then sum[j in 0..40 div zero](x[j] + i) else 1",
    "bounds of two reductions": "[i in R] y = if zero > 0 then sum[j in 0..40 div zero](x[j] + i) + max[j in 0..40 div zero](x[j] + i) else 1",
    "bound of an inner reduction": "[i in R] y = max[j in R](if zero > 0 then sum[k in 0..40 div zero](x[k] * i * j) else 1)",
    "bound that no index wants": "[i in R where x < 0] y = sum[j in 0..halvings(zero)](j)",
    "bound that some index wants": "[i in R where x > 90] y = sum[j in 0..halvings(zero + 8)](j + i)",
    "parameter of a reduction": """reduction scaled(by: int)(x: int) commutative {
  state { total: int }
  accumulate { total += by * x }
  combine(right) { total += right.total }
}
[i in R] y = if zero > 0 then scaled(halvings(zero))[j in R](x[j] + i) else 1""",
    "counted offset": "[i in R] y = if zero > 0 then x[i + slow(zero)] else 1",
    "offset of a table": "[i in R, j in 0..3] y[i] += if zero > 0 then x[x[j] + halvings(zero)] else 1",
    "invariant of a loop": "for k in 0..3 {\n if zero > 0 { let m = halvings(zero); [i in 0..m] y[x[i]] = k }\n y += 1\n}",
    "finished lanes": """fn levels(start: int) -> int {
  var (n, total) = (start, 0)
  while n > 0 { total += slow(n); n = n div 2 }
  return total
}
[R] y = levels(x)""",
    "lanes past a small array": """let steps = [3, 20, 50, 70]
fn rank_of(v: int) -> int {
  for k in 0..4 { if steps[k] > v { return k } }
  return 4
}
[R] y = rank_of(x)""",
    "short array under an if": """var w = [0.1, 0.2, 0.3, 0.4]
var sponge: [0..4] f64
[i in 0..4] sponge = sin(-w[i])
var damping: [0..100000] f64
[i in 0..100000] damping = if i < 4 then sponge[i] else 1
print count(damping == 1)""",
    "rotated loop": """var p, r: [R] f64 = 1
var w: f64[2] = [1.0, 0.5]
w[0] = sum(r) / 500
iterate k in 1000000000..1000000002 {
  let s = sum(p * r)
  p = r + sin(w[k - 1000000000]) * p / s
}
print "{sum(p):.4f}" """,
    "whole reduction that no index wants": "[R] y = if x > 1000 then in_accumulate[j in R](x[j]) else 1",
    "whole reduction that some index wants": "[R where x > 90] y = in_finalize[j in R](halvings(x[j] + 1))",
    "sum at nonzeros": SPARSE + "[i in R, j in R] B = if A > 0 then A * sum[k in 0..3](halvings(A[i, j] + 1 + 0 * k)) else 0\nprint sum(B)",
    "product under a false if": SPARSE + """[R] z = -1
[i in R, k in R] B = if zero > 0 then sum[j in R](A[i, j] * A[k, z[j]]) else sum[j in R](A[i, j] * A[k, j])
print sum(B)""",
    "product under a false mask": SPARSE + """[R] z = -1
[i in R, k in R where x[i] < 0] B = sum[j in R](A[i, j] * A[k, z[j]])
print sum(B)""",
    "reductions under an if under a mask": """[R where x > 5] y = if zero > 0 then sum[R](x div zero) + sum[j in 0..9 div zero](j) else 1
[R] y += if zero == 0 or x > 5 then 1 else x[zero - 2..zero + 2][0]
[R where x > 5] y += if zero > 0 then sum[R per x + 1](x) + scan sum(x div zero) else 1
print sum[R where x > 5](if zero > 0 then max[R](x[x + 1]) else 1)""",
    "reductions under a mask's later condition": """[R where x > 5 and zero > 0] y = sum[R per x + 1](x)
[R where x > 5 and zero > 0 and 9 div zero > 1] y = scan sum(x div zero)""",
    "reductions under a test of an element": """[R] y = if x[0] > 0 then sum[R](x div x[0]) + sum[0..101](x) else 1
[i in R where x > 5] y += if x[0] > 0 then sum[j in 0..9 div x[0]](x[j] * i) else 1
[i in R] y += if x[0] > 0 then histogram(20000, 0, 1)[0..101](x)[i] else 1
[R] y += if x[1] > 0 then sum[R](x div x[1]) else 1""",
    "a test that only the mask keeps from failing": """[R where x < 0] y = if x[zero - 1] > 0 then sum[R](x[x]) else 1
[R] y += if x < 0 and 5 div zero > 0 then sum[R](x div (x + 1)) else 1""",
    "reduction beyond its array beside nonzeros": SPARSE + "B = if zero > 0 then A * sum[0..101](x) else A\nprint sum(B)",
}
for own in OWN:
    GUARDED |= {
        f"{own} of rows": f"[i in R where i > 0] y = {own}[j in R](i * (x[j] + 1))",
        f"{own} of keys": f"[i in R where i < 3] y = {own}[j in R per j % 3](j + 1)",
        f"{own} inside another": f"""var P: [0..300, 0..40] int
[i in 0..300, f in 0..40] P = 50 * i + f
print sum[i in 0..300](max[j in 0..300](if j != i then {own}[f in 0..40](P[i, f] - P[j, f]) else 0))""",
        f"{own} of sparse rows": SPARSE + f"[i in R where i != 5] y = {own}[j in R](if i == 5 then 0 else A[i, j] + 2)",
        f"{own} of masked sparse rows": SPARSE + f"[i in R where i == 1] y = {own}[j in R where A[i, j] != 0](A[i, j] + 1)",
        f"{own} shared by nonzeros": SPARSE + f"[i in R, j in R] B = if A > 0 and x[j] > 0 then A * {own}[k in 1..3](x[j] * k) else 0\nprint sum(B)",
    }


@pytest.mark.parametrize("name", GUARDED)
def test_nothing_leaves_its_guard(means_the_same, name):
    means_the_same(f"{PRELUDE}{GUARDED[name]}\nprint sum(y)")


SCALED = """reduction scaled(by: int)(x: int) commutative {{
  state {{ total: int }}
  identity {{ {} }}
  accumulate {{ total += by * x }}
  combine(right) {{ {}; total += right.total }}
}}
"""


@pytest.mark.parametrize("steps", [("assert by > 0", ""), ("total = 0 * halvings(zero)", ""), ("", "assert by > 0")])
def test_an_identity_does_not_leave_its_guard(means_the_same, steps):
    means_the_same(PRELUDE + SCALED.format(*steps) + SPARSE + """
[i in R] y = if zero > 0 then scaled(zero)[j in R](x[j] + i) else 1
[i in R] y += if x[i] < 0 then scaled(zero)[j in R](x[j] + i) else 1
[i in R where x[i] < 0] y += scaled(zero)[j in R](x[j])
[i in R where zero > 0] y += scaled(zero)[j in R per j % 3](x[j])
[i in R where zero > 0] y += scan scaled(zero)(x)
[i in R where x[i] < 0] y += scaled(zero)[j in R](int(A[i, j]))
[i in R where x[i] < 0] y += scaled(zero)[d in 0..2](x[i] + d)
[i in R where x[i] < 0] y += max[j in R](scaled(zero)[k in 0..40](x[i] + x[j] + k))
[i in 0..zero] y += scaled(zero)[j in R](x[j] + i)
print sum(y)""")


@pytest.mark.parametrize("by, error", [("zero + 2", None), ("zero", "must be positive")])
def test_an_identity_runs_where_it_is_wanted(means_the_same, by, error):
    means_the_same(PRELUDE + SCALED.format('assert by > 0, "must be positive"', "") + f"""
[i in R where i == 77] y = scaled({by})[j in R](x[j] + i)
print sum(y)""", error)


def test_a_reduction_that_can_fail_still_skips_the_zeros_of_a_vast_matrix(tessel):
    program = tessel.write(SCALED.format("assert by > 0", "") + """param by = 2
region R = [0..10^6]
var A: sparse [R, R] int
var y: [R] int
[i in R] A[i, 7 * i % 10^6] = 1
[i in R] y = scaled(by)[j in R](A[i, j])
[i in R] y += if by > 0 then scaled(by)[j in R](A[i, j]) else 1
[i in R] y += if by < 0 then scaled(0)[j in R](A[i, j]) else 1
print sum(y)""")
    assert tessel("run", program, "-n", 2, prefix=["prlimit", "--cpu=100"]).stdout == "5000000\n"


# Each fails on an even row, which has a negative entry or only zeros.
BY_ROWS = SCALED.format("assert by > 0", "") + """
reduction checked(x: int) commutative {
  state { total: int }
  accumulate { assert x >= 0, "negative"; total += x }
  combine(right) { total += right.total }
}
reduction last_place(x: int) {
  state { place: int, length: int }
  accumulate { assert x >= 0, "negative"; length += 1; if x != 0 { place = length } }
  combine(right) { if right.place > 0 { place = length + right.place }; length += right.length }
  finalize { assert place > 0, "only zeros"; return place }
}
param by = 2
region R = [0..SIZE]
var A: sparse [R, R] int
var y: [R] int
var Y: [R, 0..3] int
[i in R where i % 4 != 0] A[i, 7 * i % SIZE] = if i % 2 == 0 then -1 else 1
"""


@pytest.mark.parametrize("statement, total", [
    ("[i in R where i % 2 == 1] y = scaled(by)[j in R](A[i, j])", 10**6),
    ("[i in R] y = if i % 2 == 1 then checked[j in R](A[i, j]) else 1", 10**6),
    ("[j in R where j % 2 == 1] y = checked[i in R](A[i, j])", 500000),
    ("[i in R where i % 2 == 1] y = last_place[j in R](A[i, j])", 500000 * 500001),
    ("[i in R where i % 2 == 1] y = checked[j in R where A[i, j] != 0](A[i, j])", 500000),
    ("[i in R where i % 2 == 1] y = checked[j in R where A[i, j] < 5](A[i, j])", 500000),
    ("[i in R where i % 2 == 1] y = checked[j in R where j != i](A[i, j])", 500000),
    ("[i in R where i % 2 == 1] y = sum[j in R where A[i, j] != 0](4 div (A[i, j] + 1))", 10**6),
    ("[i in R, k in 0..3 where i % 2 == 1 and k > 0] Y = checked[j in R](A[i, j])", 10**6),
    ("[i in R, k in 0..by - 2 where i > 5] Y = checked[j in R](A[i, j])", 0)],
    ids=["identity", "if", "columns", "ordered", "nonzeros", "masked zeros", "counted zeros", "a sum", "a further index", "no index"])
def test_it_skips_them_under_a_mask_of_rows_too(tessel, means_the_same, statement, total):
    text = BY_ROWS + statement + "\nprint sum(y) + sum(Y)"
    means_the_same(text.replace("SIZE", "40"))
    program = tessel.write(text.replace("SIZE", "10^6"))
    assert tessel("run", program, "-n", 2, prefix=["prlimit", "--cpu=100"]).stdout == f"{total}\n"


@pytest.mark.parametrize("statement, total", [
    ("[i in R, j in R where A > 0] B = checked[k in R](A[i, k])", 500000),
    ("[i in R, j in R] B = if i % 2 == 1 then A * checked[k in R](A[i, k]) else 0", 500000),
    ("[i in R, j in R] B = if j % 2 == 1 and checked[k in R](A[k, j]) > 0 then A else 0", 500000),
    ("[i in R, j in R] B = A * checked[k in R](abs(A[i, k]))", 250000)],
    ids=["a mask of entries", "a branch", "a condition", "a factor"])
def test_so_it_does_where_a_rows_entries_share_it(tessel, means_the_same, statement, total):
    text = BY_ROWS + f"var B: sparse [R, R] int\n{statement}\nprint sum(B)"
    means_the_same(text.replace("SIZE", "40"))
    program = tessel.write(text.replace("SIZE", "10^6"))
    assert tessel("run", program, "-n", 2, prefix=["prlimit", "--cpu=100"]).stdout == f"{total}\n"


def test_its_mask_reads_nothing_where_there_is_no_index(means_the_same):
    statement = "[i in R, k in 0..by - 2 where y[i + 1] > 0] Y = checked[j in R](A[i, j])"
    means_the_same(BY_ROWS.replace("SIZE", "40") + statement + "\nprint sum(Y)")


@pytest.mark.parametrize("statement", [
    "[i in R, k in 0..zero where x[i + 1] > 0] Y = max[j in R](D[i, j])",
    "[i in R, k in 0..zero] Y = if 4 div x[i] > 0 then max[j in R](D[i, j]) else 0",
    "[i in R] y = sum[k in 0..zero where x[x[i + 1]] > 0](k + max[j in R](D[i, j]))",
    "[i in R, k in 0..zero] S = F * sum[j in R](F[i, j] * (4 div x[i]))"], ids=["a mask", "a condition", "a gather in a sum's mask", "a factor"])
def test_nor_does_any_statement_without_indices_fail(means_the_same, statement):
    arrays = "var D: [R, R] int = 1\nvar Y: [R, 0..3] int\nvar S, F: sparse [R, R] f64\nF[0, 1] = 2\n"
    means_the_same(PRELUDE + arrays + statement + "\nprint sum(Y), sum(S)")


def test_with_indices_it_does(means_the_same):
    statement = "[i in R, k in 0..zero + 1 where x[i + 1] > 0] Y = max[j in R](D[i, j])"
    means_the_same(PRELUDE + "var D: [R, R] int = 1\nvar Y: [R, 0..3] int\n" + statement + "\nprint sum(Y)", "is outside `x`")


@pytest.mark.parametrize("row, error", [(2, "negative"), (4, "only zeros")])
def test_it_still_fails_on_a_row_that_is_wanted(means_the_same, row, error):
    statement = f"[i in R where i % 2 == 1 or i == {row}] y = last_place[j in R](A[i, j])"
    means_the_same(BY_ROWS.replace("SIZE", "40") + statement + "\nprint sum(y)", error)


def test_nor_does_a_row_that_is_not_wanted_take_its_zeros(means_the_same):
    means_the_same(PRELUDE + SPARSE + """[j in R] A[9, j] = 1 + j
[i in R where i == 9] y = asserts_in_accumulate[j in R](A[i, j]) + in_accumulate[j in R](A[i, j])
print sum(y)""")


def test_a_reduction_that_can_fail_is_not_stored_inside_another(tessel):
    text = """region R = [0..3000]
var x: [R, 0..40] int
var y: [R] int
[i in R] y = max[j in R](scaled(2)[f in 0..40](x[i, f] - x[j, f]))
print sum(y)"""
    plain, asserting = (tessel("explain", tessel.write(SCALED.format(step, "") + text)).stdout for step in ("", "assert by > 0"))
    assert asserting == plain


DIVISION, ASSERTED = "division by zero", "must be positive"
ASSERT = 'assert min(x) > 0, "must be positive"\n'
FAILING = {
    "assert before a loop": (ASSERT + "[R] y = halvings(x)", ASSERTED),
    "assert before a counted loop": (ASSERT + "[R] y = slow(x)", ASSERTED),
    "assert before scalar code": (ASSERT + "let h = halvings(zero)\nprint h + sum(x)", ASSERTED),
    "assert before a vast region": (ASSERT + "print sum[i in 0..10^15 + zero](i * i % 7)", ASSERTED),
    "assert in a function before a vast region": ("""fn checked(n: int) -> int { assert n > 0, "must be positive"; return n }
let m = checked(zero)
print sum[i in 0..10^15 + zero](i * i % 7) + m""", ASSERTED),
    "division before a vast region": ("[R] y = 1000 div x\nprint sum[i in 0..10^15](i * i % 7) + sum(y)", DIVISION),
    "scalar division before a vast region": ("let n = 1000 div zero\nprint sum[i in 0..10^15](i * i % 7) + n", DIVISION),
    "assert in a block": ("""[i in R] {
  var n = x
  assert n > 0, "must be positive"
  while n % 2 == 0 { n = n div 2 }
  y = n
}""", ASSERTED),
    "assert in a step": ("let s = asserts_in_accumulate(x)\n[R] y = halvings(x)\nprint s", "a zero"),
    "check of a transform": ("""var t: [0..30, R] f64 = 1
let s = rfft(t)
print int(max(abs(s)))
print sum(irfft(s, 200000 + zero))""", "cannot make"),
    "loop without rounds": ("for k in 0..10^15 { [R] y += 1 div x }", DIVISION),
    "stand-in in a loop": ("[R] y = halvings(1000 div x)", DIVISION),
    "stand-in in a counted loop": ("[R] y = slow(1000 div x)", DIVISION),
    "stand-in for all indices": ("[R] y = halvings((x + 1) * (1000 div zero))", DIVISION),
    "stand-in in scalar code": ("print halvings(1000 div zero)", DIVISION),
    "stand-in from another worker": ("[R] z = 1000 div x\n[i in R] y = halvings(z[99 - i])", DIVISION),
    "stand-in from a table": ("[i in R] z = x[100 - x] + 0\n[R] y = halvings(z)", "outside"),
    "loop that only its subscript ends": ("""fn search(from: int) -> int {
  var (marks, j) = ([0; 4], from)
  while marks[j] == 0 { j += 1 }
  return j
}
[R] y = search(x % 4)""", "4 is not in 0..4"),
    "loop that skips its subscript": ("""fn search(step: int) -> int {
  var (marks, j) = ([0; 4], 0)
  while j < 3 { if step == 0 { continue }; marks[j] = step; j += 1 }
  return marks[2]
}
[R] z = 1000 div x
[i in R] y = search(z[99 - i])""", DIVISION),
    "stand-in for a region": ("""fn part(n: int) -> region {
  assert n > 0, "too short"
  return 0..n
}
print size(intersect(part(zero), R)), size(2 of part(zero))""", "too short"),
}
for own in OWN[:2]:
    FAILING |= {
        f"stand-in {own}": (f"print {own}[i in R](1000 div (x * zero))", DIVISION),
        f"stand-in {own} of rows": (f"[i in R] y = {own}[j in R](1000 div (x[i] + 0 * j))", DIVISION),
        f"stand-in {own} of keys": (f"[R] y = {own}[j in R per j](1000 div x[j])", DIVISION),
        f"stand-in {own} in a scan": (f"[i in R] y = scan {own}[i](1000 div x)", DIVISION),
    }


@pytest.mark.parametrize("name", FAILING)
def test_nothing_outruns_an_error(means_the_same, name):
    statements, error = FAILING[name]
    means_the_same(f"{PRELUDE}{statements}\nprint max(y)", error)


@pytest.mark.parametrize("loop", [
    "while a != 0 { a = a div 2 }",
    "while b >= 0 { b = b div 2; if start > 0 { break } }",
    "while b > 0 { if start == 0 { continue }; b = b div 2 }",
    "while b > 0 { b = b div 2; if start == 0 { b = 5 } }",
    "while b > 0 { b += 2 * int(start == 0); b = b div 2 }",
    "b = 2^62; while b != 0 and start == 0 { b = a % b }"])
def test_a_loop_that_only_seems_to_shrink_waits_for_an_assert(means_the_same, loop):
    means_the_same(f"""{PRELUDE}fn f(start: int) -> int {{ var (a, b) = (start - 1, 9); {loop}; return a + b }}
        {ASSERT}[R] y = f(x)
        print max(y)""", ASSERTED)


def test_c_is_not_called_without_its_guard_or_after_an_error(tessel):
    source = tessel.write("#include <stdlib.h>\nlong picky(long n) { if (!n) abort(); return n; }", "picky.c")
    tessel.start_other("gcc", "-shared", "-fPIC", source, "-o", "libpicky.so").wait()
    start = f'extern fn picky(n: int) -> int from "./libpicky.so"{PRELUDE}'
    guarded = start + "[i in R] y = if zero > 0 then x[i + picky(zero)] else 1\nprint sum(y)"
    assert tessel("run", tessel.write(guarded), "-n", 2).stdout == "100\n"
    for statements, error in (ASSERT + "[R] y = picky(x)", ASSERTED), ("[R] y = picky(9999 div x)", DIVISION):
        program = tessel.write(f"{start}{statements}\nprint max(y)")
        assert error in tessel("run", program, "-n", 2, status=1).stderr
