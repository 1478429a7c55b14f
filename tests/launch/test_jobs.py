"""The same command starts a job, attaches to it, or resumes it; a different job is refused."""

import fcntl
import os
import shutil
import signal
import socket
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

from support import copy_keys, events_in, files_in, wait_until

TWO = ["-n", 4, "--simulate-machines", 2]


def test_a_job_leaves_nothing_running(tessel, persistent):
    result = tessel(*persistent.command(*TWO, "--spares", 1, pause=0))
    persistent.check(result)
    assert "simulated" in result.stderr
    assert not tessel.processes()
    assert tessel.status("job")["state"] == "finished"


def test_a_job_without_a_directory_leaves_only_its_outputs(tessel, persistent, tmp_path):
    tessel("run", *persistent.arguments(*TWO, pause=0))
    assert files_in(tmp_path / "out") == files_in(tmp_path / "expected")


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGHUP, signal.SIGTERM])
def test_a_killed_client_only_detaches(tessel, persistent, number):
    persistent.start(*TWO).signal(number)
    persistent.check(tessel(*persistent.command(*TWO)))
    assert len(events_in(persistent.events, "started")) >= 1
    assert not events_in(persistent.events, "failed")


def test_an_unwatched_job_finishes_and_keeps_its_log(tessel, persistent):
    persistent.start(*TWO).signal(signal.SIGKILL)
    wait_until(lambda: not tessel.processes(), "the job to end")
    assert tessel.status("job")["state"] == "finished"
    assert len(events_in(persistent.events, "finished")) == 1
    persistent.check()


def test_two_clients_each_see_every_line_and_write_no_event_twice(tessel, persistent):
    first = persistent.start(*TWO)
    persistent.check(tessel(*persistent.command(*TWO)))
    persistent.check(first.wait())
    saved = [event["iteration"] for event in events_in(persistent.events, "saved")]
    assert saved == sorted(set(saved))


def test_a_killed_keeper_is_replaced(tessel, persistent):
    run = persistent.start(*TWO)
    (keeper,) = [pid for pid, name in tessel.processes().items() if name == "tessel-keeper"]
    os.kill(keeper, signal.SIGKILL)
    persistent.check(run.wait())
    assert not events_in(persistent.events, "resumed")


def kill_the_machines_and_the_client(tessel, run):
    for machine in tessel.status("job")["machines"]:
        os.killpg(machine["pid"], signal.SIGKILL)
    run.signal(signal.SIGKILL)


INTERRUPTIONS = {
    "ctrl-c": lambda tessel, run: (run.signal(signal.SIGINT), run.wait(75)),
    "stop": lambda tessel, run: (tessel("stop", "job"), run.wait(75)),
    "everything killed": lambda tessel, run: tessel.kill_all(),
    "all but the keeper killed": kill_the_machines_and_the_client,
}


@pytest.mark.parametrize("interruption", INTERRUPTIONS)
def test_the_same_command_resumes(tessel, persistent, interruption):
    INTERRUPTIONS[interruption](tessel, persistent.start(*TWO))
    saved = events_in(persistent.events, "saved")[-1]["iteration"]
    persistent.check(tessel(*persistent.command(*TWO)))
    assert events_in(persistent.events, "resumed")[-1]["iteration"] >= saved


def test_a_finished_job_can_be_run_again(tessel, persistent, tmp_path):
    tessel(*persistent.command(*TWO, pause=0))
    shutil.rmtree(tmp_path / "out")
    persistent.check(tessel(*persistent.command(*TWO, pause=0)))


def test_a_changed_job_is_refused_and_the_old_one_still_resumes(tessel, persistent, tmp_path):
    run = persistent.start(*TWO)
    assert "`seed`" in tessel(*persistent.command(*TWO, "--set", "seed=2"), status=75).stderr
    INTERRUPTIONS["stop"](tessel, run)

    for options, named in [
        (["--set", "seed=2"], "`seed`"),
        (["--tiles", 8], "tiles"),
        (["--no-fusion"], "--no-fusion"),
        (["--flush-subnormals"], "--flush-subnormals"),
        (["--checkpoint", "off"], "checkpoints"),
        (["-n", 3], "--allow-resize"),
    ]:
        assert named in tessel(*persistent.command(*TWO, *options), status=75).stderr
    for name, before, after, named in [
        ("persistent.tsl", "31 *", "32 *", "the program"),
        ("job/job.json", "(build ", "(build 0", "version"),
    ]:
        text = (tmp_path / name).read_text()
        tessel.write(text.replace(before, after), name)
        assert named in tessel(*persistent.command(*TWO), status=75).stderr
        tessel.write(text, name)

    persistent.check(tessel(*persistent.command(*TWO, "-n", 3, "--allow-resize")))
    assert events_in(persistent.events, "resumed")[-1]["processes"] == 3


@pytest.mark.parametrize("directory, named", [("data", "b.npy"), ("elsewhere", "--input")])
def test_a_changed_input_is_refused(tessel, tmp_path, directory, named):
    text = "input b: [0..9] int\nvar a: [0..9] int\niterate k in 0..1000000000 { [0..9] a += b }\noutput a = a\n"
    command = ["run", tessel.write(text), *TWO, "--job", "job", "--events", "events", "--input"]
    for name in "data", "elsewhere":
        (tmp_path / name).mkdir()
    np.save(tmp_path / "data" / "b.npy", np.arange(9))
    run = tessel.start(*command, "data")
    run.wait_for_event(tmp_path / "events", "saved", lambda event: event["iteration"] > 0)
    INTERRUPTIONS["stop"](tessel, run)
    np.save(tmp_path / directory / "b.npy", np.arange(9)[::-1])
    assert named in tessel(*command, directory, status=75, timeout=60).stderr


def test_nodes_may_be_started_by_anyone_from_a_copy_that_lasts(tessel, persistent, tmp_path):
    def start_nodes():
        options = ["--scratch", "scratch/%n", "--simulated", "--interface", "lo"]
        return [tessel.start("node", "--join", name, "--name", name, *options) for name in "ab"]

    command = persistent.command("-n", 4, "--machines", 2, "--interface", "lo")
    run = tessel.start(*command)
    wait_until(lambda: "tessel node --join" in run.stderr, "the invitation")
    for name in "ab":
        copy_keys(tmp_path / "job", tmp_path / name)
    start_nodes()
    persistent.wait_for_checkpoint(run)

    tessel.kill_all()
    nodes = start_nodes()
    persistent.check(tessel(*command))
    assert events_in(persistent.events, "resumed")[-1]["iteration"] > 0
    for node in nodes:
        node.wait()


def test_a_copy_lasts_although_the_submitters_port_is_taken(tessel, persistent, tmp_path):
    command = persistent.command("-n", 4, "--machines", 2, "--interface", "lo", pause=0)
    run = tessel.start(*command)
    wait_until(lambda: "tessel node --join" in run.stderr, "the invitation")
    for name in "ab":
        copy_keys(tmp_path / "job", tmp_path / name)
    tessel.kill_all()

    def take_the_port():  # The killed client, or another test's job, may still have it.
        try:
            return socket.create_server(("127.0.0.1", int((tmp_path / "job" / "client.port").read_text())))
        except OSError:
            return None

    with wait_until(take_the_port, "the port to be free"):
        for name in "ab":
            tessel.start("node", "--join", name, "--name", name, "--scratch", "scratch/%n", "--simulated", "--interface", "lo")
        persistent.check(tessel(*command, timeout=120))


def test_a_node_that_starts_while_the_keys_are_replaced_leaves_the_old_store_alone(tessel, persistent, tmp_path):
    def start_node(name):
        options = ["--scratch", name, "--simulated", "--allow-memory-scratch", "--interface", "lo"]
        return tessel.start("node", "--join", "job", "--name", name, *options)

    def submit():
        run = tessel.start(*persistent.command("-n", 4, "--machines", 2, "--interface", "lo"))
        wait_until(lambda: "tessel node --join" in run.stderr, "the invitation")
        return run

    run = submit()
    start_node("a"), start_node("b")
    persistent.wait_for_checkpoint(run)
    tessel.kill_all()
    (old_store,) = (tmp_path / "a").iterdir()
    before = {path: path.read_bytes() for path in old_store.iterdir()}

    lock = os.open(old_store, os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)  # The node waits for this, having read the old job's name.
    node = start_node("a")
    wait_until(lambda: old_store in open_files(node.pid), "the node to open the old store")
    node.signal(signal.SIGSTOP)
    for directory in "job", "out":
        shutil.rmtree(tmp_path / directory)
    persistent.events.unlink()
    run = submit()
    os.close(lock)
    node.signal(signal.SIGCONT)
    start_node("b")
    persistent.check(run.wait())
    assert not events_in(persistent.events, "resumed")
    assert {path: path.read_bytes() for path in old_store.iterdir()} == before


def open_files(pid):
    files = []
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):  # It was closed meanwhile.
            files.append(link.readlink())
    return files


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGUSR1])
def test_an_interrupt_before_the_job_begins_is_answered(tessel, tmp_path, number):
    os.mkfifo(tmp_path / "program.tsl")
    run = tessel.start("run", "program.tsl")
    with open(tmp_path / "program.tsl", "w"):  # Returns once the command is reading it.
        run.signal(number)
        assert "interrupted" in run.wait(75).stderr


def test_a_frozen_worker_ends_a_run_on_one_machine(tessel, persistent):
    run = tessel.start(*persistent.command("-n", 3, pause=100_000))
    run.wait_for_event(persistent.events, "started")
    os.kill(max(pid for pid, name in tessel.processes().items() if name == "tessel-worker"), signal.SIGSTOP)
    assert "is frozen" in run.wait(75, timeout=120).stderr
    assert not tessel.processes()


def test_a_run_on_one_machine_survives_being_suspended_whole(tessel, persistent):
    run = tessel.start(*persistent.command("-n", 3))
    run.wait_for_event(persistent.events, "started")
    run.signal(signal.SIGSTOP)
    time.sleep(7)
    run.signal(signal.SIGCONT)
    persistent.check(run.wait())


def test_a_job_whose_machines_never_come_gives_up(tessel, persistent):
    tessel(*persistent.command("--machines", 2, "--interface", "lo", "--pause-limit", 1), status=75, timeout=60)
    assert not tessel.processes()


def test_scratch_that_is_only_memory_needs_consent(tessel, persistent, tmp_path):
    scratch = f"/dev/shm/{tessel.environment['TESSEL_TEST_MARK']}"
    command = persistent.command(*TWO, "--scratch", scratch, pause=0)
    try:
        assert "--allow-memory-scratch" in tessel(*command, status=1).stderr
        result = tessel(*command, "--allow-memory-scratch")
    finally:
        shutil.rmtree(scratch, ignore_errors=True)
    assert "power" in result.stderr
    persistent.check(result)


def test_a_node_of_another_build_is_refused(tessel, persistent):
    tessel(*persistent.command(*TWO, pause=0))
    tessel.write("0.0.1 (build 0)", "job/keys/version")
    assert "same build" in tessel("node", "--join", "job", "--scratch", "scratch", status=1).stderr


@pytest.mark.parametrize("keeper_too", [False, True])
def test_the_same_command_gives_a_paused_job_its_machine_back(tessel, persistent, keeper_too):
    run = persistent.start(*TWO)
    os.killpg(tessel.status("job")["machines"][1]["pid"], signal.SIGKILL)
    run.wait_for_event(persistent.events, "paused")
    run.signal(signal.SIGKILL)
    for pid, name in tessel.processes().items():
        if keeper_too and name == "tessel-keeper":
            os.kill(pid, signal.SIGKILL)
    persistent.check(tessel(*persistent.command(*TWO), timeout=100))


def test_a_running_job_is_not_resized(tessel, persistent):
    run = persistent.start(*TWO)
    assert "tessel stop" in tessel(*persistent.command(*TWO, "-n", 3, "--allow-resize"), status=75).stderr
    persistent.check(run.wait())


def test_nodes_that_wait_for_a_stopped_job_do_not_make_it_a_running_one(tessel, persistent):
    INTERRUPTIONS["stop"](tessel, persistent.start(*TWO))
    for name in "machine0", "machine1":
        tessel.start("node", "--join", "job", "--name", name, "--scratch", "job/scratch/%n", "--simulated", "--interface", "lo")
    wait_until(lambda: tessel.status("job")["state"] != "stopped", "the nodes")
    persistent.check(tessel(*persistent.command("-n", 3, "--allow-resize", "--machines", 2, "--interface", "lo")))
    assert events_in(persistent.events, "resumed")[-1]["processes"] == 3


@pytest.mark.parametrize("lost", [("log", "log.length"), ("log", "printed")])
def test_lines_that_went_to_a_lost_log_are_made_good(tessel, persistent, tmp_path, lost):
    run = persistent.start(*TWO)
    wait_until((tmp_path / "job" / "log.length").exists, "lines to be logged")
    saved = events_in(persistent.events, "saved")[-1]["iteration"]
    run.wait_for_event(persistent.events, "saved", lambda event: event["iteration"] > saved + 50)
    INTERRUPTIONS["stop"](tessel, run)
    for name in lost:
        (tmp_path / "job" / name).unlink()
    assert tessel(*persistent.command(*TWO)).stdout == persistent.printed


def test_a_full_disk_under_the_jobs_directory_is_named(tessel, persistent, tmp_path):
    (tmp_path / "job").mkdir()
    if subprocess.run(["unshare", "-rm", "true"]).returncode:
        pytest.skip("there are no mount namespaces here")
    small_disk = ["unshare", "-rm", "sh", "-c", 'mount -t tmpfs -o size=1m none job && exec "$@"', "sh"]
    run = tessel.start(*persistent.command(*TWO, "--scratch", "scratch/%n", pause=30_000), prefix=small_disk)
    persistent.wait_for_checkpoint(run)
    filler = Path(f"/proc/{run.pid}/root{tmp_path}/job/filler")
    with pytest.raises(OSError), open(filler, "wb", buffering=0) as file:
        while True:
            file.write(bytes(4096))
    wait_until(lambda: "No space left" in run.stderr, "the reason")
    filler.unlink()
    assert run.wait().stdout == persistent.printed
