"""What nobody should have to come and do: start lost machines, and clear up after old jobs."""

import os
import shlex
import shutil
import signal
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest
from held import JOINING, PROGRAM, SIMULATED, printed, send

from faults.jobs import stands_still
from support import wait_until


def test_lost_machines_are_started_again(held, tessel):
    run = held.submit(*SIMULATED, "--spares", 1)
    for k in 60, 120, 180:
        held.run_to(k)
        # A machine that has come back may make the workers restart.
        victim = wait_until(lambda: [one for one in tessel.status("job")["machines"] if one["workers"]], "workers")[0]
        resumed = len(held.events("resumed"))
        os.killpg(victim["pid"], signal.SIGKILL)
        wait_until(lambda: len(held.events("resumed")) > resumed, "a recovery")
    wait_until(lambda: len((now := tessel.status("job"))["machines"] + now.get("joining", [])) == 3, "the spare")
    held.allow()
    assert run.wait().stdout == printed()


def test_a_removed_job_does_not_make_its_scratch_again(held, tessel):
    run = held.submit(*SIMULATED)
    held.run_to(120)
    held.kill_submitter(run)  # It might end the nodes before they next write.
    processes = tessel.processes()
    send(processes, signal.SIGSTOP)
    wait_until(lambda: all(map(stands_still, processes)), "the job to stand still")
    shutil.rmtree(held.job)
    held.allow(200)
    send(processes, signal.SIGCONT)
    run.wait(None)
    held.wait_until_gone()
    assert not held.job.exists()


def join_with_default_scratch(held, job):
    """Only one node of a host can have it."""
    run = held.tessel.start("run", *held.arguments("--job", job, *JOINING))
    wait_until(lambda: "waiting for" in run.stderr, "the invitation")
    for words in ["--name", "a"], ["--name", "b", "--scratch", "disk/b"]:
        held.tessel.start("node", "--join", job, *words, "--simulated", "--allow-memory-scratch", "--interface", "lo")
    return run


@pytest.fixture
def default_store(held):
    """Of a running job, which has saved."""
    run = join_with_default_scratch(held, held.job)
    held.run_to(120)
    store = Path(f"/var/tmp/tessel-{os.getuid()}") / stores(held)[0].name
    assert store.exists()
    held.kill_submitter(run)
    run.wait(None)
    yield store
    held.kill_everything()
    shutil.rmtree(store, ignore_errors=True)


@contextmanager
def standing_still(tessel):
    processes = tessel.processes()
    send(processes, signal.SIGSTOP)
    wait_until(lambda: all(map(stands_still, processes)), "the job to stand still")
    yield
    send(processes, signal.SIGCONT)


def test_a_running_job_that_is_removed_clears_the_default_scratch(held, tessel, default_store):
    with standing_still(tessel):
        shutil.rmtree(held.job)
    held.wait_until_gone()
    assert not default_store.exists()


@pytest.mark.parametrize("copy", ["cp -a job far", "mkdir far && tar cC job . | tar xC far"], ids=["cp", "tar"])
def test_one_that_is_moved_to_another_file_system_resumes_there(held, tessel, default_store, copy):
    far = held.directory / "far"
    with standing_still(tessel):
        subprocess.run(["sh", "-c", copy], cwd=held.directory, check=True)
        shutil.rmtree(held.job)
    held.wait_until_gone()
    assert default_store.exists()
    held.allow()
    assert join_with_default_scratch(held, far).wait().stdout == printed()
    assert held.events("resumed")[-1]["iteration"] >= 70


def stores(held):
    return list(held.directory.glob("disk/*/job-*"))


def clean(tessel, *words, **how):
    return tessel("clean", "--scratch", "disk", *words, **how).stdout


def stopped_job(held):
    run = held.submit(*SIMULATED, "--scratch", "disk")
    held.run_to(120)
    assert clean(held.tessel, "job", stores(held)[0].name).count("its job is running") == 2
    held.kill_everything()
    run.wait(None)
    wait_until(lambda: "running" not in clean(held.tessel), "the killed nodes to close their files")


def failed_job(held, directory):
    program = held.tessel.write("var m: [0..4] f64\niterate k in 0..60 { m += 1 }\nassert sum(m) < 0", "failing.tsl")
    held.tessel("run", program, *SIMULATED, "--scratch", "disk", "--job", directory, status=1)
    wait_until(lambda: "running" not in clean(held.tessel), "the nodes to end")


@pytest.mark.parametrize("how", ["renamed", "packed"])
def test_a_job_that_was_moved_resumes_after_a_clean(held, tessel, how, tmp_path_factory):
    stopped_job(held)
    far = tmp_path_factory.mktemp("far")
    if how == "packed":
        shutil.make_archive(far / "job", "tar", held.job)
        shutil.rmtree(held.job)
    else:
        held.job.rename(far / "job")
    assert clean(tessel).count("kept") == 2 == len(stores(held))
    if how == "packed":
        shutil.unpack_archive(far / "job.tar", far / "job")
    held.allow()
    tessel("run", *held.arguments("--job", far / "job", *SIMULATED, "--scratch", "disk"))
    assert held.events("resumed")[-1]["iteration"] >= 70 and (far / "job/log").read_text() == printed()


def test_clean_gives_the_command_that_removes_a_missing_jobs_stores(held, tessel):
    failed_job(held, "job")
    (held.directory / "disk" / "job-of-my-own").mkdir()
    assert clean(tessel, "job", stores(held)[0].name).count("can be resumed") == 2
    shutil.rmtree(held.job)
    _, *command = shlex.split(clean(tessel).splitlines()[-1])
    assert tessel(*command, "--dry-run").stdout.count("would remove") == 2 == len(stores(held))
    assert tessel(*command).stdout.count("removed") == 2
    assert not stores(held) and (held.directory / "disk" / "job-of-my-own").exists()
    assert "no folder" in tessel("clean", "--scratch", "nowhere", status=1).stderr


def test_a_path_names_only_the_one_job_that_has_left_it(held, tessel):
    failed_job(held, "job")
    moved = set(stores(held))
    held.job.rename(held.directory / "moved")
    failed_job(held, "job")
    shutil.rmtree(held.job)
    assert "several jobs" in tessel("clean", "job", "--scratch", "disk", status=1).stderr and len(stores(held)) == 4
    (held.directory / "moved").rename(held.job)
    clean(tessel, "./job/")
    assert set(stores(held)) == moved


@pytest.mark.parametrize("answer, left", [("y", 0), ("", 2)])
def test_on_a_terminal_clean_asks(held, tessel, answer, left):
    failed_job(held, "job")
    shutil.rmtree(held.job)
    ours, theirs = os.openpty()
    with open(ours, "r+b", buffering=0) as terminal, open(theirs):
        terminal.write(f"{answer}\n".encode())
        clean(tessel, prefix=["sh", "-c", 'exec "$@" <"$0" >"$0"', os.ttyname(theirs)])
    assert len(stores(held)) == left


def test_clean_removes_a_finished_jobs_stores_unless_it_has_been_run_again(held, tessel):
    held.write(PROGRAM.replace("print sum(u)", "print sum(u) + held(300)"))
    held.allow()
    held.submit(*SIMULATED, "--scratch", "disk").wait()
    wait_until(lambda: clean(tessel, "--dry-run").count("would remove") == 2, "the nodes to end")
    (held.out / "u.npy").unlink()
    (held.directory / "trace").write_text("")
    held.allow(300)
    run = held.submit(*SIMULATED, "--scratch", "disk")
    held.run_to(300, saves=False)
    held.kill_everything()
    run.wait(None)
    wait_until(lambda: "running" not in clean(tessel), "the killed nodes to close their files")
    assert len(stores(held)) == 2
    held.allow()
    held.submit(*SIMULATED, "--scratch", "disk").wait()
    shutil.rmtree(held.job)
    wait_until(lambda: "running" not in clean(tessel), "the nodes to end")
    assert not stores(held)
