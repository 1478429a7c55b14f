"""The job's own etcd, which only elects, and so is replaced and never repaired."""

import os
import signal

import pytest

from support import wait_until


def members(job):
    return {pid for pid, name in job.tessel.processes().items() if name == "etcd"}


def wait_for_members(job, count, but_not=frozenset()):
    def urls():
        found = {machine["etcd"] for machine in job.machines()} - {""} - but_not
        return len(found) == count and found

    return wait_until(urls, f"etcd to have {count} members")


def test_a_lost_member_is_replaced_on_another_machine(integer_job):
    job = integer_job.start(spares=2)
    wait_for_members(job, 3)
    victim = next(machine for machine in job.machines() if machine["etcd"])
    job.kill(victim["name"])
    job.wait_for_recovery()
    wait_for_members(job, 3, but_not={victim["etcd"]})
    job.finish()


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_a_lost_quorum_is_rebuilt_without_disturbing_the_job(integer_job, number):
    job = integer_job.start()
    old = wait_for_members(job, 3)
    for pid in list(members(job))[:2]:
        os.kill(pid, number)
    wait_for_members(job, 3, but_not=old)
    job.finish()
    assert not job.events("failed")


def test_the_coordinator_lost_together_with_the_quorum(job):
    wait_for_members(job.start(), 3)
    coordinator = job.coordinator()
    for pid in members(job):
        os.kill(pid, signal.SIGKILL)
    job.kill(coordinator)
    job.wait_for_recovery()
    job.finish()
