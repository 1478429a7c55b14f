"""A change that comes after its loop or its trip still counts, however the program spells it."""

import numpy as np
import pytest

from held import SIMULATED
from lives import ONE_MACHINE, on_one_and_on_two, run_and_kill
from support import wait_until

COUNTING = "tunable most = 3, passes = 2\nvar u: [0..9] int\n{}\nprint max(u)"


def run(tessel, *settings):
    return tessel("run", "program.tsl", "-n", 2, "--job", "job", *SIMULATED, *[f"--set={one}" for one in settings])


@pytest.mark.parametrize("body, total", [
    ("iterate pass in 0..2 { let trips = most; for t in 0..trips { u += 1 } }", 40),
    ("let trips = (most, 1)\niterate k in 0..trips[0] { u += 1 }", 20),
    ("iterate k in 0..99 { u += 1; if all(u >= most) { break } }", 20),
    ("iterate k in 0..most { u += 1; if k + 1 < most { continue }; break }", 20),
    ("var done = false\niterate while not done { u += 1; let over = u >= most; if any(over) { done = true } }", 20),
    ("fn trips() = most\nfn work() { for k in 0..99 { if k == trips() { return }; u += 1 } }\nwork()", 20),
    ("iterate k in reverse 0..most { u += 1 }", 20),
    ("each shot in 0..most { u += 1 }", 20),
    ("fn count_to(n: int) -> int { var k = 0; while k < n { k += 1 }; return k }\niterate k in 0..2 { u += count_to(most) }", 40),
], ids=["let", "tuple", "break", "continue", "flag", "return", "reverse", "each", "function of values"])
def test_a_raised_limit_counts(tessel, body, total):
    tessel.write(COUNTING.format(body))
    run(tessel)
    assert run(tessel, "most=20").stdout == f"{total}\n"


@pytest.mark.parametrize("passes, goes_on", [(2, True), (9, False)])
def test_a_job_goes_on_unless_break_has_left_its_loop(tessel, passes, goes_on):
    tessel.write(COUNTING.format("iterate k in 0..passes { u += 1; if max(u) >= most { break } }"))
    run(tessel, f"passes={passes}")
    result = run(tessel, "most=20", "passes=30")
    assert result.stdout == "20\n" and ("from the start" not in result.stderr) == goes_on


def test_an_earlier_change_to_a_weight_that_a_break_tests_keeps_its_place(tessel):
    tessel.write("tunable weight = 1\n" + COUNTING.format("iterate k in 0..passes { u += weight; if max(u) + weight > 99 * most { break } }"))
    run(tessel)
    assert run(tessel, "passes=4", "weight=10").stdout == run(tessel, "most=20").stdout == "22\n"


@pytest.mark.parametrize("body, total", [
    ("iterate while max(u) < 90 { u += most }", 90),
    ("iterate k in 0..30 { u += 1 }\nif most > 9 { iterate k in 0..5 { u += 1 } }", 35),
    ("fn count_to(n: int) -> int { var k = 0; while k < n { k += 1 }; return k }\niterate k in 0..30 { u += count_to(1) }\nu += count_to(most)", 50),
], ids=["data", "a later loop", "a loop at the end"])
def test_what_ends_no_earlier_loop_needs_no_new_start(tessel, body, total):
    tessel.write(COUNTING.format(body))
    run(tessel)
    result = run(tessel, "most=20")
    assert result.stdout == f"{total}\n" and "from the start" not in result.stderr


@pytest.mark.parametrize("call", ["cg(A, b, x", "bicgstab(A, b, x", "gmres(A, b, x", "lsqr(A, A, b, x", "lsmr(A, A, b, x",
                                  "lbfgs(energy, x", "cg_many(A, b, x", "lsqr_many(A, A, b, x", "lsmr_many(A, A, b, x"])
def test_a_solver_on_one_machine_goes_on_to_the_bits_of_a_fresh_run(held, call):
    held.write(f"""import solvers
        tunable limit = 40
        region Line = [0..200]; region Sides = [0..2]
        var b, x: [Line, Sides] f64 border 0
        [i in Line, s in Sides] b = sin(f64(i * i + s))
        fn A(v: [Line, Sides] f64 border 0) = 2.02 * v - v@(1, 0) - v@(-1, 0)
        fn energy(v: [Line, Sides] f64 border 0, inout g: [Line, Sides] f64) -> f64 {{ g = A(v) - b; return sum(v * (g - b)) / 2 }}
        let outcome = {call}, limit = limit, watch = fn(k, residual) {{ assert held(k) == 0 }})
        print outcome{"[0]" * ("many" in call)}.iterations, sum(x)""")
    run_and_kill(held, 1, *ONE_MACHINE)
    held.allow()
    held.submit(*ONE_MACHINE).wait()
    result = held.submit(*ONE_MACHINE, "--set=limit=55").wait()
    assert "resumed from" in result.stderr and result.stdout.startswith("55 ")
    assert result.stdout == held.tessel("run", "held.tsl", "-n", 2, "--tiles", 4, "--set=limit=55").stdout


@on_one_and_on_two
def test_a_write_that_only_the_first_end_replaced_is_computed_again(held, machines):
    held.write('tunable n = 130\nvar u: [0..9] int\nwrite u to "u.npy"\niterate k in 0..n { u += 1 + held(k); print k }\n'
               'if max(u) < 135 { write u to "u.npy" }\nprint "done"')
    run_and_kill(held, 1, *machines)
    held.allow()
    held.submit(*machines).wait()
    assert held.submit(*machines, "--set=n=140").wait().stdout.split() == [*map(str, range(140)), "done"]
    assert np.load(held.out / "u.npy")[0] == 0


SHOT = "var p: [0..9] int\nlet own = step\niterate t in 0..60 { p += own + held(60 * shot + t) }\nMORE\nassert shot == 0 or max(p) < 100\nu += p\nprint max(p)"


def fail_in_the_second_shot(held, machines, more=""):
    shot = SHOT.replace("MORE", more)
    held.write(f"tunable step = 2, gain = 1\nvar u: [0..9] int\neach shot in 0..2 {{ {shot} }}\nprint gain * max(u)")
    held.allow(100)
    job = held.submit(*machines, *["--save-period", 1] * (machines is SIMULATED))
    wait_until(lambda: held.events("saved") + held.events("restart_point"), "a save")
    held.allow()
    job.wait(1)


@on_one_and_on_two
def test_a_lower_step_mends_a_member_that_was_saved(held, machines):
    fail_in_the_second_shot(held, machines)
    assert "from the start" not in held.submit(*machines, "--set=gain=2").wait(1).stderr
    assert held.submit(*machines, "--set=step=1").wait().stdout == "60\n60\n240\n"


@pytest.mark.parametrize("flaw", ["missing", "bad"])
def test_but_its_save_is_kept_if_a_file_was_to_blame(held, flaw):
    if flaw == "bad":
        np.save(held.directory / "cut", np.zeros(9, int))
    fail_in_the_second_shot(held, SIMULATED, 'if shot == 1 { input cut: [0..9] int from "cut.npy"; p -= cut }')
    np.save(held.directory / "cut", np.full(9, 100))
    assert held.submit(*SIMULATED, "--set=step=1").wait().stdout == "120\n20\n140\n"


@pytest.mark.parametrize("steps", ["for t in 0..150 { p += own }", "for t in 0..150 * own { p += 1 }"], ids=["a factor", "a limit"])
def test_a_lower_step_mends_a_trip_that_was_split_and_spares_those_before(tessel, tmp_path, steps):
    tessel.write("""tunable step = 2
        iterate shot in 0..3 {
          var p: [0..9] int
          let own = step
          print "shot", shot, own
          write p + own to "{shot}.npy"
          STEPS
          assert shot == 0 or max(p) < 200
        }""".replace("STEPS", steps))
    command = ["run", "program.tsl", "-n", 2, "--job", "job", *SIMULATED, "--save-period", 0]
    tessel.environment["TESSEL_LOW_THRESHOLDS"] = "1"
    tessel(*command, status=1)
    assert tessel(*command, "--set=step=1").stdout == "shot 0 2\nshot 1 1\nshot 2 1\n"
    assert [np.load(tmp_path / f"{shot}.npy")[0] for shot in range(3)] == [2, 1, 1]
