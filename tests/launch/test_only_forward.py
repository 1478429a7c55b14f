"""A job only moves forward, and means the same on one machine as on two."""

import json

import h5py
import numpy as np
import pytest
from held import SIMULATED
from lives import ONE_MACHINE, on_one_and_on_two, run_and_kill, step_until_saved

from support import wait_until

PASSES = """tunable passes = 30, weight = 1, most = 99
var u: [0..9] int
iterate k in 0..passes { u += weight; if k + 1 == most { break } }
print max(u)"""
WRITING = """param step = 1
var u: [0..9] int
iterate k in 0..300 {
  u += step + held(k)
  if k == 0 { write u to "first.npy" }
  if k == 299 { write u to "first.npy"; write u to "all.h5:last" }
}
u += held(max(u))
output u
"""


def run(tessel, machines, *settings, status=0):
    return tessel("run", "program.tsl", "-n", 2, "--job", "job", *machines, *[f"--set={one}" for one in settings], status=status)


def visible(folder):
    return {path.name for path in folder.glob("[!.]*")}


def finish_after_a_save(held, machines, program=WRITING):
    held.write(program)
    job = held.submit(*machines)
    step_until_saved(held, 1)
    held.allow()
    job.wait()
    held.wait_until_gone()


@on_one_and_on_two
@pytest.mark.parametrize("option", ["--profile", "--pieces"])
def test_a_change_is_a_change_whatever_else_the_command_asks_for(tessel, machines, option):
    tessel.write(PASSES)
    assert run(tessel, machines, "passes=80").stdout == "80\n"
    assert run(tessel, [*machines, option], "passes=90", "weight=10").stdout == "180\n"


def test_a_command_that_sets_a_tunable_is_told_if_it_begins_a_new_job(tessel):
    tessel.write(PASSES)
    assert "new job" not in run(tessel, [], "passes=10").stderr
    again = run(tessel, ["--no-fusion"], "passes=12", "weight=10")
    assert again.stdout == "120\n" and "this is a new job" in again.stderr


@on_one_and_on_two
def test_a_change_follows_the_last_iteration_and_keeps_its_place(tessel, machines):
    tessel.write(PASSES)
    assert run(tessel, machines).stdout == "30\n"
    assert run(tessel, machines, "passes=40", "weight=10").stdout == "130\n"
    assert "cannot be entered again" in run(tessel, machines, "most=5", status=75).stderr
    assert run(tessel, machines).stdout == "130\n"
    assert run(tessel, machines, "passes=41", "weight=100").stdout == "230\n"
    assert [change["iteration"] for change in tessel.status("job")["tunables"]] == [30, 40]


@on_one_and_on_two
def test_a_file_waits_for_the_save_that_covers_it(held, machines):
    held.write(WRITING + "assert max(u) < 0")
    job = held.submit(*machines)
    step_until_saved(held, 1)
    wait_until((held.out / "first.npy").exists, "the saved write")
    held.run_to(300, saves=False)
    assert "u.npy" not in visible(held.out)
    held.allow()
    said = job.wait(1).stderr
    (shown,) = held.out.glob("unpublished-*")
    assert str(shown) in said and np.load(shown / "u.npy")[0] == 300 and "u.npy" not in visible(held.out)
    is_saved = any(event["iteration"] == 300 for event in held.events("saved") + held.events("restart_point"))
    assert np.load(held.out / "first.npy")[0] == (300 if is_saved else 1)
    with h5py.File(held.out / "all.h5" if is_saved else next(shown.glob("*all.h5"))) as file:
        assert file["last"][0] == 300


@on_one_and_on_two
def test_a_published_file_is_its_users_to_change(held, machines):
    held.write(WRITING.replace("k == 299", "k < 0"))
    job = held.submit(*machines)
    k = step_until_saved(held, 1)
    wait_until((held.out / "first.npy").exists, "the saved write")
    stop = held.tessel.start("stop", "job")
    wait_until(lambda: list(held.job.glob("job.facts/*.stop.*")), "the stop")
    held.allow(k + 60)
    job.wait(75)
    stop.wait()
    (held.out / "first.npy").write_text("mine")
    held.allow()
    assert "changed since the job wrote to it" in held.submit(*machines).wait().stderr
    assert (held.out / "first.npy").read_text() == "mine"


@on_one_and_on_two
def test_a_retry_reads_the_users_file_that_the_failed_run_would_have_replaced(tessel, tmp_path, machines):
    tessel.write("""tunable unused = 1
        var x: [0..1] f64
        if exists("flag") { write x + 5 to "w{unused}.npy" } else { read x from "w{unused}.npy" }
        assert not exists("flag")
        print max(x)""")
    np.save(tmp_path / "w1", [1.0])
    (tmp_path / "flag").touch()
    run(tessel, machines, status=1)
    (tmp_path / "flag").unlink()
    assert run(tessel, machines).stdout == "1\n" and np.load(tmp_path / "w1.npy")[0] == 1


@on_one_and_on_two
def test_a_finished_job_names_an_early_output_that_is_gone_and_changes_nothing(held, machines):
    finish_after_a_save(held, machines, "tunable unused = 1\n" + WRITING.replace("k == 299", "k < 0"))
    (held.out / "first.npy").rename(held.directory / "away")
    (held.out / "u.npy").unlink()
    said = held.submit(*machines).wait(1).stderr
    assert "first.npy" in said and "another --job" in said and not visible(held.out)
    assert held.tessel.status("job")["state"] == "finished" and len(held.events("started")) == 1
    (held.directory / "away").rename(held.out / "first.npy")
    held.submit(*machines).wait()
    assert np.load(held.out / "u.npy")[0] == 300 and held.events("resumed")[0]["iteration"] > 0


@on_one_and_on_two
def test_its_limit_can_be_raised_although_its_user_has_moved_that(held, machines):
    finish_after_a_save(held, machines, "tunable limit = 300\n" + WRITING.replace("k == 299", "k < 0").replace("0..300", "0..limit"))
    (held.out / "first.npy").unlink()
    assert f"no longer there: {held.out}/first.npy" in held.submit(*machines, "--set=limit=310").wait().stderr
    assert np.load(held.out / "u.npy")[0] == 310


@on_one_and_on_two
def test_it_does_write_one_again_that_it_has_kept_to_read_back(held, machines):
    finish_after_a_save(held, machines, "tunable unused = 1\n" + WRITING.replace("k == 299", "k < 0") + 'read u from "first.npy"')
    (held.out / "first.npy").unlink()
    held.submit(*machines).wait()
    assert np.load(held.out / "first.npy")[0] == 1


def test_one_that_has_let_its_restart_point_go_names_any(held):
    finish_after_a_save(held, ONE_MACHINE)
    (held.out / "u.npy").unlink()
    assert "u.npy" in held.submit(*ONE_MACHINE).wait(1).stderr and len(held.events("started")) == 1


@on_one_and_on_two
def test_a_job_that_has_saved_keeps_its_directory(held, machines):
    finish_after_a_save(held, machines)
    for option in "--set=step=2", "--no-fusion", "--checkpoint=off", "--output=other":
        assert "another --job" in held.tessel("run", *held.arguments("--job", "job", *machines, option), status=75).stderr
    held.write("print 1")
    assert "another --job" in held.submit(*machines).wait(75).stderr
    assert np.load(held.out / "u.npy")[0] == 300


@on_one_and_on_two
def test_one_that_has_not_gives_it_to_an_edited_program_or_to_other_inputs(tessel, tmp_path, machines):
    np.save(tmp_path / "x", [1.0])
    tessel.write("input x: [0..1] f64\nassert max(x) < 0")
    run(tessel, machines, status=1)
    tessel.write("input x: [0..1] f64\nprint max(x)\noutput y = x")
    assert run(tessel, machines).stdout == "1\n"
    np.save(tmp_path / "x", [2.0])
    assert run(tessel, machines).stdout == "2\n" and np.load(tmp_path / "y.npy")[0] == 2


@pytest.mark.parametrize("machines", [[], SIMULATED], ids=["one", "two"])
def test_a_steered_result_outlasts_a_move_and_another_option(tessel, tmp_path, machines):
    (tmp_path / "first").mkdir()
    tessel.write(PASSES + "\noutput u", "first/program.tsl")
    command = "run", "program.tsl", "-n", 2, "--job", "job", *machines
    for settings in [], ["--set=passes=40", "--set=weight=10"]:
        tessel(*command, *settings, prefix=["env", "-C", "first"])
    wait_until(lambda: not tessel.processes(), "the nodes to leave")
    (tmp_path / "first").rename(tmp_path / "second")
    tessel(*command, "--no-fusion", prefix=["env", "-C", "second"], status=75)
    assert tessel(*command, prefix=["env", "-C", "second"]).stdout == "130\n" and np.load(tmp_path / "second/u.npy")[0] == 130


def as_of_another_build(job, **terms):
    description = json.loads((job / "job.json").read_text())
    (job / "job.json").write_text(json.dumps(description | {"version": "0.2.0 (build 0123456789ab)"} | terms))


def test_a_job_that_another_build_finished_is_not_run_again(tessel, tmp_path):
    tessel.write(PASSES + "\noutput u")
    run(tessel, [])
    as_of_another_build(tmp_path / "job")
    written = (tmp_path / "u.npy").stat().st_mtime_ns
    assert "the version of Tessel" in run(tessel, [], status=75).stderr and (tmp_path / "u.npy").stat().st_mtime_ns == written


@pytest.mark.parametrize("number, is_handed_over", [(1, False), (2, True)])
def test_no_restart_point_goes_to_a_build_that_would_remove_it(held, number, is_handed_over):
    builds = held.directory / "builds"
    held.tessel.environment["TESSEL_BUILDS"] = str(builds)
    run_and_kill(held, 1, *ONE_MACHINE)
    (builds / "0123456789ab/bin").mkdir(parents=True)
    held.tessel.write("#!/bin/sh\necho handed over", "builds/0123456789ab/bin/tessel").chmod(0o700)
    as_of_another_build(held.job, format=number)
    result = held.submit(*ONE_MACHINE, "--set=step=2").wait(0 if is_handed_over else 75)
    assert (result.stdout == "handed over\n") == is_handed_over and (held.job / "restart.point/point").exists()


@on_one_and_on_two
def test_each_end_names_the_files_of_all_earlier_ends(tessel, machines):
    tessel.write(PASSES + '\nwrite u to "end{passes}.npy"')
    for passes in 30, 31, 32:
        said = run(tessel, machines, f"passes={passes}").stderr
    assert "end30.npy" in said and "end31.npy" in said and "end32.npy" not in said


@pytest.mark.xfail(strict=True, reason="journal/bugs/job_that_reads_back_cannot_repeat_its_end.md")
def test_a_finished_job_that_reads_its_own_files_writes_a_removed_output_again(tessel):
    tessel.write("""var u, v: [0..9] int
iterate k in 0..80 { write u + 1 to "own.npy"; read v from "own.npy"; u = v }
output u""")
    run(tessel, SIMULATED)
    (tessel.directory / "u.npy").unlink()
    run(tessel, SIMULATED)
    assert np.load(tessel.directory / "u.npy")[0] == 80
