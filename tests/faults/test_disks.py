"""Disks that come back old, damaged or full."""

import errno
import os
import shutil
import signal
import struct
import time
from contextlib import suppress

import pytest

from faults.jobs import library
from support import wait_until


def back_up(job, *names):
    with job.standing_still():
        for name in names:
            shutil.copytree(job.scratch(name), job.directory / "old" / name)


def roll_back(job, name):
    shutil.rmtree(job.scratch(name))
    shutil.copytree(job.directory / "old" / name, job.scratch(name))


def get_further(job):
    job.seen = len(job.events())
    for _ in range(3):
        job.wait_for("saved")


def clean(job, files):
    """As a cleaner of old files does, on every machine."""
    for path in job.directory.glob(f"scratch/*/{files}"):
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def assert_unharmed(job):
    get_further(job)
    job.assert_two_copies()
    assert not job.events("failed")


def flip_bytes(job, name, stride=16384):
    """One in every few pages of each copy, but not in the roots, so that it still looks whole."""
    for path in job.scratch(name).glob("*/*.copy"):
        data = bytearray(path.read_bytes())
        for place in range(8192 + 777, len(data), stride):
            data[place] ^= 0x10
        with path.open("r+b") as file:
            file.write(data)
    assert any(held["recorded"] and held["damaged"] for held in job.verify(name)["checkpoints"])


def test_a_machine_that_returns_with_an_old_disk(job):
    victim = job.start(spares=0).working()[0]
    back_up(job, victim)
    get_further(job)
    job.kill(victim)
    roll_back(job, victim)
    job.start_node(victim)
    job.wait_for("resumed")
    job.assert_two_copies()
    job.finish(may_pause=True)


def test_a_majority_of_old_disks_does_not_outvote_what_was_announced(job):
    current, *others = job.start(machines=3, spares=0, processes=6).working()
    back_up(job, *others)
    get_further(job)
    job.kill_everything()
    shutil.copytree(job.scratch(others[0]), job.directory / "kept")
    for name in others:
        roll_back(job, name)
    job.submit()
    for name in [*others, "new"]:
        job.start_node(name)
    assert "was saved" in job.wait_for("paused")["reason"]

    job.kill(others[0], erase=True)
    shutil.copytree(job.directory / "kept", job.scratch(others[0]))
    for name in current, others[0]:
        job.start_node(name)
    job.wait_for_recovery()
    job.finish(may_pause=True)


@pytest.mark.parametrize("holder", [0, 1])
def test_flipped_bytes_in_one_copy(job, holder):
    victim = job.start(spares=0).working()[holder]
    job.kill_everything()
    flip_bytes(job, victim)
    job.restart()
    job.wait_for("resumed")
    job.assert_two_copies()
    job.finish()


def test_flipped_bytes_in_both_copies_pause_the_job_until_one_is_mended(job):
    first, second = job.start(spares=0).working()
    job.kill_everything()
    shutil.copytree(job.scratch(first), job.directory / "good")
    for name in first, second:
        flip_bytes(job, name, stride=2048)  # Sparser flips may miss each part in one of its two copies.
    job.restart()
    assert "damaged" in job.wait_for("paused")["reason"]
    for path in (job.directory / "good").glob("*/*.copy"):
        shutil.copy(path, job.scratch(first) / path.parent.name)
    job.wait_for_recovery()
    job.finish(may_pause=True)


def test_so_does_damage_to_both_copies_of_a_save_that_the_submitter_never_heard_of(integer_job):
    job = integer_job
    job.tessel.environment["TESSEL_LOW_THRESHOLDS"] = "1"
    holders = job.start(spares=0).working()
    get_further(job)

    def last_saved():
        recorded = [held for name in holders for held in job.verify(name)["checkpoints"] if held["recorded"]]
        return max((held["iteration"] for held in recorded), default=0)

    nodes = {job.nodes[name].pid for name in holders}
    for pid in job.tessel.processes():
        with suppress(ProcessLookupError):
            if os.getpgid(pid) not in nodes:
                os.kill(pid, signal.SIGSTOP)
    for _ in range(3):
        before = last_saved()
        wait_until(lambda: last_saved() > before, "a save")
    job.kill_everything()
    last = last_saved()
    assert last > job.events("saved")[-1]["iteration"]
    for path in job.directory.glob("scratch/*/*/*.copy"):
        data = bytearray(path.read_bytes())
        for superblock in 0, 4096:
            data[superblock] ^= struct.unpack_from("<16xQ", data, superblock)[0] >= last
        path.write_bytes(data)
    job.restart()
    wait_until(lambda: job.events("paused") or job.events("resumed"), "the job to pause or resume")
    assert not job.events("resumed") and str(last) in job.events("paused")[0]["reason"]


def test_a_scratch_directory_erased_under_a_running_node(integer_job):
    job = integer_job.start()
    erased, partner = job.working()
    with job.standing_still():
        shutil.rmtree(job.scratch(erased))
    get_further(job)
    job.assert_two_copies()
    job.kill(partner, erase=True)
    job.wait_for_recovery()
    job.assert_two_copies()
    job.finish()


@pytest.mark.parametrize("files", ["*", "*/*.copy", "*/pledge.*"])
def test_a_cleaner_that_empties_every_scratch_costs_nothing(job, files):
    job.start()
    with job.standing_still():
        clean(job, files)
    assert_unharmed(job)
    job.kill_everything()
    job.restart()
    job.wait_for("resumed")
    job.finish()


@pytest.mark.parametrize("files", ["*", "*/pledge.*", "*/commit.*"])
def test_all_that_a_cleaner_took_is_back_before_the_next_save(integer_job, files):
    job = integer_job
    job.set_trap("delay", "iteration", "at-120.")
    job.start()
    job.wait_for_trap()
    wait_until(lambda: any(save["iteration"] >= 70 for save in job.events("saved")), "a late save")

    def records():
        return [job.verify(name)["records"] for name in job.living()]

    def record_at_rest():
        """The one that every machine has, if it is of the last save. A spare gets it a little later than the holders."""
        first, *others = records()
        is_last = [record["iteration"] for record in first] == [job.events("saved")[-1]["iteration"]]
        return is_last and all(other == first for other in others) and first[0]

    def lasting_record():
        record = record_at_rest()
        time.sleep(1)  # A save that is under way would itself write the records anew.
        return record == record_at_rest() and record

    while True:  # A slow save may stand in for the repair, so every later one is cleaned too.
        before = wait_until(lasting_record, "the disks to be at rest")
        with job.standing_still():
            clean(job, files)
        after = wait_until(record_at_rest, "the records to be written anew", 15)
        assert after == before | {"iteration": after["iteration"]} and before["iteration"] <= after["iteration"] <= 120
        if after == before:
            break
    job.assert_two_copies()
    job.kill_everything()
    job.restart()
    job.wait_for("resumed")
    job.finish()


@pytest.mark.parametrize("files", ["*", "*/*.copy"])
def test_a_cleaner_that_strikes_during_a_sync_is_no_failing_disk(integer_job, files):
    job = integer_job.start()
    job.set_trap("freeze-machine", "sync", ".copy")
    job.wait_for_freeze()
    with job.standing_still():
        clean(job, files)
    assert_unharmed(job)
    job.finish()


def test_nor_is_one_that_strikes_while_a_record_is_synced(integer_job):
    job = integer_job
    job.set_trap("freeze-machine", "sync", "commit.")
    job.start(spares=0, until="started")
    job.wait_for_freeze()
    with job.standing_still():
        clean(job, "*")
    assert_unharmed(job)
    job.finish()


@pytest.mark.parametrize("files", ["*", "*/*.copy"])
def test_a_cleaner_that_strikes_as_a_worker_dies(integer_job, files):
    job = integer_job.start()
    worker = job.worker(3)
    with job.standing_still():
        clean(job, files)
        job.kill_process(worker)
    job.wait_for("resumed")
    job.assert_two_copies()
    job.finish()


def test_a_cleaner_that_strikes_while_the_job_is_paused(integer_job):
    job = integer_job.start(spares=0)
    (lost,) = job.followers()
    job.kill(lost, erase=True)
    job.wait_for("paused")
    with job.standing_still():
        clean(job, "*")
    job.start_node(lost)
    job.wait_for("resumed")
    job.assert_two_copies()
    job.finish(may_pause=True)


def test_a_cleaner_that_strikes_as_the_nodes_leave(integer_job):
    job = integer_job.start(spares=0)
    with job.standing_still():
        clean(job, "*")
        for node in job.nodes.values():
            node.signal(signal.SIGINT)
    for node in job.nodes.values():
        node.wait(75)
    job.tessel.kill_all()
    job.seen = len(job.events())
    (job.directory / "job/addresses/client").unlink(missing_ok=True)
    job.restart()
    job.wait_for("resumed")
    job.finish(may_pause=True)


def test_workers_that_hold_the_only_state_wait_for_a_disk(job):
    first, second = job.start().working()
    with job.standing_still():
        for name in first, second:
            shutil.rmtree(job.scratch(name))
            job.scratch(name).touch()
    wait_until(lambda: "both lost their copies" in job.client.stderr, "the job to wait")
    assert not job.events("failed")
    for name in first, second:
        job.scratch(name).unlink()
    job.wait_for_recovery()
    job.assert_two_copies()
    job.finish(may_pause=True)


def fill(disk):
    with pytest.raises(OSError) as caught, open(disk / "filler", "ab", buffering=0) as file:
        while True:
            file.write(bytes(1 << 20))
    assert caught.value.errno == errno.ENOSPC


def holds_the_last_save(job, name):
    saved = job.events("saved")[-1]["iteration"]
    with job.standing_still():
        return any(one["iteration"] >= saved and len(one["tiles"]) == 12 for one in job.verify(name)["checkpoints"])


def test_a_disk_that_others_fill_keeps_the_room_for_a_recovery(job, namespaces):
    disk = namespaces.small_disk("m0", job.scratch("m0"), megabytes=48)
    worker = job.start(spares=0, namespaces=namespaces).worker(3)
    with job.standing_still():
        fill(disk)
        job.kill_process(worker)
    job.wait_for("resumed")
    assert holds_the_last_save(job, "m0")
    (disk / "filler").unlink()
    job.finish(may_pause=True)  # Its state may have outgrown that room meanwhile.


NO_LINKS = r"""
#include <errno.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int linkat(int from, const char* old, int to, const char* name, int flags) {
  if (strstr(name, ".copy")) return errno = EPERM, -1;
  return syscall(SYS_linkat, from, old, to, name, flags);
}
"""


@pytest.mark.parametrize("spares", [0, 1])
@pytest.mark.parametrize("copies", ["whole", "emptied"])
def test_a_full_disk(job, namespaces, copies, spares):
    """The next epoch needs new files, since its file system has no hard links or the old ones are emptied."""
    disk = namespaces.small_disk("m0", job.scratch("m0"), megabytes=48)
    if copies == "whole":
        job.node_environment = {"LD_PRELOAD": f"{library(job.tessel, 'no_links.so', NO_LINKS)} {job.program.saboteur}"}
    worker = job.start(spares=spares, namespaces=namespaces).worker(3)
    with job.standing_still():
        for copy in disk.glob("*/*.copy") if copies == "emptied" else ():
            os.truncate(copy, 0)
        fill(disk)
        job.kill_process(worker)
    if spares == 0:
        assert "No space left" in job.wait_for("paused")["reason"]
        assert holds_the_last_save(job, "m1") and (copies == "emptied" or holds_the_last_save(job, "m0"))
        (disk / "filler").unlink()
    job.wait_for_recovery()
    wait_until(lambda: ("m0" in job.working()) == (spares == 0), "the right machines to work")
    job.finish(may_pause=spares == 0)
