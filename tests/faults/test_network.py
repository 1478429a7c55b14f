"""Cuts between network namespaces. Those that are not mended last until the job has finished."""

import pytest

from support import wait_until


@pytest.mark.parametrize("role", ["coordinator", "follower"])
def test_a_machine_cut_off_both_ways_and_joined_again(job, namespaces, role):
    job.start(namespaces=namespaces)
    namespaces.isolate(job.coordinator() if role == "coordinator" else job.followers()[0])
    job.wait_for_recovery()
    namespaces.mend()
    wait_until(lambda: len(job.machines()) == 3, "the machine to come back as a spare")
    job.finish()


@pytest.mark.parametrize("role", ["coordinator", "follower"])
def test_a_machine_that_can_send_but_not_hear(job, namespaces, role):
    job.start(namespaces=namespaces)
    namespaces.deafen(job.coordinator() if role == "coordinator" else job.followers()[0])
    job.wait_for_recovery()
    job.finish()


def test_a_machine_that_takes_no_new_connections(integer_job, namespaces):
    job = integer_job.start(machines=3, processes=6, namespaces=namespaces)
    victim, worker = job.working()[0], job.worker(2)
    namespaces.refuse_calls(victim)
    job.kill_process(worker)
    job.wait_for_recovery()
    job.finish()


@pytest.mark.parametrize("ends", ["coordinator", "followers"])
def test_a_cut_between_just_two_machines(job, namespaces, ends):
    job.start(machines=3, processes=6, namespaces=namespaces)
    one, other = job.followers()[:2]
    if ends == "coordinator":
        other = job.coordinator()
    namespaces.deafen(one, to=other)
    namespaces.deafen(other, to=one)
    job.wait_for_recovery()
    assert not {one, other} <= set(job.working())
    job.finish()


def test_no_side_has_a_majority_until_the_network_is_mended(job, namespaces):
    job.start(namespaces=namespaces)
    names = list(job.nodes)
    for one, other in zip(names, names[1:] + names[:1]):
        namespaces.deafen(one, to=other)
    job.wait_for("paused")
    namespaces.mend()
    job.wait_for_recovery()
    job.finish(may_pause=True)


@pytest.mark.parametrize("how", ["drop", "reject with tcp reset"])
@pytest.mark.parametrize("seat", [0, 1])
def test_a_cut_of_only_the_workers_network(integer_job, namespaces, seat, how):
    job = integer_job.start(namespaces=namespaces)
    victim = job.working()[seat]
    namespaces.mute_workers(victim, {one["name"]: one["pid"] for one in job.machines()}, how)
    job.wait_for("failed")
    job.seen = len(job.events())
    job.wait_for("saved")
    assert victim not in job.working()
    job.finish()
