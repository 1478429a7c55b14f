"""A job's directory is its user's and its own, and lasts while anything in it is of use."""

import json
import os
import shutil
import signal
import stat
import subprocess

import numpy as np
import pytest
from held import SIMULATED, printed, send

from support import wait_until


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make another user's files")
@pytest.mark.parametrize("planted", ["job", "job/keys"])
def test_what_another_user_has_made_is_not_used(held, planted):
    held.allow()
    held.submit(*SIMULATED).wait()
    os.chown(held.directory / planted, 65534, 65534)
    assert "another user" in held.submit(*SIMULATED).wait(1).stderr


def test_a_group_that_shares_the_project_cannot_write_to_the_job(held):
    held.allow()
    held.directory.chmod(0o2775)
    held.submit(*SIMULATED, prefix=["sh", "-c", 'umask 002; exec "$@"', "-"]).wait()
    assert stat.S_IMODE(held.job.stat().st_mode) & 0o077 == 0


@pytest.mark.parametrize("name", ["program.tsl", "log", "summary.json", "keys/mine", "inputs/m.npy"])
def test_a_folder_with_the_users_own_files_is_refused_untouched(held, name):
    held.allow()
    (held.job / name).parent.mkdir(parents=True)
    (held.job / name).write_text("A week's work.")
    held.job.chmod(0o775)
    assert name.split("/")[0] in held.submit().wait(1).stderr
    assert [path.read_text() for path in held.job.rglob("*") if path.is_file()] == ["A week's work."]
    assert stat.S_IMODE(held.job.stat().st_mode) == 0o775


@pytest.mark.parametrize("name, nth", [("job.json", 1), ("job.json", 2), ("job.json", 3), ("log.length", 1)])
def test_a_file_that_cannot_be_opened_is_not_taken_for_absent(held, name, nth):
    held.submit(*SIMULATED)
    held.run_to(120)
    wait_until((held.job / "log.length").exists, "lines to be logged")
    held.kill_everything()
    held.allow()
    result = held.submit(*SIMULATED, env=held.failing("open", name, nth)).wait(None)
    assert (held.directory / "failed").exists() and result.returncode in (0, 75)
    if result.returncode:
        result = held.submit(*SIMULATED).wait()
    assert result.stdout == printed() and held.events("resumed")[-1]["iteration"] >= 70


@pytest.mark.parametrize("keeper_too", [False, True])
def test_a_job_ends_when_its_directory_is_removed(held, keeper_too):
    run = held.submit(*SIMULATED, "--scratch", "scratch")
    held.run_to(120)
    send([run.pid, *held.keepers() * keeper_too], signal.SIGKILL)
    wait_until(lambda: shutil.rmtree(held.job, ignore_errors=True) or not held.job.exists(), "the removal")
    held.wait_until_gone()
    assert not held.job.exists()


def test_a_job_without_a_name_is_kept_if_its_lines_did_not_get_out(held):
    held.allow()
    full = ["sh", "-c", 'exec "$@" > /dev/full', "-"]
    result = held.tessel("run", *held.arguments(*SIMULATED), prefix=full, status=75)
    (log,) = held.out.glob("*/log")
    assert log.read_text() == printed() and str(log) in result.stderr


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGHUP, signal.SIGTERM])
@pytest.mark.parametrize("options", [[], ["--checkpoint", "off"]])
def test_a_job_without_a_name_ends_with_its_command(held, tessel, number, options):
    run = tessel.start("run", *held.arguments(*SIMULATED, *options))
    held.run_to(120, saves=False)
    run.signal(number)
    run.wait(None)
    held.wait_until_gone()
    assert not (held.out / "u.npy").exists()
    assert number != signal.SIGTERM or options or "To resume, add: --job" in run.stderr


def test_and_its_frozen_machines_then_publish_nothing(held, tessel):
    run = tessel.start("run", *held.arguments(*SIMULATED, "--checkpoint", "off"))
    held.run_to(299, saves=False)
    machines = set(tessel.processes()) - {run.pid, *held.keepers()}
    send(machines, signal.SIGSTOP)
    run.signal(signal.SIGKILL)
    wait_until(lambda: list(held.out.glob("tessel-job-*/job.facts/*.closed.*")), "the end")
    held.allow()
    send(machines, signal.SIGCONT)
    held.wait_until_gone()
    assert not (held.out / "u.npy").exists()


def test_a_job_without_a_name_outlasts_an_input_that_is_away(held, tessel):
    held.write("input c: [0..100] int\nvar a: [0..100] int\niterate k in 0..300 { a += c + held(k) }\nprint sum(a)")
    inputs = held.directory / "in"
    inputs.mkdir()
    np.save(inputs / "c.npy", np.arange(100))
    command = ["run", *held.arguments(*SIMULATED, "--input", "in", "--pause-limit", 1, "--keep-inputs", "off")]
    run = tessel.start(*command)
    held.run_to(120)
    (job,) = held.out.glob("tessel-job-*")
    inputs.rename(held.directory / "away")
    os.kill(tessel.status(job)["machines"][0]["workers"][0]["pid"], signal.SIGKILL)
    assert f"--job {job}" in run.wait(75).stderr
    (held.directory / "away").rename(inputs)
    held.allow()
    assert tessel(*command, "--job", job).stdout == "1485000\n"
    assert held.events("resumed")[-1]["iteration"] >= 70


def test_a_job_without_a_name_keeps_its_checkpoint_after_an_error(held):
    held.write("var a: [0..100] int\niterate k in 0..300 { a += 1 }\nassert sum(a) < 0")
    assert "To resume, add: --job" in held.tessel("run", *held.arguments(*SIMULATED), status=1).stderr
    assert list(held.out.glob("*/keys"))


def test_one_that_fails_before_a_save_leaves_its_input_for_the_same_command(held, tessel):
    held.write("""input model: [0..100] int
var m, band: [0..100] int
m = model
iterate k in 0..3 {
  read band from "band{k}.npy"
  m = 2 * m + band
  write m to "model.npy"
}""")
    held.out.mkdir()
    for name in "model", "band0", "band1":
        np.save(held.out / name, np.arange(100))
    command = ["run", *held.arguments(*SIMULATED, "--input", "out")]
    tessel(*command, status=1)
    assert (np.load(held.out / "model.npy") == np.arange(100)).all() and not list(held.out.glob(".*"))
    np.save(held.out / "band2", np.arange(100))
    tessel(*command)
    assert (np.load(held.out / "model.npy") == 15 * np.arange(100)).all()


@pytest.mark.parametrize("options", [[], SIMULATED, [*SIMULATED, "--checkpoint", "off"]])
@pytest.mark.parametrize("removal", ["rm -r job", "mv job old", "rm -f job/* || true"])
def test_a_removed_job_leaves_the_next_one_alone(held, tessel, options, removal):
    options = [*options, "--scratch", "scratch"] if options else []
    old = held.submit(*options)
    held.run_to(120, saves=False)
    earlier = set(tessel.processes())
    send(earlier, signal.SIGSTOP)
    tessel.start_other("sh", "-c", removal).wait()
    held.allow()
    assert held.submit(*options, "--set", "step=2").wait().stdout == printed(2)
    state = (held.job / "state.json").read_text()
    send(earlier, signal.SIGCONT)
    old.wait(75)
    held.wait_until_gone()
    assert np.load(held.out / "latest.npy")[0] == np.load(held.out / "u.npy")[0] == 600
    assert (held.job / "log").read_text() == printed(2) and (held.job / "state.json").read_text() == state


def test_an_old_copy_of_the_directory_is_not_shut_out_by_the_jobs_later_writers(held):
    def begin_on_new_machines():
        held.kill_everything()
        shutil.rmtree(held.job / "scratch")
        (held.directory / "trace").write_text("")
        return held.submit(*SIMULATED, "--accept-older", "--pause-limit", 15)

    held.submit(*SIMULATED)
    held.run_to(20)
    held.kill_everything()
    shutil.copytree(held.job, held.directory / "earlier")
    for _ in range(2):
        begin_on_new_machines()
        held.run_to(20)
    held.kill_everything()
    shutil.rmtree(held.job)
    (held.directory / "earlier").rename(held.job)
    held.allow()
    assert begin_on_new_machines().wait().stdout == printed()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make another user's link")
def test_events_are_not_appended_through_another_users_link(tessel, tmp_path):
    command = ["run", tessel.write("print 1"), "--events"]
    assert '"finished"' in tessel(*command, "/dev/stdout").stdout
    (tmp_path / "events").symlink_to("profile")
    tessel(*command, "events")
    before = (tmp_path / "profile").read_text()
    os.lchown(tmp_path / "events", 65534, 65534)
    assert "another user's link" in tessel(*command, "events", status=1).stderr
    assert (tmp_path / "profile").read_text() == before


@pytest.mark.parametrize("path", ["/dev/stdout", "/dev/fd/3"])
def test_events_reach_a_descriptor_of_the_command(held, path):
    held.allow()
    through_a_pipe = ["bash", "-o", "pipefail", "-c", '"$@" 3>&1 | cat', "-"]
    lines = held.submit(*SIMULATED, "--events", path, prefix=through_a_pipe).wait().stdout.splitlines()
    events = [json.loads(line)["event"] for line in lines if line.startswith("{")]
    assert events.count("started") == events.count("finished") == 1 and "saved" in events


@pytest.mark.parametrize("machines", [SIMULATED, ["-n", 2]], ids=["several", "one"])
def test_events_and_printed_lines_can_share_a_file(tessel, tmp_path, machines):
    program = tessel.write("iterate k in 0..120 { print k }")
    tessel("run", program, *machines, "--events", "/dev/stdout", prefix=["sh", "-c", '"$@" > both', "-"])
    lines = (tmp_path / "both").read_text().splitlines()
    assert [line for line in lines if not line.startswith("{")] == [str(k) for k in range(120)]
    events = [json.loads(line)["event"] for line in lines if line.startswith("{")]
    assert events.count("started") == events.count("finished") == 1


def test_a_recovery_waits_until_keys_that_were_opened_to_a_group_are_closed(held, tessel):
    run = held.submit_and_join()
    held.run_to(60)
    subprocess.run(["chmod", "-R", "g+rwX", held.job], check=False)  # Drafts come and go.
    workers = [pid for pid, name in tessel.processes().items() if name == "tessel-worker"]
    assert workers
    send(workers[:1], signal.SIGKILL)
    wait_until(lambda: held.events("paused"), "the pause")
    assert "chmod -R go=" in held.events("paused")[0]["reason"]
    subprocess.run(["chmod", "-R", "go=", held.job], check=False)
    held.allow()
    assert run.wait().stdout == printed()


@pytest.mark.parametrize("is_made_by_the_user", [False, True])
def test_a_running_job_survives_the_opening_of_its_project_to_a_group(held, tmp_path_factory, is_made_by_the_user):
    if is_made_by_the_user:
        held.job.mkdir(0o755)
    run = held.submit(*SIMULATED, "--archive", "archive", "--scratch", tmp_path_factory.mktemp("scratch"))
    held.run_to(60)
    subprocess.run(["chmod", "-R", "775", held.directory], check=False)  # Drafts come and go.
    held.allow()
    assert run.wait().stdout == printed()
