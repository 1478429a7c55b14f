"""With low thresholds the tree has two branches, so a few machines are reached through relays, as those of a large job are."""

import signal

import pytest

from support import wait_until


@pytest.fixture
def deep_job(integer_job):
    integer_job.tessel.environment["TESSEL_LOW_THRESHOLDS"] = "1"
    return integer_job.start(machines=12, spares=3, processes=12)


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_a_relay_a_machine_behind_one_and_the_coordinator_are_lost(deep_job, fault):
    job = deep_job
    for losses, place in enumerate([2, -1, None], 1):
        name = job.coordinator() if place is None else job.followers()[place]
        getattr(job, fault)(name)
        assert name in job.wait_for("failed")["what"]
        job.wait_for_recovery()
        assert len(job.machines()) == 15 - losses
    job.finish()
    assert len(job.events("failed")) == 3


@pytest.mark.parametrize("by_signal", [True, False])
def test_all_hear_of_a_stop_through_relays(deep_job, by_signal):
    """After a signal only the relays tell. `tessel stop` asks nodes, which then look at the directory too."""
    deep_job.kill(deep_job.coordinator())
    deep_job.wait_for_recovery()
    if by_signal:
        deep_job.client.signal(signal.SIGUSR1)
    else:
        deep_job.tessel("stop", "job")
    assert "stopped with iteration" in deep_job.client.wait(75).stderr
    wait_until(lambda: not deep_job.living(), "the nodes to leave")
    assert sum("the job was stopped" in node.stderr for node in deep_job.nodes.values()) == 14


def test_whoever_finds_the_directory_closed_also_finds_why(integer_job):
    """A node that looks there may leave before the coordinator's word reaches it."""
    job = integer_job.start()
    job.set_trap("freeze-machine", "name", "dismissed")
    job.client.signal(signal.SIGUSR1)
    job.wait_for_trap()
    job.client.wait(75)
    kinds = {kind for fact in (job.directory / "job/job.facts").iterdir() if fact.suffix != ".partial" for kind in ("closed", "dismissed") if kind in fact.name}
    assert kinds == {"closed", "dismissed"}


def test_a_large_job_starts_by_ushers_and_also_when_they_are_dead(integer_job):
    job = integer_job.start(machines=4, spares=32, processes=4)
    places = list((job.directory / "job/addresses").glob("usher.*"))
    assert 0 < len(places) <= 6
    assert {place.read_text() for place in places} <= {machine["address"] for machine in job.machines()}
    job.kill_everything()
    for name in list(job.nodes):  # Before the client, which would empty the places.
        job.start_node(name)
    job.submit()
    job.wait_for("resumed")
    wait_until(lambda: len(job.machines()) == 36, "all the machines")
    job.finish()


def test_a_large_job_starts_without_an_usher_that_is_frozen(integer_job):
    """Its guests find the coordinator by themselves. The simulator's tests say how soon."""
    job = integer_job
    job.invite(machines=4, spares=32, processes=4)
    job.start_node("m0")
    wait_until(lambda: any(place.read_text() for place in (job.directory / "job/addresses").glob("usher.*")), "an usher")
    job.freeze("m0")
    for number in range(1, 36):
        job.start_node(f"m{number}")
    job.wait_for("saved")
    wait_until(lambda: len(job.machines()) == 35, "all the other machines")
    job.kill("m0")
    job.finish()
