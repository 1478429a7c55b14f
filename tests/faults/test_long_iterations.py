"""An iteration that is long is split, so that the job is saved inside any loop.

No clock decides a split. A period of 0 makes every iteration long, and no job may pass 50 without a save.
"""

import shutil

import pytest

from faults.test_saved_state import kill_at_step_130
from support import events_in, files_in

JOB = ["--tiles", 3, "--simulate-machines", 2, "--job", "job", "--scratch", "disks", "--events", "events", "--output", "out"]
LOW = {"TESSEL_LOW_THRESHOLDS": "1"}  # Then it does not matter how much is live.

HEAD = """import solvers
region G = [0..300]
var u, b: [G] f64 border 0
[i in G] b = random(1, i)
fn bend(x: [G] f64 border 0) -> [G] f64 = 2.001 * x - x@1 - x@-1
"""
PROGRAMS = {
    "a plain loop in an iterate": "iterate k in 0..1 { for t in 0..80 { u += 0.4 * (b - bend(u)) } }",
    "a sum that is used after it": "iterate k in 0..1 { let s = sum(b); for t in 0..80 { u += 0.4 * (b - bend(u)) }; u /= s }",
    "a line search": """
        fn misfit(x: [G] f64, inout gradient: [G] f64) -> f64 {
          gradient = 0
          for t in 0..60 { gradient += bend(x) - b }
          return 60 * dot(x, bend(x) / 2 - b)
        }
        let outcome = lbfgs(misfit, u, limit = 2)""",
    "a recursive function": """
        fn relax(inout x: [G] f64 border 0, depth: int) {
          for t in 0..30 { x += 0.4 * (b - bend(x)) }
          if depth > 0 { relax(x, depth - 1) }
        }
        iterate k in 0..1 { relax(u, 2) }""",
    "a spectrum that stays transposed": """
        var a: [0..30, 0..10] c128
        [i in 0..30, j in 0..10] a = b[10 * i + j]
        iterate k in 0..1 {
          var spectrum = fft(a, (0, 1))
          for t in 0..80 { spectrum = fft(0.99 * ifft(spectrum + t, (0, 1)), (0, 1)) }
          a = ifft(spectrum, (0, 1))
        }
        [i in G] u = abs(a[i div 10, i % 10])""",
    "trips that are put off on such a spectrum": """
        var a: [0..30, 0..10] c128
        [i in 0..30, j in 0..10] a = b[10 * i + j]
        iterate k in 0..1 {
          var spectrum = fft(a, (0, 1))
          for t in 0..80 { [i in 0..30, j in 0..10 where i + j > t % 20] spectrum = 0.99 * spectrum + t }
          a = ifft(spectrum, (0, 1))
        }
        [i in G] u = abs(a[i div 10, i % 10])""",
    "a member": "each s in 0..2 { var v: [G] f64 border 0; for t in 0..80 { v += 0.4 * (s + b - bend(v)) }; u += v }",
    "a team": "each s in 0..2 on 2 tiles { var v: [G] f64 border 0; for t in 0..80 { v += 0.4 * (s + b - bend(v)) }; u += v }",
}


def counts(tessel):
    return [event["iterations"] for event in events_in(tessel.directory / "events", "finished")]


@pytest.mark.parametrize("name", PROGRAMS)
def test_it_resumes_from_inside_with_the_same_bits_and_count(tessel, name):
    program = tessel.write(HEAD + PROGRAMS[name] + "\noutput u")
    tessel("run", program, "--tiles", 3, "-n", 1, "--output", "calm", env=LOW)
    for processes, period in [(3, 0), (2, 1000)]:
        shutil.rmtree(tessel.directory / "out", ignore_errors=True)
        tessel("run", program, *JOB, "-n", processes, "--allow-resize", "--save-period", period, env=LOW)
        assert files_in(tessel.directory / "out") == files_in(tessel.directory / "calm")
    assert len(set(counts(tessel))) == 1
    assert events_in(tessel.directory / "events", "resumed")[-1]["iteration"] >= max(counts(tessel)[0] - 50, 25)


def test_a_kill_loses_little_of_a_long_iteration(tessel):
    text = "iterate k in 0..1 { for t in 0..200 { step() } }\nprint steps, sum(u)"
    assert kill_at_step_130(tessel, text, "--save-period", 0, env=LOW) == "200 2000\n"


@pytest.mark.parametrize("kept, period, is_split", [(1, 1, True), (1, 60, False), (10**7, 1, False)],
                         ids=["long", "short beside the period", "too much is live"])
def test_which_iterations_are_split(tessel, kept, period, is_split):
    program = tessel.write(f"""
        var history: dense [0..{kept}] f64 = 1
        iterate k in 0..2 {{ for t in 0..100 {{ history[t % {kept}] += sum[i in 0..1000000](sin(t + 1e-6 * i)) }} }}
        print sum(history)""")
    tessel("run", program, *JOB, "-n", 3, "--save-period", period)
    assert (counts(tessel)[0] > 2) == is_split


def test_the_splits_do_not_depend_on_whether_fetching_paid(tessel):
    """One process reads all in place, and two do not."""
    program = tessel.write("""region R = [0..200000]
        var x, y: [R] f64 = 1
        iterate k in 0..1 {
          for t in 0..60 {
            [i in R] { var s = 0.0; var e = i; while e < i + 2 { s += sin(x[e % 200000]); e += 1 }; y = s }
            x = y
          }
        }
        print sum(x)""")
    assert "or fetches just what is read" in tessel("explain", program).stdout
    for processes in 1, 2:
        tessel("run", program, "--tiles", 8, "-n", processes, "--job", f"job{processes}", "--save-period", 1, "--events", f"events{processes}")
    one, two = (events_in(tessel.directory / name, "finished")[0]["iterations"] for name in ("events1", "events2"))
    assert one == two > 1
