"""A statement costs what its nonzeros or its targets cost, and a reduction sends the fewer bytes."""

import pytest

from support import SANITIZED, events_in

VAST = """
region Line = [0..1000000]
var a, b: [Line, Line] f64 border 0
var wraps: [Line, Line] f64 border wrap
var keyed: [0..4] f64
[e in 0..1000] a[e * 1000, e * 999] = e + 1
fn put(inout m: [Line, Line] f64, k: int) { [e in 0..50] m[e * e + k, e * k] += 1 }
"""

# A dense copy of any of these would take 8 TB.
STAYS_SPARSE = {
    "wraps = a; b = wraps@(1, 1) + wraps@(-1, 0); print sum(b)": 2 * 500500,
    "b = sum[di in -1..2, dj in -1..2](a@(di, dj)); print sum(b)": 9 * 500500 - 5,
    "b = sum[di in -7..8, dj in -7..8](a@(di, dj)); print sum(b)": 225 * 500500 - 225 + 64,
    "[i in Line, j in Line] b = sum[d in -200..201](2 * a[i + d, j]); print sum(b)": 802 * 500500 - 400,
    "print max[i in Line, j in Line](sum[di in -1..2, dj in -1..2](a[i + di, j + dj]))": 1000,
    "print sum[i in Line, j in Line](max[di in -1..2, dj in -1..2](a[i + di, j + dj]))": 9 * 500500 - 5,
    "for d in 1..4 { b = b + 2 * a@(-d, 0) }; print sum(b)": 6 * 500500,
    "print histogram(10, 0, 1000)[Line, Line where a < 50](a)[0]": 10**12 - 951,
    "[0..4] keyed = mean[Line, Line where a < 40 per int(a / 10)](a); print keyed[3]": 34.5,
    "[0..4] keyed = max[i in Line, j in Line per j % 4](a); print keyed[0]": 997,
    "print max[i in Line, j in Line where i % 3000 == 2000](a)": 999,
    "print histogram(10, 0, 1000)[i in Line, j in Line where j < 999](a)[0]": 999 * 10**6,
    "[0..4] keyed = max[i in Line, j in Line where i < 9000 per i div 1000 % 4](a); print keyed[1]": 6,
    "[0..4] keyed = min[i in Line, j in Line where j > 0 per j % 4](1 - a); print keyed[0]": -996,
    "print max[i in Line, j in Line where i != j](-1 - a)": -1,
    "print histogram(10, 0, 1000)[i in Line, j in Line where i < j](a)[0]": 999999 * 10**6 // 2,
    "print histogram(10, 0, 1000)[i in Line, j in Line where j >= i - 1 and j <= i + 1](a)[0]": 3 * 10**6 - 2,
    "[0..4] keyed = max[i in Line, j in Line per (i + j) % 3](a); print keyed[0]": 1000,
    "print histogram(10, 0, 1000)[i in Line, j in Line where i < j and (i - j) % 2 == 0](a)[0]": 499999 * 500000,
    "var d: [-999999..1000000] f64; d = mean[i in Line, j in Line per j - i](a + 1); print d[-999] * 999001": 1000001,
    "var d: [0..1000000] int; d = count[i in Line, j in Line where j <= i per i - j](a < 50); print sum(d)": (
        1000001 * 500000 - 951
    ),
    "print histogram(10, 0, 1000)[i in Line, j in Line where abs(i - j) < 2](a)[0]": 3 * 10**6 - 2,
    "print histogram(10, 0, 1000)[i in Line, j in Line where i + j < 1000](a)[0]": 500500,
    "b = max[di in -1..2, dj in -1..2](a@(di, dj)); print sum(b)": 9 * 500500 - 5,
    "b = max[di in -1..2, dj in -1..2 where di != 0](a@(di, dj)); print sum(b)": 6 * 500500 - 4,
    "for k in 0..100 { [e in 0..50] b[k, e * e] = 1 }; print sum(b)": 5000,
    "for k in 0..100 { put(b, k) }; print sum(b)": 5000,
}


def run(tessel, program, processes):
    printed = tessel("run", tessel.write(program), "-n", processes, "--events", "events").stdout
    return printed.split(), events_in(tessel.directory / "events", "finished")[-1]


@pytest.mark.parametrize("statement", STAYS_SPARSE)
def test_a_vast_array_stays_sparse(tessel, statement):
    printed, costs = run(tessel, VAST + statement, 3)
    assert float(*printed) == STAYS_SPARSE[statement]
    assert SANITIZED or costs["peak_memory_bytes"] < 100e6


LARGE = VAST.replace("1000000]", "20000]").replace("e * 1000, e * 999", "e * 20, e * 19")

# These may visit every index. A dense copy would take 3.2 GB.
NEEDS_NO_COPY = {
    "print histogram(10, 0, 1000)[i in Line, j in Line where abs(i - j) < 1](a)[0]": 20000,
    "print histogram(10, 0, 1000)[i in Line, j in Line where i * i == j * j](a)[0]": 20000,
    "[0..4] keyed = max[i in Line, j in Line per (i + j) % 4](a); print keyed[0]": 997,
    "print sum[i in Line](max[j in Line where j != i](a[i, j]))": 500500 - 1,
    "print max_at[i in Line, j in Line where i != j](a).index": 999 * (20 * 20000 + 19),
    "[0..4] keyed = max_at[i in Line, j in Line per j % 4](a).index; print keyed[1]": 999 * (20 * 20000 + 19),
    "print count[i in Line, j in Line where i > j and a < 2](a > 0)": 0,
    "print min[i in Line, j in Line where i > j and a > i - 20000](1 - a)": -999,
    "print sum[i in Line](histogram(40, 0, 40)[j in Line where j != i](a[i, j])[0])": 20000 * 19999 - 999,
    "print sum[i in 0..2000](histogram(400, 0, 400)[j in Line where j != i](a[i, j])[0])": 2000 * 19999 - 99,
}


@pytest.mark.parametrize("statement", NEEDS_NO_COPY)
def test_a_mask_or_key_on_all_indices_makes_no_dense_copy(tessel, statement):
    printed, costs = run(tessel, LARGE + statement, 3)
    assert float(*printed) == NEEDS_NO_COPY[statement]
    assert SANITIZED or costs["peak_memory_bytes"] < 100e6


@pytest.mark.parametrize(
    "trip, total",
    [
        ("[e in 0..100] A[(k * 100 + e) * 7919 % 1000000, e] += 1", 100_000),
        ("[e in 0..99] A[(k * 100 + e) * 7919 % 1000000, e] += 1; A[k, 500] = 1", 100_000),
        ("for e in 0..20 { A[(k * 100 + e) * 7919 % 1000000, e] += 5 }", 100_000),
    ],
)
def test_building_a_matrix_in_a_loop_sends_its_entries_a_few_times_at_most(tessel, trip, total):
    program = f"var A: sparse [0..1000000, 0..1000000] f64\nfor k in 0..1000 {{ {trip} }}\nprint sum(A)"
    printed, costs = run(tessel, program, 4)
    assert float(*printed) == total
    assert costs["sent_bytes"] < 6e6  # Sorting the entries on every trip sends 20 MB or more.


def test_a_scatter_to_a_dense_array_touches_only_its_targets(tessel):
    printed, costs = run(tessel, """
        var u: dense [0..20000, 0..20000] f64
        for k in 0..3 { [s in 0..4] u[s * s * k, s] += 1; [s in 0..4] u[s * s, 10 + s * k] = 2 }
        print u[0, 0] + u[9, 13]""", 2)
    assert printed == ["5"]
    assert SANITIZED or costs["peak_memory_bytes"] < 100e6  # Of 1.6 GB for each, which a pass would touch.


REDUCTIONS = """
reduction shares(bin: int) commutative {
  state { counts: f64[100000]; seen: int }
  accumulate { counts[bin] += 1; seen += 1 }
  combine(right) { counts += right.counts; seen += right.seen }
  finalize { return counts / f64(seen) }
}
reduction mode(bins: int)(bin: int) commutative {
  state { counts: int[bins] }
  accumulate { counts[bin] += 1 }
  combine(right) { counts += right.counts }
  finalize { var best = 0; for j in 0..bins { if counts[j] > counts[best] { best = j } }; return best }
}
reduction digest(x: int) {
  state { hash, scale: int }
  identity { scale = 1 }
  accumulate { hash = hash * 31 + x; scale *= 31 }
  combine(right) { hash = hash * right.scale + right.hash; scale *= right.scale }
  finalize { return hash }
}
var x, m: [0..1000] int
[i in 0..1000] x = i * i % 97
var u: [0..60, 0..70, 0..200] int
var v: [0..20, 0..5000, 0..3] int
var w: [0..300, 0..6000] int
[c in region_of(w)] w = flatten(c, region_of(w)) % 13
[c in region_of(u)] u = flatten(c, region_of(u)) % 13
[c in region_of(v)] v = flatten(c, region_of(v)) % 13
"""

# With 8 processes. The states, or the grids, would be at least five times as many bytes.
SENDS_AT_MOST = {
    "print shares(x)[4]": 100e3,
    "print mode(7000)(x)": 30e3,
    "[0..200] m = mode(100)[i in 0..1000 per i % 200](x)": 50e3,
    "print digest(u)": 300e3,
    "print digest(v)": 30e3,
    "[k in 0..200] m = digest[i in 0..60, j in 0..70](u[i, j, k])": 700e3,
    "[0..4] m = digest[(i, j, k) in region_of(u) per i % 4](u)": 300e3,
    "[0..4] m = digest[(i, j, k) in region_of(u) where u > 3 per i % 4](u)": 500e3,
    "[0..4] m = digest[(i, j, k) in region_of(u) where i < 4 per i](u)": 300e3,
    "[0..4] m = digest[(i, j, k) in region_of(u) where i + k < 4 per i](u)": 500e3,
    "[0..4] m = digest[(i, j) in region_of(w) per j % 4](w)": 500e3,
    "[0..4] m = digest[(i, j) in region_of(w) where w > 8 per w % 4](w)": 500e3,
    "[0..4] m = digest[(i, j, k) in region_of(v) per j % 4](v)": 50e3,
    "var c: [0..6000] int; c = digest[(i, j) in region_of(w) per j](w); print digest(c)": 300e3,
    "var p: [0..200, 0..4] int; p = digest[(i, j) in region_of(w) per (i div 5, j div 1500)](w); print digest(p)": 500e3,
    "var p: [0..200, 0..4] int; p = digest[(i, j) in region_of(w) where i < 200 per (i, j % 4)](w); print digest(p)": 500e3,
    "var p: [0..200, 0..4] int; p = digest[(i, j) in region_of(w) where i > 100 per (i - 100, j % 4)](w); print digest(p)": 500e3,
    "[0..1000] m = scan mode(7000)(x); print digest(x)": 100e3,
    "var s: [0..30, 0..30] int; s = scan sum(s + 1); s = scan mode(7000)(s); print digest(s)": 100e3,
}


@pytest.mark.parametrize("statement", SENDS_AT_MOST)
def test_a_reduction_sends_its_elements_or_its_states_whichever_are_fewer(tessel, statement):
    program = f"{REDUCTIONS}{statement}\nprint digest(m)"
    printed, costs = run(tessel, program, 8)
    assert costs["sent_bytes"] <= SENDS_AT_MOST[statement]
    assert printed == run(tessel, program, 1)[0]


def test_a_gather_stops_planning_for_a_source_that_does_not_change(tessel):
    program = """
        var next: [0..40000] int
        var at: [0..2000] int
        [i in 0..40000] next = (i * i + 1) % 40000
        [r in 0..2000] at = 17 * r
        for round in 0..2 {
          for step in 0..300 { [r in 0..2000] at = if r % 9 == 0 then r else next[(at + r) % 40000] }
          next = 39999 - next
        }
        print sum[r in 0..2000](at * r)"""
    printed, costs = run(tessel, program, 8)
    assert printed == run(tessel, program, 1)[0]
    assert costs["sent_bytes"] < 8e6  # Planning on every trip sends 12 MB.


@pytest.mark.parametrize(
    "program",
    [
        VAST + "[0..4] keyed = max[i in Line, j in Line per (i + j) % 4](a); print keyed[0]",
        REDUCTIONS + "[0..1000] m = scan mode(70000)(x); print m[9]",
        REDUCTIONS + "param n = 9000\nvar z: [0..n, 0..n] int\n"
        "[0..4] m = digest[(i, j) in region_of(z) per j % 4](z); print m[0]",
    ],
    ids=["counted", "scan", "ordered"],
)
def test_explain_does_not_warn_of_what_costs_no_more(tessel, program):
    assert "Warnings" not in tessel("explain", tessel.write(program)).stdout


@pytest.mark.parametrize(
    "program, problem",
    [
        (VAST + "print max_at[i in Line, j in Line where i != j](a).index", "visits the zeros"),
        (VAST + "print max[i in Line, j in Line where i * j % 3 == 1](a)", "to count the zeros"),
        (
            REDUCTIONS + "param n = 9000\nvar z: [0..n, 0..n] int\n"
            "[0..1000] m = digest[(i, j) in region_of(z) per j % 1000](z); print m[0]",
            "dealt out anew",
        ),
    ],
    ids=["zeros", "counted", "ordered"],
)
def test_explain_warns_of_what_still_costs_more(tessel, program, problem):
    assert problem in tessel("explain", tessel.write(program)).stdout
