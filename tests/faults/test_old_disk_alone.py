"""A restarted node needs more than the word of a submitter that was away, if no directory is shared."""

import shutil
import signal
import time

import pytest

from faults.test_memory import furthest, kill_submitter, signal_submitter
from support import wait_until


@pytest.mark.parametrize("lives_on", [False, True], ids=["a new submitter", "one that was out of touch"])
def test_an_old_disk_does_not_outvote_a_paused_machine(integer_job, lives_on):
    job = integer_job
    job.processes, job.options = 2, ["--machines", 2, "--simulated"]

    def start_node(name):
        for part in "keys", "addresses":
            shutil.copytree(job.directory / "job" / part, job.directory / name / part, dirs_exist_ok=True)
        words = ["--join", name, "--scratch", job.scratch(name), "--name", name, "--simulated", "--allow-memory-scratch", "--interface", "127.0.0.1"]
        job.nodes[name] = job.tessel.start("node", *words, env={"LD_PRELOAD": str(job.program.saboteur), "SABOTEUR": str(job.control)})

    job.submit()
    start_node("a")
    start_node("b")
    job.wait_for("saved")
    if lives_on:
        signal_submitter(job, signal.SIGSTOP)
        time.sleep(7)  # Until the coordinator gives it up, news of saves piles up for it to read.
    else:
        kill_submitter(job)
    with job.standing_still():
        shutil.copytree(job.scratch("a"), job.directory / "earlier")
    before = furthest(job)
    wait_until(lambda: furthest(job) > before + 110, "later saves")
    job.freeze("b")
    job.kill("a", erase=True)
    reached = furthest(job)
    (job.directory / "earlier").rename(job.scratch("a"))
    if lives_on:
        signal_submitter(job, signal.SIGCONT)
    else:
        (job.directory / "job/addresses/client").unlink()
        job.submit()
    start_node("a")
    start_node("c")
    wait_until(lambda: job.events("resumed") or job.events("paused"), "the job to go on or pause")
    job.thaw("b")
    assert wait_until(lambda: job.events("resumed"), "a recovery")[0]["iteration"] >= reached - 50
