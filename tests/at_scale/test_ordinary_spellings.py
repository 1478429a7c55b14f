"""Ordinary spellings must not fail at scale: by a round for each reduction, by all landing on one process, or by dense storage.

Each is judged by counts of rounds, bytes or nonzeros.
"""

import numpy as np
import pytest
import scipy.sparse

from support import events_in

MB = 1e6


@pytest.fixture
def run(tessel):
    """Gives what a program printed, and its `finished` event."""

    def run_text(text, *options, **how):
        printed = tessel("run", tessel.write(text), "--events", "events", *options, **how).stdout.strip()
        return printed, events_in(tessel.directory / "events", "finished")[-1]

    return run_text


# Neighbouring reductions share a round.

TESTS = ["norm(r)", "max_abs(r)", "min_at(r).value", "bottom_k(2)(r)[1].value"]


@pytest.mark.parametrize("condition, test", [
    ("while " + " and ".join(f"{one} > 1e-9" for one in TESTS), ""),
    ("", "if " + " or ".join(f"{one} < 1e-9" for one in TESTS) + " { break }"),
    ("", "\n".join(f"if {one} < 1e-9 {{ break }}" for one in TESTS))], ids=["and", "or", "four ifs"])
def test_a_convergence_test_takes_one_round(run, condition, test):
    text = f"var r: [0..4000] f64\n[i in 0..4000] r = 1 + random(1, i)\niterate k in 0..100 {condition} {{\nr *= 0.999\n{test}\n}}"
    finished = run(text, "-n", 4)[1]
    assert finished["iterations"] == 100 and finished["rounds"] <= 110


@pytest.mark.parametrize("test", ["if min(d) > 0 and sum(12 div d) > 0 { print 1 }", "if min(d) == 0 { break }\nprint sum(12 div d)",
                                  "if min(d) > 0 and slow(d) > 0 { print 1 }", "if max(d) < 4 and sum(d[d + 1]) > 0 { print 1 }",
                                  "if max(d) < 4 and quantile_of(4, 0.5)(f64(d)) > 0 { print 1 }"])
def test_a_reduction_that_its_test_protects_stays_behind_it(run, test):
    assert run("""
        reduction slow(x: int) commutative {
          state { steps: int }
          accumulate { var left = 100; while left > 0 { left -= x; steps += 1 } }
          combine(right) { steps += right.steps }
          finalize { return steps }
        }
        var d: [0..9] int
        [i in 0..9] d = i
        iterate k in 0..3 {""" + f"\n{test}\n}}", "-n", 2)[0] == ""


def test_a_vast_reduction_does_not_join_a_narrow_one_unasked(run):
    assert run("""
        region R = [0..1000000]
        let near = sum[i in R, j in R where abs(i - j) <= 1](f64(i - j))
        print near > 5 and sum[i in R, j in R](sin(f64(i * j))) > 0
        """, "-n", 2)[0] == "false"


@pytest.mark.parametrize("narrow", ["max[nonzero(A)](A)", "max(A)", "max[i in R, j in R where abs(i - j) <= 1](cos(A[i, j] + i))"])
@pytest.mark.parametrize("vast", ["sum[i in R, j in R](cos(A[i, j] + i - j))", "sum[i in R, j in R](w[j] * cos(A[i, j] + i))"])
def test_a_pass_over_the_zeros_of_a_vast_array_is_not_made_unasked(run, narrow, vast):
    assert run(f"""
        region R = [0..500_000]
        var A: sparse [R, R] f64
        var w: sparse [R] f64
        [i in R] A[i, 7 * i % 500_000] = 1 + i % 3
        w = 1
        print {narrow} > 5 and {vast} > 0""", "-n", 2)[0] == "false"


def test_large_histograms_share_a_round(run):
    assert run("""
        param n = 400000
        var r: [0..n] f64
        [i in 0..n] r = 1 + random(1, i)
        iterate k in 0..100 {
          r *= 0.999
          let a = histogram(2000, 0, 2)(r); let b = histogram(2000, 0, 3)(r); let c = histogram(2000, 0, 4)(r); let d = histogram(2000, 0, 5)(r)
          if a[0] + b[0] + c[0] + d[0] < 0 { break }
        }""", "-n", 4)[1]["rounds"] <= 110


def test_reductions_over_nonzeros_share_a_round(run):
    assert run("""
        region Cells = [0..4000]
        var observed: sparse [Cells] f64
        [k in 0..100] observed[k * k % 4000] = 1
        var e: [Cells] f64
        [i in Cells] e = 1 + i % 7
        var total = 0.0
        iterate k in 0..100 {
          e = 0.999 * e
          total += norm[nonzero(observed)](e) + max_abs[nonzero(observed)](e) + min_at[nonzero(observed)](e).value + mean[nonzero(observed)](e)
        }
        print total""", "-n", 4)[1]["rounds"] <= 110


MIXED = """
    param n = 40000
    region Cells = [0..n]
    var observed: sparse [Cells] f64
    var A: sparse [0..200, Cells] f64
    [k in 0..100] observed[k * k % n] = 1
    [k in 0..1000] A[k % 200, k * k % n] = k
    var e: [Cells] f64
    var station: [Cells] int
    [i in Cells] { e = 1 + i % 7; station = i % 200 }
    var total = 0.0
    iterate k in 0..20 {
      e = 0.999 * e
      STEP
    }
    print total"""


@pytest.mark.parametrize("step", [
    "total += sum(A) + max(A) + norm(A) + min_at(A).value",
    "total += sum(e) + max(A) + mean[nonzero(observed)](e) + histogram(3000, 0, 9)(e)[3]",
    "total += histogram(2000, 0, 9)(A)[0] + histogram(2000, 0, 9)[nonzero(observed)](e)[300] + sum(e)",
    "total += sum(e[station]) + max(e[station]) + norm(e[station])",
    "if k % 2 == 0 { total += norm(e) } else { total -= max[nonzero(observed)](e) }\nlet most = max(e)\ntotal += most",
    "if norm[nonzero(observed)](e) < 0 or max_abs[nonzero(observed)](e) < 0 or max(e) < 0 { break }",
    "if norm(e) < 0 or histogram(2000, 0, 9)(e)[0] < 0 or histogram(2000, 0, 19)(e)[0] < 0 { break }"],
    ids=["with zeros", "mixed", "listed", "looked up", "under if", "sparse test", "large test"])
def test_the_way_that_a_reduction_runs_costs_no_round(run, step):
    text = MIXED.replace("STEP", step)
    printed, finished = run(text, "-n", 4)
    assert finished["rounds"] <= 25
    assert printed == run(text, "-n", 1, "--tiles", 4, "--no-fusion")[0]


def test_keyed_reductions_with_large_states_share_a_round(run):
    step = "total += sum[0..200](" + " + ".join(f"histogram(100, 0, {top})[Cells per station](e)[40]" for top in (5, 10, 15)) + ")"
    printed, finished = run(MIXED.replace("STEP", step), "-n", 4)
    assert finished["rounds"] <= 45
    assert printed == run(MIXED.replace("STEP", step), "-n", 1, "--tiles", 4, "--no-fusion")[0]


def by_station(*reductions, over):
    return "total += sum[0..200](" + " + ".join(one.replace("...", f"[{over} per station](e)") for one in reductions) + ")"


@pytest.mark.parametrize("step", [
    by_station("sum...", "norm...", "max_abs...", over="nonzero(observed)"),
    "total += sum[j in Cells](" + " + ".join(f"histogram(100, 0, {top})[i in 0..200](A[i, j])[0]" for top in (5, 10, 15)) + ")"],
    ids=["by key", "by column"])
def test_keyed_reductions_over_nonzeros_share_a_round(run, step):
    text = MIXED.replace("STEP", step)
    printed, finished = run(text, "-n", 4)
    assert finished["rounds"] <= 45
    assert printed == run(text, "-n", 1, "--tiles", 4, "--no-fusion")[0]


OWN = """
    reduction kth(k: int)(x: f64) commutative {
      state { top: f64[k] }
      accumulate { var j = k - 1; if x > top[j] { while j > 0 and x > top[j - 1] { top[j] = top[j - 1]; j -= 1 }; top[j] = x } }
      combine(right) {
        for r in 0..k {
          var j = k - 1
          if right.top[r] > top[j] { while j > 0 and right.top[r] > top[j - 1] { top[j] = top[j - 1]; j -= 1 }; top[j] = right.top[r] }
        }
      }
      finalize { return top[k - 1] }
    }
    fn euclid(x: int, y: int) -> int { var (a, b) = (x, y); while b != 0 { (a, b) = (b, a % b) }; return a }
    reduction divisor(scale: int)(x: f64) commutative {
      state { d: int }
      accumulate { d = euclid(d, int(scale * x)) }
      combine(right) { d = euclid(d, right.d) }
    }"""
CHANGING = "A *= 0.5\n"


def any_negative(*values):
    return "if " + " or ".join(f"{value} < 0" for value in values) + " { break }"


def along(kept, reduced, *reductions):
    return f"total += sum[{kept}](" + " + ".join(one.replace("...", f"[{reduced}](A[i, j])") for one in reductions) + ")"


NEIGHBOURS = {
    "keyed top_k": (by_station(*(f"top_k({k})...[0].value" for k in (2, 3, 40)), over="Cells"), 2),
    "keyed top_k of nonzeros": (by_station(*(f"top_k({k})...[0].index" for k in (2, 3, 4)), over="nonzero(observed)"), 2),
    "keyed quantiles": (by_station(*(f"quantile_of(200, {q})..." for q in (0.25, 0.5, 0.75)), over="Cells"), 2),
    "insertion": ("total += kth(2)(e) + kth(3)(e) + kth(4)(e)", 1),
    "keyed insertion": (by_station("kth(2)...", "kth(3)...", "kth(4)...", over="Cells"), 2),
    "listed test": (any_negative(*(f"histogram(700, 0, {top})[nonzero(observed)](e)[0]" for top in (5, 10, 15))), 1),
    "listed test with zeros": (any_negative("max(A)", "histogram(700, 0, 5)(A)[0]", "top_k(300)(A)[0].value"), 1),
    "traversed columns": (CHANGING + along("j in Cells", "i in 0..200", "max...", "norm...", "mean..."), 2),
    "traversed rows": (CHANGING + along("i in 0..200", "j in Cells", "max...", "norm...", "mean..."), 2),
    "rows by products": (along("i in 0..200", "j in Cells", "max...", "norm...", "mean..."), 1),
}


@pytest.mark.parametrize("step, rounds", NEIGHBOURS.values(), ids=NEIGHBOURS)
def test_all_neighbouring_reductions_share_a_round(run, step, rounds):
    text = OWN + MIXED.replace("STEP", step)
    printed, finished = run(text, "-n", 4)
    assert finished["rounds"] <= 20 * rounds + 5
    assert printed == run(text, "-n", 3, "--tiles", 4, "--no-fusion")[0]


def test_reductions_whose_loops_may_not_end_share_a_round(run):
    step = by_station("divisor(10)...", "divisor(20)...", "divisor(30)...", over="Cells")
    assert run(OWN + MIXED.replace("STEP", step), "-n", 4)[1]["rounds"] <= 45


def rounds_with_a_loop(run, loop):
    text = f"""
        reduction looping(scale: int)(x: f64) commutative {{
          state {{ total: int }}
          accumulate {{ assert x > 0; var (a, b, trips) = (int(scale * x), 840, 0); {loop}; total += a + trips }}
          combine(right) {{ total += right.total }}
        }}""" + MIXED.replace("STEP", "total += looping(10)(e) + looping(20)(e) + looping(30)(e)")
    printed, finished = run(text, "-n", 4)
    assert printed == run(text, "-n", 3, "--tiles", 4, "--no-fusion")[0]
    return finished["rounds"]


@pytest.mark.parametrize("loop", [
    "while b > 0 { let rest = a % b; a = b; b = rest }",
    "while trips < scale and a >= 10 { trips += a % 10; a = a div 10 }"])
def test_reductions_whose_loops_shrink_a_number_share_a_round(run, loop):
    assert rounds_with_a_loop(run, loop) <= 25


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/some_neighbouring_reductions_take_a_round_each.md")
def test_reductions_that_iterate_to_a_tolerance_share_a_round(run):
    newton = "var root = x; while abs(root * root - x) > 1e-6 { root = (root + x / root) / 2; trips += 1 }"
    assert rounds_with_a_loop(run, newton) <= 25


def test_a_list_that_is_made_unasked_changes_no_bit(run):
    """The list has 900 entries, and its layout is then the model for that of 0..1000."""
    text = """
        region Cells = [0..40_000]
        var observed: sparse [Cells] f64
        [k in 0..900] observed[44 * k] = k + 1
        print max(observed) < 0 and histogram(700, 0, 5)(observed)[0] > 0
        var x: [0..1000] f64
        [i in 0..1000] x = random(1, i) * 10.0^(i % 9)
        print "{sum(x):.17g} {norm(x):.17g}" """
    assert run(text, "-n", 3)[0] == run(text, "-n", 3, "--no-fusion")[0]


def test_a_sparse_array_that_cannot_be_listed_is_not_visited_unasked(run):
    assert run("""
        region R = [0..500_000]
        var A: sparse [R, R] f64 border 1
        [i in R] A[i, i] = 1
        print max(A) > 5 and sum(A@(0, 1)) > 0""", "-n", 2, prefix=["prlimit", "--cpu=40"])[0] == "false"


@pytest.mark.parametrize("region, second", [
    ("0..10^6, 0..10^6", "placed(A)[0]"), ("0..10^6, 0..10^6", "in_order(700)(A)[0]"), ("0..10^6, 0..10^6", "in_order(2)(A)[0]"),
    ("0..10^13 by 2", "top_k(2)(A)[0].value"), ("0..10^13 by 2", "top_k(300)(A)[0].value")])
def test_zeros_are_not_taken_one_by_one_unasked(run, region, second):
    assert run(f"""
        reduction placed(x: f64) commutative {{
          state {{ totals: f64[700] }}
          accumulate {{ totals[clamp(index % 700, 0, 699)] += x + 1 }}
          combine(right) {{ for j in 0..700 {{ totals[j] += right.totals[j] }} }}
        }}
        var A: sparse [{region}] f64
        [i in 0..1000] A[{"i, i" if "," in region else "2 * i"}] = -1
        print max(A) > 5 and {second} > 0""", "-n", 2, prefix=["prlimit", "--cpu=40"])[0] == "false"


# Partial results are combined locally, and never land on one process.

SAMPLES = """
    region Samples = [0..4_000_000]
    var a, b, v: [Samples] int
    [i in Samples] {
      a = if random(2, i) < 0.9 then 77 else random_int(3, i, 3000)
      b = if random(2, i) < 0.9 then 5 else random_int(4, i, 3000)
    }
    var h: [0..3000, 0..3000] int
"""


def test_a_common_bucket_is_added_up_before_it_is_sent(run):
    printed, finished = run(SAMPLES + "[Samples] h[a, b] += 1\nprint sum(h)", "-n", 8)
    assert printed == "4000000" and finished["max_received_bytes"] < 12 * MB


def test_histograms_of_sparse_columns_are_not_gathered(run, tmp_path):
    random = np.random.default_rng(0)
    places = random.integers(0, 2_000_000, 200_000), random.integers(0, 2, 200_000)
    scipy.sparse.save_npz(tmp_path / "A.npz", scipy.sparse.csr_matrix((random.random(200_000), places), shape=(2_000_000, 2)))
    assert run("""
        region Rays = [0..?]
        region Phases = [0..?]
        input A: [Rays, Phases] f64
        var h: [Phases] int[500_000]
        [j in Phases] h = histogram(500_000, 0, 1)[i in Rays](A[i, j])
        print sum[j in Phases](h[j][0])""", "-n", 32)[1]["max_received_bytes"] < 40 * MB


def test_the_elements_of_a_common_key_are_not_gathered(run):
    assert run("""
        region Picks = [0..8_000_000]
        region Stations = [0..10_000]
        var residual: [Picks] f64
        var station: [Picks] int
        [p in Picks] { residual = random(1, p); station = if random(2, p) < 0.9 then 77 else random_int(3, p, 10_000) }
        var worst: [Stations] (value: f64, index: int)[16]
        [Stations] worst = top_k(16)[Picks per station](residual)
        print worst[77][0].index""", "-n", 64)[1]["max_received_bytes"] < 25 * MB


def test_many_histograms_of_sparse_columns_send_their_entries(run):
    printed, finished = run("""
        var A: sparse [0..100_000, 0..2000] f64
        [k in 0..100_000] A[k, random_int(1, k, 2000)] = 0.5 + random(2, k) / 2
        var h: [0..2000] int[400]
        [j in 0..2000] h = histogram(400, 0, 1)[i in 0..100_000](A[i, j])
        print sum[j in 0..2000](h[j][0])""", "-n", 8)
    assert printed == "199900000" and finished["max_received_bytes"] < 2.5 * MB


def test_common_and_rare_keys_keep_their_order_and_bits_on_any_processes(run):
    """Key 0 has a state in every tile, keys 1 to 8 only where several tiles meet, and the rest have none."""
    text = """
        reduction digest(x: int) noncommutative {
          state { hash, power: int; total: f64; counts: int[61] }
          identity { power = 1 }
          accumulate { hash = 31 * hash + x; power *= 31; total += 1 / (1 + x); counts[x % 61] += 1 }
          combine(right) { hash = hash * right.power + right.hash; power *= right.power; total += right.total; counts += right.counts }
          finalize { return (hash = hash + counts[5], total = total) }
        }
        region Picks = [0..9000]
        var key: [Picks] int
        [p in Picks] key = if p % 2 == 0 then 0 else if p % 6 == 1 then 1 + random_int(1, p, 8) else random_int(2, p, 20_000)
        var found: [0..20_000] (hash: int, total: f64)
        [0..20_000] found = digest[p in Picks where p % 11 != 0 per key[p]](p)
        print sum[k in 0..20_000]((k + 1) * found[k].hash)
        for k in 0..9 { print "{found[k].total:.17g}" }"""
    printed = [run(text, "-n", processes, "--tiles", 13)[0] for processes in (1, 2, 3, 5, 13)]
    assert len(set(printed)) == 1
    assert printed[0].split()[0] == run(text, "-n", 1, "--tiles", 1)[0].split()[0]


# Nonzeros are balanced, and a process gets only the entries that it needs.


def test_crowded_rays_are_shared_out(run, tmp_path):
    random = np.random.default_rng(0)
    places = random.integers(0, 50_000, 1_600_000), random.integers(0, 20_000, 1_600_000)
    scipy.sparse.save_npz(tmp_path / "A.npz", scipy.sparse.csr_matrix((np.ones(1_600_000), places), shape=(50_000, 16_000_000)), compressed=False)
    assert run("""
        region Rays = [0..?]
        region Cells = [0..?]
        input A: [Rays, Cells] f64
        var m: [Cells] f64
        var e: [Rays] f64
        iterate k in 0..3 {
          [i in Rays] e = 1 - sum[c in Cells](A[i, c] * m[c])
          [c in Cells] m += 1e-6 * sum[i in Rays](A[i, c] * e[i])
          print norm(e)
        }""", "-n", 4, "--tiles", 32)[1]["nonzero_imbalance"] < 8


def test_a_loop_over_compressed_rows_gets_only_its_entries(run):
    assert run("""
        param n = 1200000
        region R = [0..n]
        var x, y: [R] f64
        var start: [0..n + 1] int
        var column: [0..3 * n] int
        var value: [0..3 * n] f64 = 2
        [i in R] x = random(1, i)
        [i in 0..n + 1] start = 3 * i
        [e in 0..3 * n] column = (e div 3 + 7 * (e % 3)) % n
        iterate k in 0..20 {
          [i in R] { var s = 0.0; for e in start[i]..start[i + 1] { s += value[e] * x[column[e]] }; y = s }
          x = y / max(y)
        }
        print sum(x)""", "-n", 8)[1]["max_received_bytes"] < 5 * 8 * 1200000


def test_a_much_read_entry_is_asked_for_once(run):
    text = SAMPLES + "[k in 0..3000] h[k * k % 3000, k] = k + 1\nh[77, 5] = 1\n[Samples] v = h[a, b]\nprint sum(v)"
    printed, finished = run(text, "-n", 8)
    assert finished["max_received_bytes"] < 12 * MB
    assert printed == run(text.replace("var h:", "var h: dense"), "-n", 2)[0]


# Sparse data is stored sparsely, however it is declared and built.

PRODUCT = "region R = [0..1000000]\nvar x, y: [R] f64 = 1\nvar A: [R, R] f64 {}\n[i in R] y = sum[j in R](A[i, j] * x[j])\nprint sum(y)"


@pytest.mark.parametrize("build, total", [
    ("= 0\n[i in 0..1000] A[i, i] = 2", "2000"),
    ("\n[i in 0..1000] A[i, i] = 2\n[i in 0..3, j in 0..3] A[i, j] = 2", "2012"),
    ("\nfor i in 0..1000 { A[i, i] = 2 }", "2000"),
    ("\nfor i in 0..1000 { [j in i..i + 3] A[i, j] = 2 }", "6000"),
    ("\n[R, R] A = sum[e in 0..1000 per (e, 2 * e)](1.0)", "1000")], ids=["from zero", "a block", "by elements", "by rows", "by key"])
def test_a_matrix_is_sparse_however_it_is_built(run, build, total):
    assert run(PRODUCT.format(build), "-n", 2)[0] == total


def test_a_band_visits_only_its_indices(run):
    """A visit to all 10^12 would never end, so the processor time is capped."""
    band = "\n[i in R, j in R where abs(i - j) <= 1] A = 2"
    assert run(PRODUCT.format(band), "-n", 2, prefix=["prlimit", "--cpu=40"])[0] == "5999996"


@pytest.mark.parametrize("text, total", [
    ("var K: sparse [0..10^6, 0..10^6] f64\nfor e in 0..5 { [i in 0..2, j in 0..2] K[e + i, e + j] += 1 }", "20"),
    ("var K: sparse [0..10^6, 0..10^6] f64\n[0..3, 0..3] K = 1", "9"),
    ("var K: sparse [0..10^12] f64\nK[3] = 1", "1")], ids=["element matrices", "a block", "an element"])
def test_a_small_store_leaves_a_sparse_array_sparse(run, text, total):
    assert run(text + "\nprint sum(K)", "-n", 2)[0] == total


def test_a_stencil_in_a_loop_leaves_a_vast_field_sparse(run):
    assert run("""
        region Earth = [0..30001, 0..20003, 0..1999]
        var energy: [Earth] int border 0
        [h in 0..5000] energy[unflatten(h * 1999 * 115001 + 9, Earth)] += h % 7
        for k in 0..2 { energy = energy + energy@(0, 0, 1) }
        print sum(energy)""", "-n", 2)[0] == str(4 * sum(h % 7 for h in range(5000)))


def test_a_product_with_a_vast_sparse_vector_needs_no_more_tiles(run):
    assert run("""
        region Earth = [0..3001, 0..2003, 0..1999]
        var seeds: sparse [Earth] int
        var slow: [Earth] int border 0
        var L: [0..50, Earth] int
        var t: [0..50] int
        [h in 0..5000] seeds[unflatten(h * 2400007, Earth)] += h % 7
        [h in 0..5000] L[h % 50, unflatten(h * 2400007, Earth)] += 2
        slow = seeds
        for k in 0..2 { slow = slow + slow@(0, 1, 0) }
        [p in 0..50] t = sum[c in Earth](L[p, c] * slow[c])
        print sum(t)""", "-n", 2)[0] == str(sum(2 * (h % 7) for h in range(5000)))
