"""A restart point outlasts what a checkpoint does."""

import numpy as np
import pytest

from held import SIMULATED, printed
from lives import ONE_MACHINE, run_and_kill, step_until_saved
from support import wait_until
from test_moves import PROGRAM, make_project, results_in, submit
from test_reruns import another_build


def test_it_follows_its_project(held):
    options = [*ONE_MACHINE, "--job", "job", "--events", held.directory / "events"]
    project = make_project(held, "first", PROGRAM)
    submit(held, project, *options)
    step_until_saved(held, 80)
    held.kill_everything()
    moved = project.rename(held.directory / "second")
    for folder in "in", "out":  # Its old name is used again.
        (project / folder).mkdir(parents=True)
    held.allow()
    result = submit(held, moved, *options).wait()
    calm = make_project(held, "calm", PROGRAM)
    assert result.stdout == submit(held, calm).wait().stdout and results_in(moved) == results_in(calm)
    assert held.events("resumed")[0]["iteration"] > 80 and not list(project.glob("*/*"))


def test_it_keeps_its_tiles_on_more_cores(held):
    command = ["run", "held.tsl", "--job", "job", "--events", "events", *ONE_MACHINE]
    held.tessel.start(*command, "-n", 2)
    step_until_saved(held, 1)
    held.kill_everything()
    held.allow()
    assert held.tessel(*command).stdout == printed() and held.events("resumed")[0]["processes"] == 2


def test_it_needs_no_starting_model_of_two_dimensions(held):
    held.write("input start: [0..40, 0..30] f64\nvar m: [0..40, 0..30] f64\nm = 1 / start\niterate k in 0..300 { m += 1 + held(k) }\nprint max(m)")
    np.save(held.directory / "start.npy", np.ones((40, 30)))
    run_and_kill(held, 1, *ONE_MACHINE)
    (held.directory / "start.npy").unlink()
    held.allow()
    assert held.submit(*ONE_MACHINE).wait().stdout == "301\n"


def test_another_build_hands_it_over_or_leaves_it_alone(held, tessel):
    tessel.environment["TESSEL_BUILDS"] = str(held.directory / "builds")
    run = held.submit(*ONE_MACHINE)
    step_until_saved(held, 1)
    tessel("stop", "job")
    run.wait(75)
    held.allow()
    command = [another_build(tessel)[0], "run", *held.arguments("--job", "job", *ONE_MACHINE)]
    tessel.start_other(*command, env={"TESSEL_BUILDS": str(held.directory / "none")}).wait(75)
    assert tessel.start_other(*command).wait().stdout == printed() and held.events("resumed")


def test_a_run_from_the_start_repeats_the_changes(held):
    held.write("tunable step = 1\nvar u: [0..9] int\niterate k in 0..300 { u += step + held(k) }\nprint max(u)\noutput u")
    k = run_and_kill(held, 1, *ONE_MACHINE)
    run_and_kill(held, k, *ONE_MACHINE, "--set", "step=1000")
    held.allow()
    first = held.submit(*ONE_MACHINE).wait().stdout
    (held.out / "u.npy").unlink()
    assert held.submit(*ONE_MACHINE).wait().stdout == first == f"{np.load(held.out / 'u.npy')[0]}\n"


@pytest.mark.parametrize("machines", [ONE_MACHINE, SIMULATED], ids=["one", "two"])
def test_reading_a_file_back_through_a_link_is_refused(held, machines):
    held.write('var u, v: [0..9] int = 5\nwrite u to "u.npy"\niterate k in 0..300 { u += 1 + held(k) }\nread v from "link.npy"\nprint max(u - v)')
    run_and_kill(held, 1, *machines)
    (held.directory / "link.npy").symlink_to("out/u.npy")  # After the write, so the job has kept no copy.
    held.allow()
    assert "Use one name for both" in held.submit(*machines).wait(1).stderr


def test_a_run_that_was_killed_without_one_leaves_nothing_hidden_after_a_move(held):
    options = ["--save-period", 3600, "--job", "job"]
    project = make_project(held, "first", PROGRAM)
    submit(held, project, *options)
    held.run_to(20)
    held.kill_everything()
    moved = project.rename(held.directory / "second")
    held.allow()
    submit(held, moved, *options).wait()
    assert not list(moved.rglob(".tessel-*-count"))


def test_a_requeue_undoes_no_change(held):
    held.write("tunable step = 1\nvar u: [0..9] int\niterate k in 0..300 { u += step + held(k) }\nprint step")
    held.submit(*ONE_MACHINE, "--set", "step=2", env={"SLURM_JOB_ID": "7", "SLURM_RESTART_COUNT": "0"})
    k = step_until_saved(held, 1)
    held.kill_everything()
    run_and_kill(held, k, *ONE_MACHINE, "--set", "step=3")
    held.allow()
    assert held.submit(*ONE_MACHINE, "--set", "step=2", env={"SLURM_JOB_ID": "7", "SLURM_RESTART_COUNT": "1"}).wait().stdout == "3\n"


def test_a_job_in_its_old_place_does_not_release_its_build(held, tessel):
    tessel.environment["TESSEL_BUILDS"] = str(held.directory / "builds")
    run = held.submit(*ONE_MACHINE)
    k = step_until_saved(held, 1)
    tessel("stop", "job")
    run.wait(75)
    held.job.rename(held.directory / "moved")
    run = held.submit(*ONE_MACHINE)
    step_until_saved(held, k + 1)
    held.allow()
    run.wait()
    assert list(held.directory.glob("builds/*.jobs/*"))


def test_a_stop_leaves_no_copy_of_what_members_have_read_back(held):
    held.write('each s in 0..2 {\nvar u, v: [0..9] int = s\nwrite u to "u{s}.npy"\nread v from "u{s}.npy"\nprint max(v) + held(max(v))\n}')
    run = held.submit()
    wait_until(held.trace, "a member")
    held.tessel("stop", "job")
    run.wait(75)
    assert not list(held.out.glob(".partial-*"))
