"""What the passes achieve, as `tessel explain` tells it. tests/language checks what programs mean."""

import json
import re

import pytest

from support import ROOT, SANITIZED, events_in

GRID = """
param n = 20
region Grid = [0..n, 0..n]
var a, b, c: [Grid] f64 border 0
var total = 0.0
"""
OPERATOR = """
region Rows = [0..?]
region Columns = [0..?]
input A: [Rows, Columns] f64
var x: [Columns] f64
var u, w: [Rows] f64
"""


def in_loop(body, declarations=GRID, results="a, b, c"):
    return f"{declarations}\niterate k in 0..10 {{\n{body}\n}}\noutput {results}\n"


def trip(tessel, program, *options):
    """Gives the rounds and passes of an iteration."""
    (loop,) = json.loads(tessel("explain", program, "--json", *options).stdout)["loops"]
    return loop["rounds"], loop["passes"]


def explained(tessel, text):
    return tessel("explain", tessel.write(text)).stdout


def test_a_mask_that_compares_indices_bounds_the_rows_of_fused_sums(tessel):
    band = "sum[(i, j) in Grid where abs(i - j) < 3]"
    assert tessel("explain", tessel.write(GRID + f"print {band}(a), {band}(b)"), "--dump-ir").stdout.count("only where") == 2


def test_the_main_job_takes_one_round_and_one_pass_over_the_grid_or_else_two_and_one_reading(tessel):
    program = ROOT / "examples/tomography.tsl"
    loops = json.loads(tessel("explain", program, "--json").stdout)["loops"]
    assert [loop["rounds"] for loop in loops] == [1, 2]
    one, two = (text.split(" if\n")[0] for text in tessel("explain", program).stdout.split("iterate:")[1:])
    assert one.count("one pass over Grid") == 1 and two.count("one pass over Grid") == 2
    assert "in one reading" in two


def test_the_main_job_touches_its_model_in_every_second_sweep(tessel):
    text = tessel("explain", ROOT / "examples/tomography.tsl").stdout
    assert text.count("store `m`; on every second trip") == 1 and "two factors travel" not in text


WAVE = "[Grid] b = 2 * a - b + 0.1 * (a@(0,1) + a@(0,-1))\n(a, b) = (b, a)\n[Grid] c = max(c, abs(a))\n"


@pytest.mark.parametrize(
    "rest, is_put_off",
    [
        ("", True),
        ("total += sum(c)", True),
        ("if k % 4 == 0 { print sum(c) }", True),
        ("if sum(a) > 9 { break }", True),
        ("print sum(c)", False),
        ("if sum(c) > 9 { break }", False),
        ("if sum(a) > 9 { print sum(c) }", False),
    ],
)
def test_an_update_is_put_off_only_while_nothing_waits_for_it(tessel, rest, is_put_off):
    text = explained(tessel, in_loop(WAVE + rest) + "print total")
    assert ("store `c`; on every second trip" in text) == is_put_off


@pytest.mark.parametrize("first", ["var v: [Grid] f64\nv = a + b\ntotal += sum(v)\nc += v", "c = a + b\ntotal += sum(c)\nc += c * a"])
def test_an_update_from_values_in_registers_is_not_put_off(tessel, first):
    assert "second trip" not in explained(tessel, in_loop(first) + "print total")


def test_explain_tells_of_a_product_that_sends_two_factors(tessel):
    textbook = ROOT / "bench/tomography_textbook.tsl"
    assert "while `w` is steady, a copy of the matrix may hold it" in tessel("explain", textbook).stdout
    assert "two factors travel" in tessel("explain", tessel.write(textbook.read_text().replace("* w[i] *", "* abs(w[i]) *"))).stdout


def test_the_textbook_form_never_stores_q(tessel):
    text = tessel("explain", ROOT / "bench/tomography_textbook.tsl").stdout
    assert "2 rounds" in text and "`q`" not in text


@pytest.mark.parametrize(
    "body, rounds, passes",
    [
        ("a = b + 1; c = a * 2; total += sum(c)", 1, 1),
        ("let s = sum(a); b = b + 1; let t = max(b); total += s + t", 1, 1),
        ("let s = sum(a); total += sum(a - s)", 2, 2),
        ("let s = sum(a); let t = sum[i in 0..n](i); total += s + t", 1, 2),
        ("a = a + b; c = a@(1, 0) + a@(-1, 0)", 0, 1),
        ("c = a@(1, 0) + c; a = c + b", 0, 1),
        ("a += b@(1, 0) - b; b += a - a@(-1, 0); c += b@(0, 2); total += sum(c * c@(1, 1))", 1, 1),
        ("a = a@(1, 0) + a@(-1, 0)", 0, 1),
        ("a = a@(1, 0) + a@(-1, 0); total += sum(a * a)", 1, 1),
        ("c = a@(1, 0) - b; b = a; a = c; c = 0", 0, 2),
        ("total += a[1, k] + b[k, 4] + sum(c)", 1, 3),
        ("let s = sum(a * a@(1, 0)); a = b + s * a", 1, 1),
    ],
    ids=[
        "a producer and its reduction",
        "past an unrelated statement",
        "a dependent reduction",
        "two regions",
        "through a stencil",
        "over a stencil's input",
        "a chain of stencils",
        "a stencil in place",
        "a stencil in place and its reduction",
        "time levels",
        "single elements",
        "across the loop's back edge",
    ],
)
def test_rounds_and_passes(tessel, body, rounds, passes):
    assert trip(tessel, tessel.write(in_loop(body) + 'print "{total}"')) == (rounds, passes)


STENCIL = """
fn around<R>(u: [R] f64) -> [R] f64 = u@(1, 0) + u@(-1, 0) + u@(0, 1) + u@(0, -1)
"""


@pytest.mark.parametrize(
    "body",
    [
        "a += 0.1 * around(a)",
        "a += 0.1 * around(a) - around(b)",
        "[(i, j) in Grid where (i + j + k) % 2 == 0] a = (b + around(a)) / 4",
        "[Grid where a@(1, 0) > 0] a = a@(0, 1)",
        "[shrink(Grid, 1)] { a += around(c); b -= around(c) }",
    ],
)
def test_a_stencil_from_a_function_takes_one_pass(tessel, body):
    assert trip(tessel, tessel.write(in_loop(body, GRID + STENCIL))) == (0, 1)


def test_the_librarys_cg_takes_two_passes_over_a_stencil(tessel):
    program = "import solvers" + GRID + "fn apply(u: [Grid] f64) = 2 * u - u@(1, 0) - u@(-1, 0)\n"
    assert trip(tessel, tessel.write(program + "print cg(apply, b, a)")) == (2, 2)


def test_a_recursive_function_smooths_in_one_pass(tessel):
    steps = tessel("explain", ROOT / "examples/multigrid.tsl").stdout.split("Steps of `v_cycle`")[1]
    assert steps.split(" loop\n")[-1].count("one pass") == 1


def test_reductions_in_different_functions_share_a_round(tessel):
    functions = """
fn energy(x: [Grid] f64) -> f64 { let squares = x * x; return sum(squares) }
fn peak(x: [Grid] f64) -> f64 = max(abs(x))
"""
    program = in_loop("total += energy(a) + peak(b)", GRID + functions) + 'print "{total}"'
    assert trip(tessel, tessel.write(program)) == (1, 1)
    assert "squares" not in explained(tessel, program)


def test_an_array_is_listed_once_although_its_statements_have_two_versions(tessel):
    text = tessel("explain", ROOT / "examples/sparse_inversion.tsl", "--all").stdout
    assert text.count(" ahead: f64") == 1


def test_only_the_version_for_sparse_inputs_is_explained_unless_all_are_asked_for(tessel):
    text = tessel("explain", ROOT / "examples/sparse_inversion.tsl").stdout
    assert text.count("iterate:") == 2 and "else" not in text and "--all" in text


def test_a_round_says_what_ended_it(tessel):
    text = explained(tessel, in_loop("let s = sum(a)\ntotal += sum(a - s)") + 'print "{total}"')
    assert "the reduction at line 9 waits for the result of line 8" in text


def test_a_checkpoint_leaves_out_what_the_next_iteration_overwrites(tessel):
    text = explained(tessel, in_loop("b = exp(a)\na = b@(1, 0) / sum(b)", results="a"))
    assert "what changed of `a`\n" in text


@pytest.mark.parametrize("between, joined", [("", True), ("w = w + 1", True), ("w = w + sum(u)", False)])
def test_both_products_share_a_reading_unless_the_weights_are_not_yet_known(tessel, between, joined):
    body = f"""[i in Rows] u = sum[j in Columns](A[i, j] * x[j])
{between}
[j in Columns] x = sum[i in Rows](w[i] * A[i, j] * u[i])"""
    assert ("in one reading" in explained(tessel, in_loop(body, OPERATOR, "x"))) == joined


def test_a_damaged_cache_is_built_again(tessel, tmp_path):
    tessel.environment["TESSEL_CACHE"] = str(tmp_path / "cache")
    program = tessel.write('print "{sum[i in 0..10](i)}"')
    assert tessel("run", program).stdout == "45\n"
    cached = [path for path in (tmp_path / "cache").rglob("*") if path.is_file()]
    assert cached
    for path in cached:
        path.write_bytes(path.read_bytes()[:100] + b"damage" + path.read_bytes()[106:])
    assert tessel("run", program).stdout == "45\n"


def test_changing_a_parameter_needs_no_compiler(tessel):
    program = tessel.write('param n = 1\nprint "{sum[i in 0..n](i)}"')
    tessel("run", program)
    tessel.environment["TESSEL_CXX"] = "no-such-compiler"
    assert tessel("run", program, "--set", "n=5").stdout == "10\n"


@pytest.mark.parametrize("ending, version", [("npy", "dense"), ("npz", "sparse")])
def test_a_program_is_compiled_for_the_formats_of_its_inputs(tessel, ending, version):
    (tessel.directory / f"A.{ending}").touch()
    text = explained(tessel, OPERATOR + "print sum(A * A)")
    assert ("visiting where" in text) == (version == "sparse")


def test_the_ir_is_printed_after_each_pass(tessel):
    text = tessel("explain", tessel.write(in_loop("let d = a + b; c = 2 * d; total += sum(c)")), "--dump-ir").stdout
    sections = dict(part.split("\n", 1) for part in ("\n" + text).split("\n== ")[1:])
    assert "2 * d#" in sections["after lowering"] and "2 * (a#" in sections["after substitute_arrays"]
    assert "load a#" in sections["loop nests"] and "accumulate sum" in sections["loop nests"]


def test_the_profile_lists_every_line_of_a_fused_loop(tessel):
    lines = ["let d = a@(1, 0) + a@(-1, 0)", "let e = 3 * d + b", "c = e * e + c", "total += sum(c)"]
    profile = tessel("run", tessel.write(in_loop("\n".join(lines), GRID.replace("20", "900"))), "--profile").stderr
    assert all(line in profile for line in lines)


def last_ir(tessel, text):
    """The IR after the last pass that changed it, and the loop nests."""
    sections = tessel("explain", tessel.write(text), "--dump-ir").stdout.split("\n== ")
    return [part for part in sections[:-1] if "no change" not in part][-1], sections[-1]


def test_leapfrog_stores_over_the_level_that_is_dying(tessel):
    body = "let next = 2 * a - b + a@(1, 0) + a@(-1, 0); b = a; a = next"
    program, nests = last_ir(tessel, in_loop(body, results="a, b"))
    assert "store b#" in nests and "store next#" not in nests
    assert "Declare" not in program.split("repeat")[1]


def test_a_direction_that_is_an_argument_is_served_by_ghosts(tessel):
    slope = "direction X = (1, 0)\nfn slope(p: [Grid] f64, d: (int, int)) -> [Grid] f64 = p@(2 * d) - p@(-d)"
    text = explained(tessel, in_loop("b = slope(a, X)", GRID + slope))
    assert "ghosts (1, 0) below and (2, 0) above" in text and "fetches" not in text


def test_a_loop_is_split_around_what_cannot_be_vectorised(tessel):
    extern = 'extern fn j0(x: f64) -> f64 from "libm.so.6"'
    nests = last_ir(tessel, in_loop("b = exp(a) * cos(a + k); c = j0(a)", GRID + extern))[1].split("nest of")
    assert not any("j0" in nest and "exp" in nest for nest in nests)


def test_a_recurrence_along_rows_takes_one_pass(tessel):
    body = "for t in 0..n { [r in 0..n] a[r, t] = b[r, t] + 0.9 * a[r, t - 1] }"
    assert trip(tessel, tessel.write(in_loop(body))) == (0, 1)


def test_an_array_that_is_read_at_a_stride_is_computed_only_there(tessel):
    body = "let d = a + a@(1, 0); [(i, j) in [0..n div 2, 0..n div 2]] b[i, j] += d[2 * i, 2 * j]"
    assert trip(tessel, tessel.write(in_loop(body))) == (0, 1)


def test_an_element_that_a_loop_does_not_change_costs_it_no_round(tessel):
    assert trip(tessel, tessel.write(in_loop("let s = a[1, 2]; b += s * k"))) == (0, 1)
def test_a_compiler_that_is_too_old_is_no_bug_in_tessel(tessel, tmp_path):
    compiler = tessel.write('#!/bin/sh\nexec g++ "$@" -std=c++17\n', "old-g++")
    compiler.chmod(0o755)
    result = tessel("run", tessel.write("print 1"), env={"TESSEL_CXX": str(compiler), "TESSEL_CACHE": str(tmp_path / "cache")}, status=1)
    assert "cannot compile C++20" in result.stderr


SLOW = """param lag = 2
var row: [0..n] f64
"""


def warnings_of(tessel, body, n):
    program = tessel.write(in_loop(body, GRID + SLOW) + "print total")
    return json.loads(tessel("explain", program, "--set", f"n={n}", "--json").stdout)["warnings"]


@pytest.mark.parametrize(
    "body, problem",
    [
        ("a = b@(k, 0) + a", "is not known beforehand"),
        ("a = b@(lag, 0) + b@(1, 0) + a", "is not known beforehand"),
        ("a = b@(lag * n div 5, 0) + a", "is not known beforehand"),
        ("for t in 0..n * n { [i in 0..2] a[i, t % n] += a[1, 2] }", "does so little"),
        ("for t in 0..n { [r in 0..n] a[r, t] = a[r - 1, t - 1] }", "down the columns"),
        ("var p: [0..n * n, 0..3] f64 = 1; p[0, k % 3] = k; total += sum(p)", "whole vectors"),
        ("var p: [0..n * n, 0..12] f64 = 1; for t in 0..50 { p[0, t % 12] = t; total += sum(p * p) }", "whole vectors"),
        ("[(i, j) in Grid] a += b[j, i]", "down the columns"),
        ("[(i, j) in Grid where (i * j) % 7 == 0] a = exp(exp(a) * log(b)) / exp(b) + log(a)", "where the mask is false"),
        ("var e: [Grid] f64; [(i, j) in [0..n by 3, 0..n]] e = b; a += e", "with zeros"),
        ("for t in 0..n * n { total = sin(total + t) }; a += total", "scalar code"),
    ],
)
def test_a_slow_path_is_warned_of_with_its_cure_if_it_matters(tessel, body, problem):
    assert any(problem in warning["problem"] and warning["cure"] for warning in warnings_of(tessel, body, 3000))
    assert warnings_of(tessel, body, 4) == []


def test_a_slow_path_that_is_a_small_share_of_the_work_is_not_warned_of(tessel):
    assert warnings_of(tessel, "[i in 0..n] row += a[i, 0]; a = exp(sin(a) * cos(b))", 3000) == []


def test_a_shift_that_is_a_parameter_copies_no_array(tessel):
    assert warnings_of(tessel, "a = b@(lag, 0) + a", 3000) == []
    program = tessel.write("""param lag = 1
var x: [0..5000, 0..5000] f64 border 0 = 1
x[5, 5] = 2
print sum(x@(0, -lag) * x@(lag, 0))""")
    tessel("run", program, "-n", 1, "--set", "lag=100", "--events", "events")
    (finished,) = events_in(tessel.directory / "events", "finished")
    assert SANITIZED or finished["peak_memory_bytes"] < 1.9 * 8 * 5000**2


def test_the_main_job_takes_no_slow_path(tessel):
    assert json.loads(tessel("explain", ROOT / "examples/tomography.tsl", "--json").stdout)["warnings"] == []


def test_the_round_that_spreads_a_failure_before_a_print_is_counted(tessel):
    program = tessel.write(in_loop("[(i, j) in Grid] a += 7 div (1 + i + j); print k").replace("0..10", "0..trips")
                           .replace("param n", "param trips = 1, n"))
    for trips in 3, 8:
        tessel("run", program, "-n", 2, "--set", f"trips={trips}", "--events", "events")
    few, many = events_in(tessel.directory / "events", "finished")
    assert many["rounds"] - few["rounds"] == 5 * trip(tessel, program)[0] == 5


def test_shots_are_cut_apart_so_that_their_steps_need_no_messages(tessel):
    program = tessel.write("""param steps = 1
region Grid = [0..200, 0..200]
region Shots = [0..4]
var speed: [Grid] f64 = 0.1
var u: [Shots, Grid] f64 border 0 = 1
iterate t in 0..steps { [Shots, Grid] u += speed * (u@(0, 1, 0) + u@(0, -1, 0) + u@(0, 0, 1) - 3 * u) }
print sum(u)""")
    for steps in 5, 25:
        tessel("run", program, "-n", 4, "--set", f"steps={steps}", "--events", "events")
    few, many = events_in(tessel.directory / "events", "finished")
    assert many["sent_bytes"] == few["sent_bytes"]


def test_kernels_use_no_builtin_that_gcc_10_lacks_unless_they_ask():
    """That compiler is promised, but is not here to be tried."""
    for path in [*(ROOT / "src/base/kernel").glob("*.h"), *(ROOT / "src/compiler/emit").glob("*.cpp")]:
        text = re.sub(r"#if[^\n]*__has_builtin.*?#endif", "", path.read_text(), flags=re.DOTALL)
        assert not re.search("__builtin_(bit_cast|shufflevector|assoc_barrier)", text), path


def test_a_round_names_a_traversed_reduction_once(tessel):
    told = tessel("explain", tessel.write("""
        region R = [0..1000]
        var A: sparse [R, R] f64
        var y: [R] f64
        iterate k in 0..3 {
          [i in R] A[i, (i + k) % 1000] = 1
          [j in R] y += max[i in R](A[i, j]) + norm[i in R](A[i, j])
        }
        output y""")).stdout
    assert "ROUND that takes max, norm to" in told
