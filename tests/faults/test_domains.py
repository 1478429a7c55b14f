"""Machines that fail together, and checkpoints whose holders are late or gone."""

import time

import pytest


def lose(job, names):
    with job.standing_still():
        job.kill(*names, erase=True)


def holders_of_tile_0(job):
    with job.standing_still():
        return [name for name in job.living() if any(0 in held["tiles"] for held in job.verify(name)["checkpoints"])]


def start_again(job, names, *options):
    job.submit(*options)
    for name in names:
        job.start_node(name)


@pytest.mark.parametrize("first", [0, 3, 6])
def test_a_contiguous_third_of_the_machines(integer_job, first):
    job = integer_job.start(machines=8, spares=4, processes=8)
    lose(job, [f"m{number}" for number in range(first, first + 4)])
    job.wait_for_recovery()
    job.finish()


def test_a_third_and_then_a_third_of_the_rest(integer_job):
    job = integer_job.start(machines=4, spares=5, processes=4)
    for _ in range(2):
        first = job.living().index(job.working()[0])
        third = len(job.living()) // 3
        lose(job, job.living()[min(first, 2 * third) :][:third])
        job.wait_for_recovery()
    job.finish()


@pytest.mark.parametrize("source", ["option", "slurm"])
def test_a_rack_whose_machines_are_far_apart_by_name(integer_job, monkeypatch, source):
    job, racks, start_node = integer_job, "abacabc", integer_job.start_node

    def start_in_its_rack(name):
        rack = racks[int(name[1:])]
        if source == "slurm":
            job.node_environment["SLURM_TOPOLOGY_ADDR"] = f"core.{rack}.{name}"
        else:
            job.node_options += ["--failure-domain", rack]
        start_node(name)

    monkeypatch.setattr(job, "start_node", start_in_its_rack)
    job.start(machines=4, spares=3, processes=4)
    assert len({racks[int(name[1:])] for name in holders_of_tile_0(job)}) == 2
    lose(job, ["m0", "m2", "m4"])
    job.wait_for_recovery()
    job.finish()


@pytest.mark.parametrize("earlier", ["killed", "finished"])
def test_holders_that_come_late_to_a_restart_that_may_go_back(integer_job, earlier):
    job = integer_job.start(machines=3, spares=2, processes=6)
    late = holders_of_tile_0(job)
    job.finish() if earlier == "finished" else job.kill_everything()
    if earlier == "finished":
        next(job.directory.glob("out*/a.npy")).unlink()  # So that it must repeat its end.
    job.seen, saved = len(job.events()), job.events("saved")[-1]["iteration"]
    start_again(job, set(job.nodes) - set(late), *["--accept-older"] * (earlier == "killed"))
    assert "--accept-older" not in job.wait_for("paused")["reason"]
    for name in late:
        job.start_node(name)
    assert job.wait_for("resumed")["iteration"] >= saved
    job.hurry()
    job.client.wait()
    job.assert_outputs()


def test_accept_older_ends_one_pause_and_not_the_next(integer_job):
    job = integer_job.start(machines=3, spares=4, processes=6)
    lose(job, holders_of_tile_0(job))
    job.wait_for("paused")
    job.submit("--accept-older")
    assert job.wait_for("resumed")["iteration"] == 0
    job.wait_for("saved")

    late = holders_of_tile_0(job)
    with job.standing_still():
        job.kill(*late)
    job.wait_for("paused")
    time.sleep(17)  # Longer than it waited the first time.
    assert job.status()["state"] == "paused"
    job.start_node(late[0])
    assert job.wait_for("resumed")["iteration"] > 0
    job.finish(may_pause=True, goes_back=True)


def test_accept_older_answers_the_pause_of_a_run_that_has_ended(integer_job):
    job = integer_job.start(machines=3, spares=2, processes=6, options=["--pause-limit", 1])
    lose(job, gone := holders_of_tile_0(job))
    assert "--accept-older" in job.client.wait(status=75).stderr
    job.wait_until_gone()
    start_again(job, set(job.nodes) - set(gone), "--accept-older")
    assert job.wait_for("resumed")["iteration"] == 0
    job.finish(may_pause=True, goes_back=True)
