"""SIGTERM, which is how Slurm and a shutdown give notice."""

import os
import shutil
import signal
import time
from contextlib import suppress

import pytest

from support import wait_until


@pytest.mark.parametrize("signals", [1, 2])
def test_a_preempted_job_goes_on_from_its_archive(job, signals):
    job.start(options=["--archive", "archive"])
    for pid in [*job.tessel.processes()] * signals:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGTERM)
    job.wait_until_gone()
    assert not job.events("failed")
    saved = job.events("saved")[-1]["iteration"]
    shutil.rmtree(job.directory / "scratch")
    (job.directory / "job" / "addresses" / "client").unlink(missing_ok=True)
    job.restart()
    assert job.wait_for("resumed")["iteration"] == saved
    job.finish()


@pytest.mark.parametrize("role", ["coordinator", "follower"])
def test_a_drained_machine_hands_over_to_a_spare(job, role):
    job.start()
    name = job.coordinator() if role == "coordinator" else job.followers()[0]
    job.nodes[name].signal(signal.SIGTERM)
    job.nodes[name].wait(75)
    job.wait_for_recovery()
    assert not job.events("failed")
    job.assert_two_copies()
    job.finish()


def test_without_a_spare_the_job_waits_for_the_drained_machine(integer_job):
    job = integer_job.start(machines=3, spares=0, processes=3)
    (name, _) = job.followers()
    job.nodes[name].signal(signal.SIGTERM)
    job.nodes[name].wait(75)
    job.wait_for("paused")
    job.start_node(name)
    job.wait_for_recovery()
    job.finish(may_pause=True)


def test_the_job_goes_on_when_only_the_submitter_shuts_down(integer_job):
    job = integer_job.start()
    (keeper,) = [pid for pid, name in job.tessel.processes().items() if name == "tessel-keeper"]
    for pid in job.client.pid, keeper:
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: keeper not in job.tessel.processes(), "the keeper to go")
    job.submit()
    job.finish()
    assert not job.events("resumed")


def test_notices_that_come_as_a_node_leaves_do_not_kill_it(job):
    job.start()
    node = job.nodes[job.followers()[0]]
    while node.process.poll() is None:
        os.kill(node.pid, signal.SIGTERM)
        time.sleep(0.0001)
    node.wait(75)
    job.wait_for_recovery()
    job.finish()
