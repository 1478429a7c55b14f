"""A run on one machine ends cleanly: one message, no process left, and no partial output."""

import os
import shutil
import signal

import numpy as np
import pytest

from support import events_in, files_in, wait_until, yardstick


def truncate(path):
    os.truncate(path, path.stat().st_size // 2)


DAMAGE = {
    "missing": ("t.npy", lambda path: path.unlink()),
    "truncated vector": ("t.npy", truncate),
    "truncated matrix": ("A.npz", truncate),
    "misshapen": ("t.npy", lambda path: np.save(path, np.zeros((3, 4)))),
    "too short": ("t.npy", lambda path: np.save(path, np.load(path)[:-1])),
}


@pytest.mark.parametrize("damage", DAMAGE)
def test_a_bad_input_is_named_once(tessel, tiny, tmp_path, damage):
    name, spoil = DAMAGE[damage]
    inputs = shutil.copytree(tiny, tmp_path / "data")
    spoil(inputs / name)
    result = tessel(*yardstick.command(inputs, "out"), "-n", 4, status=1)
    assert result.stderr.count("error") == 1
    assert name[:2] in result.stderr and str(inputs) in result.stderr
    assert not files_in(tmp_path / "out") and not tessel.processes()


@pytest.fixture
def running(tessel, tiny, tmp_path):
    command = yardstick.command(tiny, "out", outer=1000)
    run = tessel.start(*command, "-n", 4, "--job", "job", "--events", "events")
    run.wait_for_event(tmp_path / "events", "started")
    wait_until(lambda: tessel.status("job")["iteration"] > 0, "the first iteration")
    return run


def assert_nothing_is_left(tessel):
    assert not tessel.processes()
    assert not files_in(tessel.directory / "out")
    assert not events_in(tessel.directory / "events", "finished")


@pytest.mark.parametrize("rank", [0, 2])
@pytest.mark.parametrize("number, status", [(signal.SIGKILL, 75), (signal.SIGABRT, 70)])
def test_a_dead_worker_ends_the_run(tessel, running, rank, number, status):
    os.kill(tessel.status("job")["machines"][0]["workers"][rank]["pid"], number)
    assert f"worker {rank}" in running.wait(status).stderr
    (failed,) = events_in(tessel.directory / "events", "failed")
    assert number.name in failed["what"]
    assert tessel.status("job")["state"] == "failed"
    assert_nothing_is_left(tessel)


def test_ctrl_c_ends_the_run(tessel, running):
    running.signal(signal.SIGINT)
    assert "stopped" in running.wait(75).stderr
    assert_nothing_is_left(tessel)


def test_tessel_stop_ends_the_run(tessel, running):
    tessel("stop", "job")
    running.wait(75)
    assert tessel.status("job")["state"] == "stopped"
    assert_nothing_is_left(tessel)


def test_the_workers_die_with_the_command(tessel, running):
    running.process.kill()
    wait_until(lambda: not tessel.processes(), "the workers to die")
    assert_nothing_is_left(tessel)
