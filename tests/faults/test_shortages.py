"""Too few machines or copies: the job pauses, says why, and goes on when they return."""

import shutil
import signal
from contextlib import suppress

from support import facts, wait_until


def assert_paused(job, words):
    assert words in job.wait_for("paused")["reason"]
    status = job.status()
    assert status["state"] == "paused" and not any(machine["workers"] for machine in status["machines"])


def test_out_of_spares_until_a_machine_is_added(job):
    job.start()
    job.kill(job.working()[0], erase=True)
    job.wait_for_recovery()
    job.kill(job.working()[1], erase=True)
    assert_paused(job, "tessel node --join")
    job.start_node("new")
    job.wait_for_recovery()
    job.finish(may_pause=True)


def test_declared_slots_stand_in_for_a_spare(integer_job):
    job = integer_job.start(machines=3, spares=0, processes=6, node_options=["--slots", 3])
    job.kill(job.working()[1], erase=True)
    job.wait_for_recovery()
    assert [len(machine["workers"]) for machine in job.machines()] == [3, 3]
    job.finish()


def test_both_holders_of_a_tile_until_one_returns(job):
    first, second, _ = job.start(machines=3, spares=2, processes=6).working()
    with job.standing_still():
        job.kill(first, second)
    assert_paused(job, "both copies of tile 0")
    job.start_node(second)
    job.wait_for_recovery()
    job.finish(may_pause=True)


def test_a_majority_until_it_returns(job):
    job.start(spares=3)
    spares = sorted(set(job.nodes) - set(job.working()))
    with job.standing_still():
        job.kill(*spares)
    assert_paused(job, "majority")
    job.start_node(spares[0])
    job.wait_for_recovery()
    job.finish(may_pause=True)


def test_a_pause_that_outlasts_its_limit_ends_the_run_so_that_it_resumes(integer_job):
    job = integer_job.start(spares=0, options=["--pause-limit", 3])
    job.kill(job.followers()[0])
    assert "paused for more than 3 s" in job.client.wait(status=75).stderr
    job.wait_until_gone()
    job.restart()
    job.finish(may_pause=True)


def test_two_nodes_on_one_kernel_are_one_machine(integer_job):
    job = integer_job.start(spares=0, simulated=False, until="paused")
    assert "same machine" in job.events("paused")[0]["reason"]
    assert not job.events("started") and not job.events("saved")


def test_lost_copies_are_given_up_only_when_the_user_says_so(integer_job):
    job = integer_job.start(spares=0)
    job.kill_everything()
    shutil.rmtree(job.directory / "scratch")
    job.restart()
    assert_paused(job, "--accept-older")
    job.tessel("stop", "job")
    job.wait_until_gone()
    job.restart("--accept-older")
    assert job.wait_for("resumed")["iteration"] == 0
    job.finish(may_pause=True, goes_back=True)


def test_a_stopped_job_moves_to_other_machines_through_its_archive(job):
    job.start(options=["--archive", "archive"])
    job.tessel("stop", "job")
    job.wait_until_gone()
    shutil.rmtree(job.directory / "scratch")
    job.restart()
    job.wait_for_recovery()
    job.finish()


def test_a_killed_job_goes_back_to_its_archive_on_request(integer_job):
    job = integer_job.start(options=["--archive", "archive", "--archive-period", 1])
    wait_until(lambda: len(list(job.directory.glob("archive/*/*"))) >= 2, "a second archived checkpoint")
    job.kill_everything()
    shutil.rmtree(job.directory / "scratch")
    job.restart("--accept-older")
    assert job.wait_for("resumed")["iteration"] > 0
    job.finish(goes_back=True)


def test_a_stop_that_lingers_leaves_the_next_run_alone(integer_job):
    job = integer_job.start(spares=2)
    spare = next(one["name"] for one in job.machines() if not one["workers"] and not one["coordinator"])
    job.freeze(spare)  # The stop waits for its answer.
    stop = job.tessel.start("stop", "job")
    job.client.wait(status=75)
    with suppress(ProcessLookupError):
        stop.signal(signal.SIGSTOP)
    job.kill(spare)
    for node in job.nodes.values():
        node.wait(status=None)
    job.seen = len(job.events())
    job.restart()
    job.wait_for_recovery()
    with suppress(ProcessLookupError):
        stop.signal(signal.SIGCONT)
    stop.wait()
    job.finish(may_pause=True)


def test_so_does_one_that_found_no_keeper(integer_job):
    job = integer_job.start(spares=2)
    spare = next(one["name"] for one in job.machines() if not one["workers"] and not one["coordinator"])
    for pid in job.client.pid, *(pid for pid, name in job.tessel.processes().items() if name == "tessel-keeper"):
        job.kill_process(pid)
    job.freeze(spare)
    stop = job.tessel.start("stop", "job")
    wait_until(lambda: facts(job.directory / "job", "dismissed"), "the machines to stop")
    with suppress(ProcessLookupError):
        stop.signal(signal.SIGSTOP)
    job.kill(spare)
    for node in job.nodes.values():
        node.wait(status=None)
    job.seen = len(job.events())
    job.restart()
    job.wait_for_recovery()
    with suppress(ProcessLookupError):
        stop.signal(signal.SIGCONT)
    stop.wait()
    job.finish(may_pause=True)
