"""What nobody should have to come and do: start lost machines, and clear up after old jobs."""

import os
import shutil
import signal

import pytest
from held import SIMULATED, printed

from support import wait_until


def test_lost_machines_are_started_again(held, tessel):
    run = held.submit(*SIMULATED, "--spares", 1)
    for k in 60, 120, 180:
        held.run_to(k)
        # A machine that has come back may make the workers restart.
        victim = wait_until(lambda: [one for one in tessel.status("job")["machines"] if one["workers"]], "workers")[0]
        resumed = len(held.events("resumed"))
        os.killpg(victim["pid"], signal.SIGKILL)
        wait_until(lambda: len(held.events("resumed")) > resumed, "a recovery")
    wait_until(lambda: len((now := tessel.status("job"))["machines"] + now.get("joining", [])) == 3, "the spare")
    held.allow()
    assert run.wait().stdout == printed()


def stores(held):
    return list(held.directory.glob("disk/*/job-*"))


def stopped_job(held):
    run = held.submit(*SIMULATED, "--scratch", "disk")
    held.run_to(120)
    assert held.tessel("clean", "disk", "--unknown").stdout.count("its job is running") == 2
    held.kill_everything()
    run.wait(None)


def test_clean_removes_only_the_stores_of_jobs_that_are_gone(held, tessel):
    stopped_job(held)
    (held.directory / "disk" / "job-of-my-own").mkdir()
    assert tessel("clean", "disk", "--unknown").stdout.count("can be resumed") == 2
    (held.directory / "renamed").mkdir()
    held.job.rename(held.directory / "renamed" / "old")
    assert tessel("clean", "disk").stdout.count("can be resumed") == 2
    shutil.rmtree(held.directory / "renamed")
    assert tessel("clean", "disk", "--dry-run").stdout.count("would remove") == 2 == len(stores(held))
    assert tessel("clean", "disk").stdout.count("removed") == 2
    assert not stores(held) and (held.directory / "disk" / "job-of-my-own").exists()


FAR = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/clean_takes_a_moved_job_for_gone.md")


@pytest.mark.parametrize("place", ["a/b/c/done", "a/b/done", pytest.param("done", marks=FAR)])
def test_clean_keeps_the_store_of_a_job_that_was_moved(held, tessel, place):
    runs = held.directory / "a/b/c/runs"
    runs.mkdir(parents=True)
    tessel("run", tessel.write("var m: [0..4] f64\niterate k in 0..60 { m += 1 }\nassert sum(m) < 0", "failing.tsl"),
           *SIMULATED, "--scratch", "disk", "--job", runs / "job", status=1)
    wait_until(lambda: tessel("clean", "disk").stdout.count("can be resumed") == 2, "the nodes to end")
    (runs / "job").rename(held.directory / place)
    tessel("clean", "disk")
    assert len(stores(held)) == 2


def test_clean_keeps_a_store_whose_job_it_cannot_see_unless_told(held, tessel):
    stopped_job(held)
    (held.directory / "unmounted").mkdir()
    for store in stores(held):
        (store / "job").write_text((store / "job").read_text().removesuffix("job") + "unmounted/job")
    assert tessel("clean", "disk").stdout.count("kept") == 2 == len(stores(held))
    tessel("clean", "disk", "--unknown")
    assert not stores(held)
    assert "no folder" in tessel("clean", "nowhere", status=1).stderr
