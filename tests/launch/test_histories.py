"""A job's lines, files and checkpoint are of one history, whatever is changed, copied or restored."""

import shutil
import time

import h5py
import numpy as np
import pytest

from held import SIMULATED, printed
from lives import ONE_MACHINE, on_one_and_on_two, run_and_kill, step_until_saved
from support import wait_until

BLOWING_UP = """tunable rate = 1
var u: [0..100] int
iterate k in 0..300 {
  u += rate + held(k)
  let peak = max(u)
  if k == 2 or peak > 227 { write u to "best.npy"; write u to "u{peak}.npy"; write u to "all.h5:u{peak}" }
  print k, peak
  assert peak < 230
}
"""
STEPPING = """tunable step = 1
var u: [0..100] int
iterate k in 0..300 {
  u += step + held(k)
  if k % 20 == 0 { write u to "u{max(u)}.npy" }
}
output u
"""
PRINTING = "tunable step = 1\nvar u: [0..100] int\niterate k in 0..400 { u += step + held(k); print max(u) }"


def values(held, count=300):
    """Of u after each iteration, by the changes that were announced."""
    steps = {event["iteration"]: int(*event["values"].values()) for event in held.events("tuned")}
    step, found = 1, [0]
    for k in range(count):
        step = steps.get(k, step)
        found.append(found[-1] + step)
    return found[1:]


def fail_after_a_save(held, machines):
    held.write(BLOWING_UP)
    run = held.submit(*machines)
    step_until_saved(held, 5)
    held.allow()
    run.wait(1)
    assert np.load(held.out / "best.npy")[0] < 230 and np.load(next(held.out.glob("unpublished-*/best.npy")))[0] == 230


def published(held):
    return {path.name for path in held.out.iterdir() if not path.name.startswith("unpublished-")}


@on_one_and_on_two
@pytest.mark.parametrize("failures", [1, 2])
def test_a_mended_job_has_no_file_or_line_of_its_failure(held, machines, failures):
    fail_after_a_save(held, machines)
    if failures == 2:
        held.submit(*machines).wait(1)
    result = held.submit(*machines, "--set", "rate=-1").wait()
    peaks = values(held)
    written = [peak for k, peak in enumerate(peaks) if k == 2 or peak > 227]
    assert result.stdout == "".join(f"{k} {peak}\n" for k, peak in enumerate(peaks))
    assert published(held) == {"best.npy", "all.h5", *(f"u{peak}.npy" for peak in written)}
    assert np.load(held.out / "best.npy")[0] == written[-1]
    with h5py.File(held.out / "all.h5") as file:
        assert set(file) == {f"u{peak}" for peak in written}


def test_also_on_one_machine_before_its_first_point(held):
    held.write(BLOWING_UP)
    held.allow()
    held.submit("--save-period", 3600).wait(1)
    held.submit("--set", "rate=-1").wait()
    assert published(held) == {"best.npy", "all.h5", "u-3.npy"}


@on_one_and_on_two
def test_and_keeps_what_its_user_has_added(held, machines):
    fail_after_a_save(held, machines)
    (held.out / "u230.npy").write_text("mine")
    with h5py.File(held.out / "all.h5", "r+") as file:
        file["mine"] = 1
    held.submit(*machines, "--set", "rate=-1").wait()
    assert (held.out / "u230.npy").read_text() == "mine"
    with h5py.File(held.out / "all.h5") as file:
        assert "u3" in file and "mine" in file and "u230" not in file


@on_one_and_on_two
def test_a_change_after_a_kill_follows_every_published_file(held, machines):
    held.write(STEPPING)
    held.submit(*machines)
    step_until_saved(held, 1)
    held.run_to(215, saves=False)
    step_until_saved(held, 215)
    wait_until((held.out / "u161.npy").exists, "a late file")
    held.kill_everything()
    for saves in "scratch", "restart.point":
        shutil.rmtree(held.job / saves, ignore_errors=True)
    held.allow()
    held.submit(*machines, "--set", "step=1000", "--accept-older").wait()
    assert {path.name for path in held.out.iterdir()} == {"u.npy", *(f"u{value}.npy" for value in values(held)[::20])}


@on_one_and_on_two
def test_and_every_line_that_was_shown(held, machines):
    held.write(PRINTING)
    run = held.submit(*machines, env=held.failing("open", "log.length."))  # So no line counts as synced.
    k = step_until_saved(held, 1) + 9
    held.run_to(k, saves=False)
    wait_until(lambda: run.stdout.count("\n") == k, "the lines")
    held.kill_everything()
    held.allow()
    assert held.submit(*machines, "--set", "step=2").wait().stdout.startswith(f"{run.stdout}{k + 2}\n")


@on_one_and_on_two
def test_no_line_is_shown_before_the_frontier_is_synced(held, machines):
    held.write(PRINTING)
    run = held.submit(*machines, env=held.failing("sync", "job.frontier"))
    step_until_saved(held, 1)
    assert run.stdout == (held.job / "log").read_text() == ""


def test_a_change_that_follows_the_last_line_is_not_dropped(held):
    held.write('tunable limit = 100\nvar u: [0..9] int\niterate k in 0..limit { u += 1 + held(k) }\nprint max(u)\nu += held(1000 + max(u))\noutput u')
    run = held.submit(*ONE_MACHINE)
    step_until_saved(held, 1)
    held.allow(1000)
    wait_until(lambda: run.stdout, "the last line")
    held.kill_everything()
    held.allow()
    assert held.submit(*ONE_MACHINE, "--set", "limit=120").wait().stdout == "100\n120\n"
    assert held.submit(*ONE_MACHINE, "--set", "limit=120").wait().stdout == "120\n"


def test_a_checkpoint_that_was_given_up_does_not_come_back(held):
    held.write(STEPPING.replace("k % 20 == 0", "k < 0"))
    run_and_kill(held, 60, *SIMULATED, "--scratch", "first")
    held.submit(*SIMULATED, "--scratch", "second", "--accept-older", "--set", "step=1000")
    wait_until(lambda: held.events("tuned"), "the change")
    held.kill_everything()
    held.allow()
    held.submit(*SIMULATED, "--scratch", "first", "--accept-older").wait()
    assert np.load(held.out / "u.npy")[0] == values(held)[-1]


@pytest.mark.parametrize("first_step", [1, 2])
def test_a_directory_does_not_go_on_from_the_checkpoint_of_another_history(held, first_step):
    def back_up(name):
        for part in "job", "scratch":
            shutil.copytree(held.directory / part, held.directory / name / part, symlinks=True)

    def restore(name, *parts):
        for part in parts:
            shutil.rmtree(held.directory / part)
            shutil.copytree(held.directory / name / part, held.directory / part, symlinks=True)

    held.write(PRINTING)
    machines = [*SIMULATED, "--scratch", "scratch", "--pause-limit", 5]
    run_and_kill(held, 1, *machines)
    back_up("common")
    run_and_kill(held, 120, *machines, *["--set", "step=2"] * (first_step == 2))
    back_up("first")
    restore("common", "job", "scratch")
    run_and_kill(held, 240, *machines, "--set", "step=3")
    run_and_kill(held, 300, *machines)  # So its epoch is the later one.
    restore("first", "job")
    held.allow()
    result = held.submit(*machines).wait(75)
    assert "from one backup" in result.stderr and 3 not in np.diff(list(map(int, result.stdout.split())))


def test_a_copy_of_the_directory_is_refused_while_the_original_is_there(held):
    run_and_kill(held, 1, *SIMULATED, "--scratch", "scratch")
    held.allow()
    shutil.copytree(held.job, held.directory / "trial")
    copy = ["run", *held.arguments("--job", "trial", *SIMULATED, "--scratch", "scratch")]
    assert "is a copy of" in held.tessel(*copy, status=75).stderr
    shutil.rmtree(held.job)
    assert held.tessel(*copy).stdout == printed() and held.events("resumed")[-1]["iteration"] > 0


def test_a_fresh_job_in_what_is_left_of_a_copy_leaves_the_original_alone(held):
    held.write('var u, v: [0..9] int = 1\nwrite u to "u.npy"\niterate k in 0..300 { u += held(k) }\nread v from "u.npy"\nprint sum(u + v)')
    run_and_kill(held, 1, *SIMULATED, "--scratch", "scratch")
    held.allow()
    for path in shutil.copytree(held.job, held.directory / "trial").iterdir():
        if path.is_file() and path.name != "places":
            path.unlink()
    (held.directory / "trial/places.workers").mkdir(exist_ok=True)
    held.tessel("run", "held.tsl", "--job", "trial", "--output", "elsewhere", *SIMULATED)
    assert held.submit(*SIMULATED, "--scratch", "scratch").wait().stdout == "18\n"


def test_so_is_a_second_copy_once_the_first_has_taken_its_place(held):
    run_and_kill(held, 1, *SIMULATED, "--scratch", "scratch")
    held.allow()
    shutil.copytree(held.job, held.directory / "first")
    held.job.rename(held.directory / "second")
    for name, status in ("first", 0), ("second", 75):
        held.tessel("run", *held.arguments("--job", name, *SIMULATED, "--scratch", "scratch"), status=status)


@on_one_and_on_two
@pytest.mark.parametrize("deed", ["restored", "removed"])
def test_an_output_directory_that_was_put_back_is_told_from_a_removed_file(held, machines, deed):
    held.write('var u: [0..9] int\niterate k in 0..300 { u += 1 + held(k); if k % 120 == 0 { write u to "{k}/u.npy" } }')
    run_and_kill(held, 1, *machines)
    backup = shutil.copytree(held.out, held.directory / "backup")
    run_and_kill(held, 121, *machines)
    held.submit(*machines)
    wait_until((held.out / "120/u.npy").exists, "the second file")
    held.kill_everything()
    if deed == "restored":
        shutil.rmtree(held.out)
        backup.rename(held.out)
    else:
        shutil.rmtree(held.out / "120")
    held.allow()
    assert "120/u.npy" in held.submit(*machines).wait(75 if deed == "restored" else 0).stderr
    assert "120/u.npy" in held.submit(*machines).wait(1).stderr
    assert sorted(str(path.relative_to(held.out)) for path in held.out.glob("*/*.npy")) == ["0/u.npy", "240/u.npy"]


def test_renaming_a_running_jobs_directory_costs_no_staged_file(held):
    held.write('var u, v: [0..9] int\niterate k in 0..300 { u += 1 + held(k); if k == 0 { write u to "u.npy" } }\nread v from "u.npy"\nprint sum(v)')
    run = held.submit(*SIMULATED, "--scratch", "scratch")
    step_until_saved(held, 1)
    held.job.rename(held.directory / "other")
    run.wait(75)
    held.kill_everything()
    (held.directory / "other").rename(held.job)
    held.allow()
    assert held.submit(*SIMULATED, "--scratch", "scratch").wait().stdout == "9\n"


def test_a_failed_job_without_a_name_keeps_a_save_of_its_first_iteration(held):
    held.write("var u: [0..9] int\niterate pass in 0..3 {\nfor k in 0..300 { u += 1 + held(max(u)) }\nassert max(u) < 0\n}")
    run = held.tessel.start("run", *held.arguments(*SIMULATED, "--save-period", 1))
    for k in range(1, 299):
        if not held.events("saved"):
            held.run_to(k, saves=False)
            time.sleep(0.3)  # Such saves come by the clock.
    held.allow()
    assert "To resume, add" in run.wait(1).stderr and {event["iteration"] for event in held.events("saved")} == {0}
