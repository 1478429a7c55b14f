"""Workers and machines that die or freeze."""

import os
import signal
import time

import pytest

from support import wait_until


def test_an_undisturbed_job_has_no_failure_and_two_copies_at_every_look(job):
    job.start(machines=3, processes=6)
    for _ in range(3):
        job.wait_for("saved")
        job.assert_two_copies()
    job.finish()
    assert not job.events("failed") and not job.events("resumed")


@pytest.mark.parametrize("rank", [0, 3])
def test_a_killed_worker(job, rank):
    job.start(spares=0).kill_worker(rank)
    assert f"worker {rank}" in job.wait_for("failed")["what"]
    job.wait_for_recovery()
    job.finish()


def test_a_killed_machine_whose_disk_is_erased(job):
    job.start(machines=3, processes=6)
    victim = job.followers()[0]
    job.kill(victim, erase=True)
    assert victim in job.wait_for("failed")["what"]
    job.wait_for("resumed")
    job.assert_two_copies()
    job.finish()


def test_a_killed_coordinator(job):
    job.start()
    old = job.coordinator()
    job.kill(old, erase=True)
    job.wait_for_recovery()
    assert job.coordinator() != old
    job.finish()


def test_a_killed_spare(integer_job):
    job = integer_job.start()
    (spare,) = set(job.nodes) - set(job.working())
    workers = [job.worker(rank) for rank in range(4)]
    job.kill(spare, erase=True)
    wait_until(lambda: all(job.verify(name)["records"][0]["voters"] == 2 for name in job.living()), "it to be voted out")
    job.seen = len(job.events())
    job.wait_for("saved")
    job.assert_two_copies()
    assert [job.worker(rank) for rank in range(4)] == workers and not job.events("resumed")

    job.start_node("new")  # One of two is a majority only if the spare no longer counts.
    job.kill(job.followers()[0], erase=True)
    job.wait_for_recovery()
    job.finish()


def test_a_frozen_worker_that_wakes_after_it_was_replaced(job):
    pid = job.start().worker(2)
    os.kill(pid, signal.SIGSTOP)
    assert "frozen" in job.wait_for("failed")["what"]
    job.wait_for_recovery()
    if pid in job.tessel.processes():
        os.kill(pid, signal.SIGCONT)
    job.finish()


@pytest.mark.parametrize("role", ["coordinator", "follower"])
def test_a_frozen_machine_that_wakes_after_it_was_replaced(job, role):
    job.start()
    victim = job.coordinator() if role == "coordinator" else job.followers()[0]
    job.freeze(victim)
    job.wait_for_recovery()
    job.thaw(victim)
    wait_until(lambda: len(job.machines()) == 3, "the machine to come back as a spare")
    job.kill(job.working()[0], erase=True)
    job.wait_for_recovery()
    job.finish()


def test_a_second_machine_lost_right_after_recovery(job):
    first, second = job.start(spares=2).working()
    job.kill(first, erase=True)
    job.wait_for("resumed")
    job.kill(second, erase=True)
    job.wait_for_recovery()
    job.finish()


def test_the_submitter_lost_together_with_a_machine(integer_job):
    job = integer_job.start()
    victim = job.coordinator()
    for pid, name in job.tessel.processes().items():
        if pid == job.client.pid or name == "tessel-keeper":
            os.kill(pid, signal.SIGKILL)
    job.kill(victim, erase=True)
    before = job.events("saved")[-1]["iteration"]
    wait_until(lambda: job.status()["saved"] > before + 100, "the job to go on unwatched")
    job.submit()
    job.wait_for("resumed")
    job.finish()


def test_a_submitter_that_is_frozen_while_the_job_finishes(integer_job):
    job = integer_job.start()
    (keeper,) = (pid for pid, name in job.tessel.processes().items() if name == "tessel-keeper")
    os.kill(keeper, signal.SIGSTOP)
    saved = job.status()["saved"]
    time.sleep(7)  # So that the coordinator gives it up.
    assert job.status()["saved"] > saved
    job.hurry()
    wait_until(lambda: job.status()["state"] == "ending", "the job to finish")
    os.kill(keeper, signal.SIGCONT)
    job.finish()


def test_every_process_killed_at_once(job):
    job.start().kill_everything()
    job.restart()
    job.wait_for_recovery()
    job.finish()


def test_a_stopped_job_resumes_on_other_process_counts(job):
    job.start()
    for processes in 7, 2:
        job.tessel("stop", "job")
        job.client.wait(status=75)
        job.wait_until_gone()
        job.processes = processes
        job.restart("--allow-resize")
        assert job.wait_for("resumed")["processes"] == processes
        job.wait_for("saved")
    job.finish()


def test_nodes_that_wait_for_a_stopped_job_do_not_make_it_a_running_one(integer_job):
    job = integer_job.start()
    job.tessel("stop", "job")
    job.wait_until_gone()
    for name in list(job.nodes):
        job.start_node(name)
    wait_until(lambda: job.status()["state"] == "waiting", "the nodes to answer")
    job.processes = 3
    job.submit("--allow-resize")
    assert job.wait_for("resumed")["processes"] == 3
    job.finish()


def test_a_long_kernel_or_a_slow_disk_is_not_a_failure(integer_job):
    job = integer_job.start()
    for deed, call, part in ("compute", "reduction", "at-"), ("delay", "sync", ".copy"):
        job.set_trap(deed, call, part)
        job.wait_for_trap()
    job.finish()
    assert not job.events("failed")
