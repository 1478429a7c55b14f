"""A convergence test takes one round however it is spelt, and `explain` says what a run takes."""

import json

import pytest

from support import events_in

PROGRAM = """region Grid = [0..30, 0..30]
region Inner = shrink(Grid, 1)
region Events = [0..50]
record Model {{ slowness: [Grid] f64, origins: [Events] f64 }}
fn rms<R>(x: [R] f64) -> f64 = sqrt(mean(x^2))
fn worst<R>(x: [R] f64) -> f64 {{ let sizes = abs(x); return max(sizes) }}
var m = Model(slowness = 2, origins = 1)
var r, old: [Grid] f64
[c in Grid] r = 1 + random(1, c)
var why = 0
iterate k in 0..1000 {{
  old = r
  r *= 0.9
  m *= 0.9
  {}
}}
print why, r[5, 5], m.origins[5]
"""
ONE_ROUND = {
    "record": "if norm(m) < 1e-9 or max_abs(m) < 1e-9 or min_at(m).value < 1e-9 { break }",
    "two regions": "if norm(r) < 1e-9 or max(m.origins) < 1e-9 { break }",
    "inner": "if norm[Inner](r) < 1e-9 or max_abs[Inner](r) < 1e-9 or min_at[Inner](r).value < 1e-9 { break }",
    "formulas": "if rms(r - old) < 1e-10 or worst(r - old) < 1e-9 or rms(r + old) < 1e-9 { break }",
    "else": "if norm(r) < 1e-9 { why = 1; break } else if max(r) < 1e-9 { why = 2; break } else if min(r) < 1e-9 { why = 3; break }",
    "flag": "if norm(r) < 1e-9 { why = 1 } else if max(r) < 1e-9 { why = 2 } else if min(r) < 1e-9 { why = 3 }\nif why > 0 { break }",
    "guards": "if k >= 2 and norm(r) < 1e-9 { break }\nif k >= 300 and max(r) < 1 { break }\nif k > 0 and min(r) < 1e-9 { why = 3; break }",
    "guarded inner": "if k >= 2 and norm[Inner](r) < 1e-9 { break }\nif k >= 2 and max[Inner](old - r) < 1e-11 { why = 2; break }",
    "one guard": "if k >= 2 and norm(r) < 1e-9 { break }\nif max(r) < 1e-9 { why = 2; break }",
    "nested": "if norm(r) > 0 { if max(r) > 0 { if min(r) > 0 { if sum(r) < 1e-9 { break } } } }",
    "nested guard": "if k >= 2 { if norm(r) < 1e-9 { break } }\nif max(r) < 1e-9 { why = 2; break }",
    "assignments": "if any(is_nan(r)) { break }\nwhy = count(r > 1)\nif why < 0 or max(r) < 1e-9 { break }\nwhy += 1\nif min(r) < 0 { break }",
    "all": "if k >= 2 and norm(m) < 1e-9 { break } else if k >= 2 and (rms(r - old) < 1e-9 or max(r) < 0) { why = 2; break }",
}
# These could fail, or need what a test assigns, so they stay behind it.
SEVERAL = ["if norm(r) < 1 { why += 1; if why > 900 { break } }\nif max(r + why) > 100 { break }",
           "if norm(r) < 1e-9 { break }\nwhy += int(norm(r) < 1)\nif max(r + why) > 100 { break }",
           "if norm(r) < 1e-9 or sum(7 div int(r + 1)) < 0 { break }",
           "if norm(r) < 1e-9 { break } else if sum(7 div int(r + 1)) < 0 { break }"]


def rounds_of(tessel, test):
    """In each iteration: as it runs, and as it is explained."""
    program = tessel.write(PROGRAM.format(test))
    assert tessel("run", program, "-n", 3, "--events", "events").stdout == tessel("run", program, "--interpret").stdout
    [end] = events_in(tessel.directory / "events", "finished")
    return round(end["rounds"] / end["iterations"]), json.loads(tessel("explain", program, "--json").stdout)["loops"][0]["rounds"]


@pytest.mark.parametrize("spelling", ONE_ROUND)
def test_it_takes_one_round(tessel, spelling):
    assert rounds_of(tessel, ONE_ROUND[spelling]) == (1, 1)


@pytest.mark.parametrize("test", SEVERAL)
def test_explain_counts_the_rounds_of_later_tests(tessel, test):
    assert rounds_of(tessel, test) == (2, 2)


@pytest.mark.parametrize("guard", ["k < 0 and", "k < 0 and k >= 2 and", "norm(r) < 0 and"])
@pytest.mark.parametrize("harm", ["sum[0..31, 0..30](r)", "sum[i in 0..10^15](sin(i))", "sum(1 div int(0 * r))"])
def test_what_a_guard_protects_does_not_run(tessel, guard, harm):
    rounds_of(tessel, f"if {guard} {harm} < 0 {{ break }}\nif k >= 2 and max(r) < 1e-9 {{ break }}\nif {guard} {harm} < 1 {{ break }}\nif min(r) < 0 {{ break }}")


def test_nor_does_a_reduction_whose_subscript_has_moved_on(tessel):
    program = tessel.write("""region Line = [0..9]
        var a: [0..3, Line] f64 = 1
        var row = 0
        iterate while true {
          let before = norm[i in Line](a[row, i])
          row += 1
          if row == 3 or norm[i in Line](a[row, i]) < before { break }
        }
        print row""")
    assert tessel("run", program, "-n", 2).stdout == "3\n"
