"""A `tunable` changes while a job runs, when it resumes, and after it has ended."""

import os
import re
import shutil
import signal

import numpy as np
import pytest
from held import JOINING, SIMULATED

from support import events_in, wait_until

HELD = """tunable step = 1, limit = 300
var u: [0..100] int
iterate k in 0..limit {
  u += step + held(k)
  if k % 7 == 0 { write u to "u{k}.npy" }
  print k, sum(u)
}
print "done"
output u
"""


def expect_history(held, stdout, limit=300):
    """Every line and file must follow from the changes as they were logged."""
    steps = {event["iteration"]: int(event["values"]["step"]) for event in held.events("tuned") if "step" in event["values"]}
    step, value, lines = 1, 0, []
    for k in range(limit):
        step = steps.get(k, step)
        value += step
        lines.append(f"{k} {100 * value}\n")
        assert k % 7 or np.load(held.out / f"u{k}.npy").tolist() == [value] * 100
    assert stdout == "".join(lines) + "done\n" == (held.job / "log").read_text()
    assert np.load(held.out / "u.npy").tolist() == [value] * 100
    return steps


def ask(held, *options):
    run = held.submit(*options)
    wait_until(lambda: "changing to" in run.stderr, "the change to be asked for")
    return run


def step_until(held, k, event):
    """Lets iterations end one at a time, and returns the one at which the workers then wait."""
    while not event():
        k += 1
        held.allow(k)
        wait_until(lambda: k in held.trace() or event(), f"iteration {k}")  # noqa: B023
    return k


@pytest.mark.parametrize("fault", ["none", "coordinator", "submitter", "everything"])
def test_a_running_job_takes_a_change_and_a_recovery_repeats_it(held, fault):
    held.write(HELD)
    first = held.submit(*SIMULATED, "--set", "limit=1000000")
    held.run_to(30)
    second = ask(held, *SIMULATED, "--set", "step=2")
    k = step_until(held, 30, lambda: held.events("tuned")) + 5
    held.run_to(k)
    changed = held.events("tuned")[0]["iteration"]
    wait_until(lambda: changed in [event["iteration"] for event in held.events("saved")], "the save at the change")
    if fault == "coordinator":
        os.killpg(next(one["pid"] for one in held.tessel.status("job")["machines"] if one["coordinator"]), signal.SIGKILL)
    elif fault == "submitter":
        first.signal(signal.SIGKILL)
        held.kill_submitter(second)
    elif fault == "everything":
        held.kill_everything()
    last = ask(held, *SIMULATED, "--set", "limit=0")
    step_until(held, k, lambda: any("limit" in event["values"] for event in held.events("tuned")))
    held.allow()
    stdout = last.wait().stdout
    assert expect_history(held, stdout, held.events("tuned")[-1]["iteration"]) == {changed: 2}
    assert fault != "none" or first.wait().stdout == stdout


def test_nodes_that_the_user_started_stay_through_a_change(held):
    held.write(HELD)
    run = held.submit_and_join("--set", "limit=1000000")
    held.run_to(3)
    ask(held, *JOINING, "--set", "limit=0")
    step_until(held, 3, lambda: held.events("tuned"))
    expect_history(held, run.wait().stdout, held.events("tuned")[0]["iteration"])


@pytest.mark.parametrize("disks", ["kept", "lost"])
def test_after_a_kill_a_change_waits_for_the_lines_that_are_logged(held, disks):
    held.write(HELD)
    held.submit(*SIMULATED)
    held.run_to(60)
    wait_until(lambda: (held.job / "log.length").exists() and (held.job / "log.length").read_text().startswith("60 "), "the log")
    held.kill_everything()
    ask(held, *SIMULATED, "--set", "step=3")
    held.run_to(70)
    wait_until(lambda: held.events("tuned"), "the change")
    held.kill_everything()
    if disks == "lost":
        shutil.rmtree(held.job / "scratch")
    held.allow()
    assert expect_history(held, held.submit(*SIMULATED, *["--accept-older"] * (disks == "lost")).wait().stdout) == {60: 3}


def test_a_change_that_no_command_saw_made_is_logged_at_its_own_iteration(held):
    held.write(HELD)
    held.submit(*SIMULATED)
    held.run_to(60)
    wait_until(lambda: (held.job / "log.length").exists() and (held.job / "log.length").read_text().startswith("60 "), "the log")
    held.kill_everything()
    shutil.rmtree(held.job / "scratch")
    held.allow(3)
    (held.directory / "trace").write_text("")
    second = ask(held, *SIMULATED, "--accept-older", "--set", "step=3")
    held.run_to(3)
    held.kill_submitter(second)
    held.run_to(170, saves=False)
    held.kill_everything()
    assert not held.events("tuned")
    held.allow()
    assert expect_history(held, held.submit(*SIMULATED).wait().stdout) == {60: 3}


@pytest.mark.parametrize("step", [None, 1, 3, 5])
def test_an_old_directory_gets_its_changes_back_from_the_checkpoint(held, step):
    held.write(HELD)
    held.submit(*SIMULATED, "--scratch", "scratch", "--set", "step=1")
    held.run_to(60)
    wait_until(lambda: (held.job / "log.length").exists() and (held.job / "log.length").read_text().startswith("60 "), "the log")
    held.kill_everything()
    shutil.copytree(held.job, held.directory / "old", symlinks=True)
    ask(held, *SIMULATED, "--scratch", "scratch", "--set", "step=3")
    held.run_to(170)
    held.kill_everything()
    shutil.rmtree(held.job)
    (held.directory / "old").rename(held.job)
    (held.directory / "events").unlink()
    held.allow()
    stdout = held.submit(*SIMULATED, "--scratch", "scratch", *["--set", f"step={step}"] * bool(step)).wait().stdout
    first, *later = expect_history(held, stdout).items()
    assert first == (60, 3) and [value for _, value in later] == [step] * (step in (1, 5))
    held.wait_until_gone()
    (held.out / "u.npy").unlink()
    shutil.rmtree(held.directory / "scratch")
    assert held.submit(*SIMULATED, "--scratch", "scratch", "--accept-older").wait().stdout == stdout
    expect_history(held, stdout)


def test_a_limit_that_is_raised_too_late_for_the_running_job_still_counts(held):
    held.write("tunable limit = 30\nvar u: [0..9] int\niterate k in 0..limit { u += 1 }\nprint sum(u) + held(0)")
    first = held.submit(*SIMULATED)
    held.run_to(0)
    second = ask(held, *SIMULATED, "--set", "limit=40")
    held.allow()
    assert second.wait().stdout.endswith("360\n") and (held.job / "log").read_text() == "360\n"
    assert first.wait().stdout in ("270\n", "360\n")


def run(tessel, program, *settings, job="job", status=0):
    return tessel("run", program, *SIMULATED, "--job", job, "--output", f"{job}.out", "--events", f"{job}.events",
                  *[f"--set={one}" for one in settings], status=status)


@pytest.mark.parametrize("first, loop", [
    (25, "iterate k in 0..limit { STEP; print k }"),
    (0, "iterate k in 0..limit { STEP }"),
    (7, "var start = 3\nfor k in start..twice() by 2 { STEP; start += 1 }"),
    (60, "var k = 0\niterate while k < limit { STEP; k += 1 }"),
    (7, "for pass in 0..limit { iterate k in 0..3 { STEP } }"),
    (7, "iterate k in 0..limit { STEP; each m in 0..2 { total += m } }"),
    (7, "fn inner(n: int) { iterate k in 0..n { STEP } }\nfn outer(n: int) { inner(n + 1) }\nouter(2 * limit)"),
])
def test_a_finished_job_goes_on_as_if_it_had_begun_with_the_higher_limit(tessel, first, loop):
    program = tessel.write("""tunable limit: int
        fn twice() = 2 * limit
        var x, p: [0..50] f64 border 1
        var total = 0
        """ + loop.replace("STEP", "p = p@-1 / 3 + p / 2; x += p / 7") + '\nprint "sum\\n{sum(x)} {total}"\noutput x')
    run(tessel, program, f"limit={first}")
    longer, straight = run(tessel, program, "limit=90"), run(tessel, program, "limit=90", job="straight")
    assert longer.stdout == straight.stdout == run(tessel, program, "limit=90").stdout
    assert (tessel.directory / "job.out/x.npy").read_bytes() == (tessel.directory / "straight.out/x.npy").read_bytes()
    before, after, *_ = (event["iterations"] for event in events_in(tessel.directory / "job.events", "finished"))
    assert after == events_in(tessel.directory / "straight.events", "finished")[0]["iterations"]
    assert f"after iteration {before}, `limit` = 90" in longer.stderr
    assert first < 60 or "resumed from" in longer.stderr


@pytest.mark.parametrize("call", ["cg(A, b, x", "bicgstab(A, b, x", "gmres(A, b, x", "lsqr(A, A, b, x", "lsmr(A, A, b, x",
                                  "lbfgs(energy, x", "cg_many(A, b, x", "lsqr_many(A, A, b, x"])
def test_a_solver_follows_its_limit_and_tolerance(tessel, call):
    program = tessel.write(f"""import solvers
        tunable limit = 3, tolerance = 1e-2
        region Line = [0..200]; region Sides = [0..1]
        var b, x: [Line, Sides] f64 border 0
        [i in Line, s in Sides] b = sin(f64(i * i))
        fn A(v: [Line, Sides] f64 border 0) = 2.5 * v - v@(1, 0) - v@(-1, 0)
        fn energy(v: [Line, Sides] f64 border 0, inout g: [Line, Sides] f64) -> f64 {{ g = A(v) - b; return sum(v * (g - b)) / 2 }}
        let outcome = {call}, limit = limit, tolerance = tolerance)
        let one = outcome{"[0]" * ("many" in call)}
        print one.iterations, one.converged, norm(b - A(x)) / norm(b)""")
    assert run(tessel, program).stdout.startswith("3 false")
    _, converged, error = run(tessel, program, "limit=1000", "tolerance=1e-6").stdout.split()
    assert converged == "true" and float(error) <= 1e-6


def test_the_output_of_an_earlier_end_is_no_new_match(tessel):
    program = tessel.write("""tunable limit = 3
        var u: [0..4] f64
        print int(exists("u3.npy")) + int(exists("u5.npy"))
        iterate k in 0..limit { u += 1 }
        write u to "u{limit}.npy\"""")
    for limit in 3, 5, 7:
        assert tessel("run", program, *SIMULATED, "--job", "job", "--set", f"limit={limit}").stdout == "0\n"
    assert "" not in (tessel.directory / "job/events.jsonl").read_text().splitlines()
    assert "(--output)" in tessel("run", program, *SIMULATED, "--job", "job", "--output", "other", status=75).stderr


def test_a_failed_job_goes_back_to_its_last_save_with_the_new_value(tessel):
    program = tessel.write("""tunable most = 70
        var u: [0..9] int
        iterate k in 0..100 { u += 1; print k, most; assert k < most }""")
    run(tessel, program, status=1)
    result = run(tessel, program, "most=100")
    changed = int(re.search(r"after iteration (\d+)", result.stderr)[1])
    assert 20 <= changed <= 70 and f"resumed from iteration {changed} " in result.stderr
    assert result.stdout == "".join(f"{k} {70 if k < changed else 100}\n" for k in range(100))


def test_all_members_of_an_each_see_one_value(held):
    held.write("tunable step = 1\nvar total = 0\neach m in 0..100 { total += step + held(m) }\nprint total")
    held.submit(*SIMULATED)
    held.allow(90)
    wait_until(lambda: held.events("saved"), "a save")
    held.kill_everything()
    held.allow()
    assert held.submit(*SIMULATED, "--set", "step=2").wait().stdout == "100\n"


@pytest.mark.parametrize("disks", ["kept", "lost"])
def test_a_change_falls_after_the_each_whose_members_have_written(held, disks):
    """Member 3 is late, so the writes from it on count many iterations later than they do in the replay."""
    held.write("""tunable step = 1
        iterate pass in 0..3 {
          each m in 0..80 {
            var u: [0..2] int = step + held(if pass != 1 then 0 else if m == 3 then 100 else if m < 20 then m else 100 + m)
            if m < 20 { write u to "u{pass}-{m}.npy" }
          }
        }""")
    command = ["run", "held.tsl", "-n", 4, "--job", "job", "--output", "out", "--events", "events", *SIMULATED]
    held.allow(100)
    held.tessel.start(*command)
    wait_until(lambda: 19 in held.trace(), "the members after the late one")
    held.allow(101)
    wait_until(lambda: list(held.out.glob("**/*u1-19.npy")), "their writes")
    held.allow(179)
    wait_until((held.out / "u1-19.npy").exists, "those to be published")
    held.kill_everything()
    if disks == "lost":
        shutil.rmtree(held.job / "scratch")
    held.allow()
    held.tessel(*command, "--set", "step=2", *["--accept-older"] * (disks == "lost"))
    (change,) = held.events("tuned")
    assert change["iteration"] == 80 + 1 + 80
    for trip in range(3):
        assert {np.load(held.out / f"u{trip}-{m}.npy")[0] for m in range(20)} == {1 + (81 * trip >= change["iteration"])}


def test_what_follows_a_last_each_takes_the_change(tessel):
    program = tessel.write("""tunable scale = 1
        fn stack(gain: int) {
          var total = 0
          each shot in 0..100 { total += scale }
          print total, scale, gain
        }
        stack(10 * scale)""")
    assert run(tessel, program, "scale=1").stdout == "100 1 10\n"
    assert run(tessel, program, "scale=2").stdout == "100 2 20\n"


def test_a_change_is_refused_if_it_is_no_value_or_the_job_has_no_checkpoints(held):
    held.write(HELD)
    held.submit()
    held.run_to(1)
    assert "has none" in held.submit("--set", "step=2").wait(75).stderr
    assert "`step` is of type `int`" in held.submit("--set", "step=x").wait(1).stderr
