"""With low thresholds every save counts as quick, and so goes without a record (protocol/unrecorded_saves.h)."""

import struct

import pytest

from faults.test_disks import get_further


def records_of(job):
    return {path: path.read_bytes() for name in job.working() for path in job.scratch(name).glob("*/commit.?")}


@pytest.fixture
def quick_job(integer_job):
    """Its records name a checkpoint that has long been overwritten."""
    job = integer_job
    job.tessel.environment["TESSEL_LOW_THRESHOLDS"] = "1"
    job.start()
    get_further(job)
    records = records_of(job)
    get_further(job)
    assert records and records_of(job) == records
    return job


@pytest.mark.parametrize("call", ["write", "sync"])
@pytest.mark.parametrize("erases", [False, True])
def test_all_machines_fail_during_a_save(quick_job, call, erases):
    job = quick_job
    first = job.working()[0]
    job.set_trap("freeze-machine", call, ".copy")
    job.wait_for_freeze()
    job.kill_everything()
    if erases:
        job.kill(first, erase=True)
    job.restart()
    job.wait_for("resumed")
    job.assert_two_copies()
    job.finish(may_pause=erases)


@pytest.mark.parametrize("call", ["write", "sync"])
def test_one_machine_fails_during_a_save(quick_job, call):
    quick_job.set_trap("kill-machine", call, ".copy")
    quick_job.wait_for_recovery()
    quick_job.finish()


def test_a_killed_job_is_exported_and_verified(quick_job):
    job = quick_job
    holders = job.working()
    job.kill_everything()
    saved = job.events("saved")[-1]["iteration"]
    said = job.tessel("export", "job", "--scratch", "scratch", "--output", "exported")
    assert int(said.stdout.split()[1]) >= saved
    for name in holders:
        (held,) = [one for one in job.verify(name)["checkpoints"] if one["recorded"]]
        assert held["iteration"] >= saved and not held["damaged"]


def test_verify_shows_that_the_last_save_has_rotted(quick_job):
    job = quick_job
    name = job.working()[0]
    job.kill_everything()
    (last,) = [one["iteration"] for one in job.verify(name)["checkpoints"] if one["recorded"]]
    path = max(job.scratch(name).glob("*/*.copy"))
    data = bytearray(path.read_bytes())
    manifests = dict(struct.unpack_from("<16xQQ", data, superblock) for superblock in (0, 4096))
    data[manifests[last]] ^= 1
    path.write_bytes(data)
    (held,) = [one for one in job.verify(name)["checkpoints"] if one["recorded"]]
    assert held["iteration"] == last and held["damaged"]
