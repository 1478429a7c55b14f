"""Spellings that would be scalar loops or extra passes, and what `tessel explain` says of loops that stay scalar."""

import json
import re
from pathlib import Path

import pytest

from support import SANITIZED

HEAD = """param n = 9, m = 70, trips = 3, on = true
region Grid = [0..n, 0..m]
var a, b, out: [Grid] f64 border 0
var z: [Grid] c128
var table: [0..64] f64
[(i, j) in Grid] { a = (i * 37 + j * 11) % 17 / 8 - 1; b = (i + j) % 5 - 2 }
[k in 0..64] table = k / 4
fn steps(x: f64) -> f64 {
  if x < -0.5 { return 0 }; if x < 0 { return x * x }; if x < 0.25 { return 2 * x }; if x < 0.5 { return 1 - x }
  return x / 3
}
fn taper(x: f64) -> f64 { if abs(x) > 0.8 { return 0 }; return cos(x) }
fn root(x: f64) -> f64 { var r = 1.0; for k in 0..trips { r = (r + x / r) / 2 }; return r }
fn gcd(x: int, y: int) -> int { var (u, v) = (x, y); while v != 0 { (u, v) = (v, u % v) }; return u }
fn halvings(x: int) -> int = if x < 1 then 0 else 1 + halvings(x div 2)
reduction log_sum(x: f64) commutative {
  state { top, total: f64 }
  accumulate { if x > top { total = total * exp(top - x) + 1; top = x } else { total += exp(x - top) } }
  combine(r) { let both = max(top, r.top); total = total * exp(top - both) + r.total * exp(r.top - both); top = both }
  finalize { return round(1e6 * (top + log(total))) }
}
"""
LINE = HEAD.count("\n") + 1
HAS_AVX2 = " avx2 " in Path("/proc/cpuinfo").read_text()


def in_loop(body):
    return f"{HEAD}iterate step in 0..2 {{ {body} }}\nprint sum(int(1e6 * out)), sum(int(1e6 * real(z)))\n"


def scalar_loops(tessel, body, *options):
    text = tessel("explain", tessel.write(in_loop(body)), *options).stdout
    return re.findall(rf"line {LINE} +(.*)", text.partition("Loops that take one index at a time")[2])


@pytest.mark.skipif(not HAS_AVX2, reason="lesser processors have fewer vector instructions")
@pytest.mark.parametrize(
    "body",
    [
        "out = steps(a)",
        "out = taper(a)",
        "out = root(a + 2)",
        "out = if on then sin(a) else a",
        "[Grid where b > 0] out = tanh(a)",
        "[Grid where b > 0] z = complex(a, b)",
        "[Grid] { if a > 0.5 { out = 1 } else if a > 0 { out = b } else if a > -0.5 { out = a } else { out = 0 } }",
        "[Grid] { var x = a + 2; while x < 9 { x *= 1.5 }; out = x }",
        "[(i, j) in Grid] out = sort(a[i, j - 2..j + 3])[2]",
        "[j in 0..m] out[0, j] = log_sum[i in 0..n](a[i, j])",
    ],
)
@pytest.mark.skipif(SANITIZED, reason="a sanitizer's kernels have no vectors")
def test_it_runs_in_vectors(tessel, body):
    assert scalar_loops(tessel, body, "--vectors") == []


@pytest.mark.parametrize(
    "body, why",
    [
        ("out = gcd(int(8 * a), 24)", "`gcd` has a loop of unknown length"),
        ("out = halvings(int(8 * a))", "`halvings` is recursive"),
        ("out = a^trips", "whole power"),
        ("[0..64] table = max[Grid per int(b) + 2](a); out[0, 0] = table[1]", "two elements may have one key"),
        ("out[0, 0] = histogram(20, -1, 1)(a)[3]", "picks elements of its state"),
    ],
)
def test_a_scalar_loop_is_named_with_its_cause(tessel, body, why):
    evident = scalar_loops(tessel, body)
    assert len(evident) == 1 and why in evident[0]
    assert evident[0] in scalar_loops(tessel, body, "--vectors")


@pytest.mark.parametrize(
    "body",
    [
        "[Grid] { if a > 0 { let q = a * b; let r = q * q; out = q + r } else { out += 1 } }",
        "[(i, j) in Grid] { var q = 0.0; for d in -1..2 { for e in -1..2 { q += a[i + d, j + e] } }; out += q }",
        "[Grid] { let q = int(a * 8) + 9; let r = table[q]; out += r * b }",
    ],
)
def test_a_block_is_one_pass_that_stores_only_its_result(tessel, means_the_same, body):
    program = tessel.write(in_loop(body))
    assert json.loads(tessel("explain", program, "--json").stdout)["loops"][0]["passes"] == 1
    usual = tessel("explain", program).stdout.partition("iterate")[2].partition("else")[0]
    assert set(re.findall(r"store `(\w+)`", usual)) == {"out"}
    means_the_same(in_loop(body))


def test_a_clamped_subscript_is_a_shift(tessel, means_the_same):
    text = in_loop("[(i, j) in Grid] out += a[max(i - 1, 0), min(m - 1, j + 1)] - b[min(i + 1, n - 1), max(0, j - 1)]")
    assert "look up" not in tessel("explain", tessel.write(text)).stdout
    means_the_same(text)
    means_the_same(text.replace("n = 9, m = 70", "n = 1, m = 1"))


def test_a_key_that_is_fixed_down_a_column_is_applied_to_its_state(tessel, means_the_same):
    text = in_loop("[0..64] table = sum[(i, j) in Grid where j != 3 per j div 2](a); [k in 0..64] out[0, k] = k * table[k]")
    assert "sum along dimensions" in tessel("explain", tessel.write(text)).stdout
    means_the_same(text)


def test_a_mask_that_equates_a_label_with_the_index_is_a_key(tessel, means_the_same):
    text = in_loop("[k in 1..30 by 2] table = max[Grid where b != 1 and k == int(40 * a)](b); [k in 0..64] out[0, k] = clamp(table[k], -9, 9) * k")
    assert "max by key" in tessel("explain", tessel.write(text)).stdout
    means_the_same(text)


def test_a_sum_over_components_is_written_out(tessel, means_the_same):
    text = in_loop("var v: [Grid] f64[3]; [Grid] v = [a, b, 1]; [c in Grid] out = sum[d in 0..3](v[c][d] * d)")
    assert "along dimensions" not in tessel("explain", tessel.write(text)).stdout
    means_the_same(text)


def test_the_interior_of_a_row_has_no_test_of_its_border(tessel):
    text = in_loop("[(i, j) in Grid] out += if j == 0 or j == m - 1 then 0 else real(z[i, j - 1] + z[i, j + 1])")
    nests = tessel("explain", tessel.write(text), "--dump-ir").stdout.partition("== loop nests")[2]
    interior = nests.partition("in the interior")[2].partition("which is where")[0]
    assert "within" in nests and "load" in interior and "within" not in interior


def test_a_wrong_guess_about_the_interior_does_not_reach_the_other_body(means_the_same):
    means_the_same(in_loop("[j in 0..m] out[0, j] = sum[i in 0..n where i < 2](if j > 0 then a[i, j] else 1)"))


SCATTERS = "[Grid] {{ let k = int(8 * a) + 9; table[k] += a; table[k + 1] += b; table[2 * k] {} }}; [k in 0..64] out[0, k] = k * table[k]"


@pytest.mark.parametrize("last, tables", [("+= a * b", 1), ("-= a", 2), ("+= table[k]", None)])
def test_scatters_to_one_array_share_a_table(tessel, means_the_same, last, tables):
    text = in_loop(SCATTERS.format(last))
    assert not tables or tessel("explain", tessel.write(text)).stdout.count("sum by key") == tables
    means_the_same(text)


def test_a_shared_table_has_the_same_bits_whatever_shares_its_pass(tessel):
    body = "out = a + step; print sum(out); " + SCATTERS.format("+= sin(a + b)").replace("+= a;", "+= a / 3;")
    program = tessel.write(in_loop(body) + "print table[9], table[10], table[12], table[16]")
    run = ["run", program, "--set", "n=300", "--set", "m=500", "--tiles", 2]
    assert len({tessel(*run, *options).stdout for options in (["-n", 1], ["-n", 2, "--no-fusion"])}) == 1


def test_a_shared_table_has_room_if_it_lists_its_elements(tessel):
    program = tessel.write("""var x: [0..300000] f64
[i in 0..20000] { let k = i * i % 299990; x[k] += i; x[k + 1] += 2 * i; x[k + 7] += 3 * i }
print sum[i in 0..300000](x * (i % 11))""".replace("f64", "f64 = 1"))
    assert tessel("explain", program).stdout.count("sum by key") == 1
    assert tessel("run", program, "-n", 2, "--tiles", 4).stdout == tessel("run", program, "--interpret").stdout


def test_the_code_for_many_remainders_grows_no_faster_than_the_formula(tessel):
    def program(count):
        terms = " + ".join(f"(i * {k} + {k} % n) % n" for k in range(2, 2 + count))
        return tessel.write(f"param n = 7\nvar a: [0..100] int\n[i in 0..100] a = {terms}\nprint a")

    few, many = (len(tessel("explain", program(count), "--kernels").stdout) for count in (20, 40))
    assert many < 2.2 * few
    assert tessel("run", program(20), "-n", 2).stdout == tessel("run", program(20), "--interpret").stdout
