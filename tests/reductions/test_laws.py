"""A job tries the user's reductions first. tests/unit/interpret/laws_test.cpp has the kinds of faults and of preconditions."""

import sys

import numpy as np
import pytest

from support import ROOT

sys.path.insert(0, str(ROOT / "python"))
import tessel as package  # noqa: E402

AVERAGE = """
reduction average(x: f64) {word} commutative {{
  state {{ m: f64, n: int }}
  accumulate {{ n += 1; m += (x - m) / n }}
  combine(right) {{ m = (m + right.m) / 2; n += right.n }}
  finalize {{ return m }}
}}
var a: [0..1000] f64
[i in 0..1000] a = i * i
"""

# Its `combine` is right only if no element is zero.
CROSSINGS = """
reduction crossings(x: f64) {
  state { first, last: f64; changes: int }
  accumulate { changes += int(last * x < 0); if first == 0 { first = x }; last = x }
  combine(right) {
    changes += right.changes + int(last * right.first < 0)
    if first == 0 { first = right.first }
    if right.last != 0 { last = right.last }
  }
  finalize { return changes }
}
region Line = [0..?]
input x: [Line] f64
print crossings(x)
"""


@pytest.mark.parametrize("how", [["-n", 1], ["-n", 3], ["--interpret"], ["--simulate-machines", 2]], ids=str)
def test_a_faulty_combine_is_refused_before_any_work(tessel, how):
    program = tessel.write(AVERAGE.format(word="") + 'print "begun"\nprint average(a)')
    for _ in ("tried", "cached"):
        result = tessel("run", program, *how, status=1)
        assert result.stdout == ""
        assert result.stderr.startswith("error[law-") and "in `average`" in result.stderr and "= note: take a" in result.stderr


def test_python_and_resident_jobs_refuse_it(tessel):
    with pytest.raises(package.Mistake, match="law-.*in `average`"):
        package.run(tessel.write(AVERAGE.format(word="") + "output m = average(a)"))
    with pytest.raises(package.Mistake, match="law-.*in `average`"):
        package.Job(tessel.write(AVERAGE.format(word="") + "fn middle<R>(x: [R] f64) = average(x)"))


def test_an_approximate_reduction_is_not_tried(tessel):
    program = tessel.write(AVERAGE.format(word="approximate") + 'print "{average(a):.1f}"')
    assert tessel("run", program, "--interpret").stdout == "332833.5\n"
    assert "is approximate" in tessel("check", program, "--laws").stdout


def test_an_acquittal_holds_only_for_the_values_that_the_steps_read(tessel):
    program = tessel.write("""
        param share: f64
        fn scaled(x: f64) -> f64 = share * x
        reduction total(x: f64) commutative {
          state { t: f64 }
          accumulate { t += x }
          combine(right) { t += scaled(right.t) }
        }
        var a: [0..100_000] f64 = 1
        print total(a - sum(a))""")
    tessel("run", program, "--interpret", "--set", "share=1")
    assert "error[law-" in tessel("run", program, "--interpret", "--set", "share=2", status=1).stderr


def test_the_verdict_follows_the_input_file(tessel):
    program = tessel.write(CROSSINGS)
    x = np.random.default_rng(1).normal(size=1_000_000)
    np.save(tessel.directory / "x.npy", x)
    result = tessel("run", program, "-n", 3, "-q")
    assert (int(result.stdout), result.stderr) == (np.count_nonzero(x[1:] * x[:-1] < 0), "")
    np.save(tessel.directory / "x.npy", np.round(x[1:]))
    assert "elements that this job would give it" in tessel("run", program, "-n", 3, status=1).stderr
