"""Loops and functions that read large arrays at subscripts of their own get only the elements that they read.

One process has nothing to fetch, so it runs on whole copies, and shows what the bits must be.
"""

import signal
import subprocess

import pytest

from support import events_in

VECTOR = 8 * 200_000
# The workers of one machine would share one copy, and send nothing.
APART = ["-n", 4, "--simulate-machines", 4, "--checkpoint", "off"]

ROWS = """
param n = 200000
param trips = 6
region R = [0..n]
var x, y: [R] f64
var start: [0..n + 1] int
var column: [0..3 * n] int
var value: [0..3 * n] f64
var block: [R, 0..2] f64
var edged: [5..n + 5] f64 border 7
[i in R] x = random(1, i)
[i in 0..n + 1] start = 3 * i
[e in 0..3 * n] { column = (e div 3 + 7 * (e % 3)) % n; value = 1 + random(2, e) }
[i in 5..n + 5] edged = 1 + i % 5

fn term(e: int) -> f64 {
  if value[e] > 5 { return 0 }
  return value[e] * x[column[e]]
}
fn row(i: int) -> f64 {
  var s = 0.0
  for e in start[i]..start[i + 1] { s += term(e) }
  return s
}

iterate k in 0..trips {
  STEP
  x = y / max(y)
}
print "{sum(x):.17g}"
"""

STEPS = {
    "while": "[i in R] { var s = 0.0; var e = start[i]; while e < start[i + 1] { s += value[e] * x[column[e]]; e += 1 }; y = s }",
    "nested functions": "[i in R] y = row(i)",
    "under a mask": "[i in R where i % 3 != 1] y += if i > 5 then row(i - 5) else 1",
    "in a reduction": "let most = max[i in R](row(i))\ny = x + most",
    "changing columns": "[e in 0..3 * n] column = (column + 11 * k) % n\n[i in R] y = row(i)",
    "one long row": "[i in R] { var s = 0.0; for e in 0..(if i == 9 then 5000 else 2) { s += x[(i + 37 * e) % n] }; y = s }",
    "two vectors": "[i in R, j in 0..2] block = x[i] + j\n"
                   "[i in R, j in 0..2] { var s = 0.0; for e in start[i]..start[i + 1] { s += block[column[e], j] }; wide = s }\n"
                   "[i in R] y = wide[i, 0] * wide[i, 1]",
    "a zero would fail": "[i in R] { var s = 0.0; for e in start[i]..start[i + 1] { assert edged[column[e]] > 0; s += x[column[e]] }; y = s }",
    "a zero would loop": "[i in R] { var s = edged[(i + 9) % n + 5 * (i % 2)]; var j = i; while s < 20 { s += edged[j + 40] * s; j += 1 }; y = s + x }",
}


def program(tessel, step):
    matrix = "var twice: sparse [R, R] f64\n[i in R] twice[i, i] = 2\n" if "twice" in step else ""
    text = ROWS.replace("iterate", matrix + "iterate").replace("STEP", step)
    return tessel.write(text.replace("var block:", "var block, wide:"))


@pytest.mark.parametrize("step", STEPS.values(), ids=STEPS)
def test_only_what_is_read_travels(tessel, step):
    command = ["run", program(tessel, step), "--tiles", 8]
    printed = tessel(*command, *APART, "--threads", 2, "--events", "events").stdout
    assert events_in(tessel.directory / "events", "finished")[-1]["max_received_bytes"] < VECTOR / 2
    assert printed == tessel(*command, "-n", 1).stdout


def test_a_loop_that_calls_c_fetches_and_gives_it_only_true_values(tessel):
    source = tessel.directory / "inverse.c"
    source.write_text("#include <stdlib.h>\ndouble inverse(double x) { if (x == 0) abort(); return 1 / x; }\n")
    library = source.with_suffix(".so")
    subprocess.run(["gcc", "-shared", "-fPIC", source, "-o", library], check=True)
    step = "[i in R] { var s = 0.0; for e in start[i]..start[i + 1] { s += inverse(x[column[e]]) }; y = s }"
    text = f'extern fn inverse(x: f64) -> f64 from "{library}"' + ROWS.replace("STEP", step)
    command = ["run", tessel.write(text), "--tiles", 4]
    printed = tessel(*command, *APART, "--events", "events").stdout
    assert events_in(tessel.directory / "events", "finished")[-1]["max_received_bytes"] < VECTOR / 2
    assert printed == tessel(*command, "-n", 1).stdout


def test_large_results_are_not_stored_to_spare_a_small_copy(tessel):
    program = tessel.write("""
        region R = [0..100_000]
        var x: [R] f64 = 1
        fn spectrum(i: int) -> f64[1000] {
          var s: f64[1000]
          for k in 0..2 { s[(i + k) % 1000] += x[(7 * i + k) % 100_000] }
          return s
        }
        print sum[i in R](spectrum(i))[3]""")
    assert tessel("run", program, "-n", 2, "--events", "events").stdout == "200\n"
    # The results would take 800 MB, and a round of their own.
    assert events_in(tessel.directory / "events", "finished")[-1]["rounds"] == 1


def chain(links):
    return f"[i in R] {{ var j = i; for hop in 0..(if i == 0 then {links} else 1) {{ j = (column[3 * j + 1] + 50021) % n }}; y = 1 + j }}"


SPARSE = "var A: sparse [R, R] f64\n"
ROW_SUMS = "\n[i in R] y = sum[j in R](A[i, j])"
NEEDING_LITTLE = {
    "long chain": chain(300),
    "many chains": "[i in R] { var j = i; for hop in 0..30 + i % 2 { j = column[3 * j + 1] }; y = 1 + j }",
    "many reads": "[i in R] { var s = 0.0; for e in 0..40 + i % 2 { s += x[(i + e) % n] }; y = s }",
    "many reads of a few": "[i in R] { var s = 0.0; for e in 0..30 + i % 2 { s += x[i % 50 + 6007 * e] }; y = s }",
    "in a sparse store": SPARSE + "[i in R] A[i, i] = row(i)" + ROW_SUMS,
    "in the mask of a sparse store": "var v: sparse [R] f64\n[i in R where row(i) > 4] v = 1\ny = x + v",
    "in a nested reduction": "[i in R] y = max[a in 0..2](sum[b in 0..20](row((i + a + b) % n)))",
    "in a product": "[i in R] y = sum[j in R](twice[i, j] * row(j))",
}


@pytest.mark.parametrize("step", NEEDING_LITTLE.values(), ids=NEEDING_LITTLE)
def test_no_loop_that_needs_little_takes_a_whole_copy(tessel, step):
    test_only_what_is_read_travels(tessel, step)


def test_nor_does_a_band_of_a_vast_matrix(tessel):
    step = SPARSE + "[i in R, j in R where abs(i - j) <= 1] A = row(j)" + ROW_SUMS
    command = ["run", program(tessel, step), "--tiles", 4]
    printed = tessel(*command, *APART, "--events", "events").stdout
    # The band lies on two of the four tiles, so more must travel than elsewhere. Copies would be ten vectors.
    assert events_in(tessel.directory / "events", "finished")[-1]["max_received_bytes"] < 2 * VECTOR
    assert printed == tessel(*command, "-n", 1).stdout


def test_a_call_in_a_reduction_inside_a_reduction_fetches(tessel):
    test_only_what_is_read_travels(tessel, "[i in R] y = max[a in 0..trips - 4](sum[b in 0..trips - 3](row((i + a + b) % n)))")


def test_a_very_long_chain_of_reads_ends_on_whole_copies(tessel):
    command = ["run", program(tessel, chain(100_000)), "--tiles", 4]
    printed = tessel(*command, *APART, "--events", "events").stdout
    assert events_in(tessel.directory / "events", "finished")[-1]["rounds"] < 400
    assert printed == tessel(*command, "-n", 1).stdout


@pytest.mark.parametrize("chains, links", [(1, 200), (60, 100)])
def test_chains_that_keep_changing_cost_little_more_than_a_copy(tessel, chains, links):
    """As rays do, in a model that each iteration improves."""
    command = ["run", tessel.write(f"""
        param n = 600_000
        var next: [0..n] int
        var ends: [0..{chains}] int
        [i in 0..n] next = int(n * random(1, i))
        fn walk(from: int) -> int {{ var j = from; for link in 0..{links} {{ j = next[(j + link) % n] }}; return j }}
        iterate k in 0..20 {{ [i in 0..{chains}] ends = walk(ends + 100 * k + i) }}
        print sum(ends)"""), "--tiles", 4]
    printed = tessel(*command, *APART, "--events", "events").stdout
    finished = events_in(tessel.directory / "events", "finished")[-1]
    assert finished["rounds"] < 400 and finished["max_received_bytes"] < 6 * VECTOR
    assert printed == tessel(*command, "-n", 1).stdout


def test_a_loop_that_reads_everything_soon_takes_a_copy(tessel):
    step = "[i in R] { var s = 1.0; for e in 0..(if i % 1000 == 0 then n else 1) { s += x[e] }; y = s }"
    command = ["run", program(tessel, step), "--tiles", 4]
    printed = tessel(*command, *APART, "--events", "events").stdout
    finished = events_in(tessel.directory / "events", "finished")[-1]
    assert finished["rounds"] < 20 and finished["max_received_bytes"] < 6 * VECTOR
    assert printed == tessel(*command, "-n", 1).stdout


@pytest.mark.parametrize("spoil, value", [
    ("column[3 * n - 1] = n", "1 div column[3 * i] + row(i)"),
    ("column[3 * n - 1] = n", "row(i) + 1 div column[3 * i]"),
    ("", "1 div column[3 * i] + halvings(i)")], ids=["before the call", "after the call", "before an endless call"])
def test_a_call_that_fetches_does_not_overtake_an_error(tessel, spoil, value):
    step = f"{spoil}\ncolumn[30] = 0\n[i in R where i > 0] y = {value}"
    halvings = "fn halvings(i: int) -> int { var k = column[3 * i]; while k % 2 == 0 { k = k div 2 }; return k }\n"
    text = ROWS.replace("STEP", step).replace("iterate", halvings + "iterate")
    for options in (["--interpret"], ["-n", 4], APART, ["-n", 1], ["-n", 1, "--tiles", 4]):
        error = tessel("run", tessel.write(text), *options, status=1, prefix=["prlimit", "--cpu=40"]).stderr
        assert "division by zero" in error and "at index 10" in error.replace("(", "")


def test_the_first_failure_is_reported_though_it_waits_for_a_fetch(tessel):
    step = "column[3 * n - 1] = n\ncolumn[300] = -1\n[i in R] y = row(if i == 2 then n - 1 else i)"
    errors = [tessel("run", program(tessel, step), "--tiles", 4, *where, status=1).stderr for where in (["-n", 1], ["-n", 4], APART)]
    assert all("200000 is not in 0..200000" in error and "at index 2" in error.replace("(", "") for error in errors)


def test_a_resumed_job_fetches_afresh(tessel):
    events = tessel.directory / "events"
    command = ["run", program(tessel, STEPS["nested functions"]), "--tiles", 4, "--set", "n=20000", "--set", "trips=3000"]
    undisturbed = tessel(*command, "-n", 1).stdout
    command += ["--simulate-machines", 2, "--job", "job", "--events", events]
    first = tessel.start(*command, "-n", 4)
    first.wait_for_event(events, "saved", lambda event: event["iteration"] > 0)
    first.signal(signal.SIGINT)
    first.wait(75)
    assert tessel(*command, "-n", 2, "--allow-resize").stdout == undisturbed
    assert events_in(events, "resumed")[-1]["iteration"] > 0
