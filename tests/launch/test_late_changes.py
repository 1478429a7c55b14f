"""A change that comes after its loop or its trip is refused, however the program spells it."""

import numpy as np
import pytest

from held import SIMULATED
from lives import ONE_MACHINE, on_one_and_on_two, run_and_kill
from support import wait_until

COUNTING = "tunable most = 3, passes = 2\nvar u: [0..9] int\n{}\nprint max(u)"


def run(tessel, *settings, machines=SIMULATED, status=0):
    return tessel("run", "program.tsl", "-n", 2, "--job", "job", *machines, *[f"--set={one}" for one in settings], status=status)


def expect_refusal(tessel, *settings, machines=SIMULATED):
    before = run(tessel, machines=machines).stdout
    refused = run(tessel, *settings, machines=machines, status=75)
    assert refused.stdout == "" and "`most` ends cannot be entered again" in refused.stderr and "another --job" in refused.stderr
    again = run(tessel, machines=machines)
    assert again.stdout == before and "finished earlier" in again.stderr


@pytest.mark.parametrize("body", [
    "iterate pass in 0..2 { let trips = most; for t in 0..trips { u += 1 } }",
    "let trips = (most, 1)\niterate k in 0..trips[0] { u += 1 }",
    "iterate k in 0..99 { u += 1; if all(u >= most) { break } }",
    "iterate k in 0..most { u += 1; if k + 1 < most { continue }; break }",
    "var done = false\niterate while not done { u += 1; let over = u >= most; if any(over) { done = true } }",
    "fn trips() = most\nfn work() { for k in 0..99 { if k == trips() { return }; u += 1 } }\nwork()",
    "iterate k in reverse 0..most { u += 1 }",
    "each shot in 0..most { u += 1 }",
    "fn count_to(n: int) -> int { var k = 0; while k < n { k += 1 }; return k }\niterate k in 0..2 { u += count_to(most) }",
    'iterate k in 0..most { u += 1 }\nfor i in 0..3 { write u to "u{i}.npy" }',
    'fn work(n: int) { iterate k in 0..n { u += 1 }\nfor i in 0..3 { write u to "u{i}.npy" } }\nwork(most)',
    "iterate k in 0..most { u += 1 }\niterate k in 0..passes { u += 1000 }",
    "iterate k in most..300 { u += 1 }",
    "iterate s in 0..passes { iterate k in 0..most { u += 1 } }",
    "each s in 0..passes { var p: [0..9] int; iterate k in 0..most { p += 1 }; u += p }",
    "for shot in 0..2 { for t in 0..most { u += 1 } }",
], ids=["let", "tuple", "break", "continue", "flag", "return", "reverse", "each", "function of values",
        "followed", "followed in a call", "first of two", "lower end", "inner", "in members", "inner and plain"])
def test_a_limit_of_a_loop_that_is_over_is_refused(tessel, body):
    tessel.write(COUNTING.format(body))
    expect_refusal(tessel, "most=20", machines=[])


@on_one_and_on_two
@pytest.mark.parametrize("passes, goes_on", [(2, True), (9, False)])
def test_a_job_goes_on_unless_break_has_left_its_loop(tessel, machines, passes, goes_on):
    tessel.write(COUNTING.format("iterate k in 0..passes { u += 1; if max(u) >= most { break } }"))
    run(tessel, f"passes={passes}", machines=machines)
    if goes_on:
        assert run(tessel, "most=20", "passes=30", machines=machines).stdout == "20\n"
    else:
        expect_refusal(tessel, "most=20", "passes=30", machines=machines)


def test_an_earlier_change_to_a_weight_that_a_break_tests_keeps_its_place(tessel):
    tessel.write("tunable weight = 1\n" + COUNTING.format("iterate k in 0..passes { u += weight; if max(u) + weight > 99 * most { break } }"))
    run(tessel)
    assert run(tessel, "passes=4", "weight=10").stdout == "22\n"
    expect_refusal(tessel, "most=20")


@pytest.mark.parametrize("body, total", [
    ("iterate while max(u) < 90 { u += most }", 90),
    ("iterate k in 0..30 { u += 1 }\nif most > 9 { iterate k in 0..5 { u += 1 } }", 35),
    ("fn count_to(n: int) -> int { var k = 0; while k < n { k += 1 }; return k }\niterate k in 0..30 { u += count_to(1) }\nu += count_to(most)", 50),
], ids=["data", "a later loop", "a loop at the end"])
def test_what_ends_no_earlier_loop_is_taken(tessel, body, total):
    tessel.write(COUNTING.format(body))
    run(tessel)
    assert run(tessel, "most=20").stdout == f"{total}\n"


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
def test_a_write_that_only_the_first_end_replaced_is_named(held, machines):
    held.write('tunable n = 130\nvar u: [0..9] int\nwrite u to "u.npy"\niterate k in 0..n { u += 1 + held(k); print k }\n'
               'if max(u) < 135 { write u to "u.npy" }\nprint "done"')
    run_and_kill(held, 1, *machines)
    held.allow()
    held.submit(*machines).wait()
    for status in 75, 1:
        assert "u.npy" in held.submit(*machines, "--set=n=140").wait(status).stderr
    assert (held.job / "log").read_text().split() == [*map(str, range(140)), "done"] and np.load(held.out / "u.npy")[0] == 130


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
def test_a_lower_step_for_a_member_that_was_saved_is_refused(held, machines):
    fail_in_the_second_shot(held, machines)
    held.submit(*machines, "--set=gain=2").wait(1)
    assert "inside the trip that failed" in held.submit(*machines, "--set=step=1").wait(75).stderr
    assert [change["values"] for change in held.tessel.status("job")["tunables"]] == [{"gain": "2"}]


@pytest.mark.parametrize("flaw", ["missing", "bad"])
def test_but_not_if_a_file_was_to_blame(held, flaw):
    if flaw == "bad":
        np.save(held.directory / "cut", np.zeros(9, int))
    fail_in_the_second_shot(held, SIMULATED, 'if shot == 1 { input cut: [0..9] int from "cut.npy"; p -= cut }')
    np.save(held.directory / "cut", np.full(9, 100))
    assert held.submit(*SIMULATED, "--set=step=1").wait().stdout == "120\n20\n140\n"


@pytest.mark.parametrize("steps", ["for t in 0..150 { p += own }", "for t in 0..150 * own { p += 1 }"], ids=["a factor", "a limit"])
def test_so_is_one_for_a_trip_that_was_split(tessel, tmp_path, steps):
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
    assert "inside the trip that failed" in tessel(*command, "--set=step=1", status=75).stderr
    assert (tmp_path / "job/log").read_text() == "shot 0 2\nshot 1 2\n" and np.load(tmp_path / "0.npy")[0] == 2
