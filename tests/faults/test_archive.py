"""The archive gives what it can, and its troubles cost nothing else."""

import os
import shutil

import pytest

from faults.jobs import library
from support import wait_until

ARCHIVE = ["--archive", "archive"]
# While the file `hanging` exists, whoever opens something in the archive never returns.
HANGING = r"""
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hang(const char* path) {
  if ((strstr(path, "HERE/archive") || !strcmp(path, "archive")) && access("HERE/hanging", F_OK) == 0)
    for (close(creat("HERE/hung", 0600));;) pause();
}
int openat(int folder, const char* path, int flags, ...) {
  __builtin_va_list more;
  __builtin_va_start(more, flags);
  hang(path);
  return syscall(SYS_openat, folder, path, flags, __builtin_va_arg(more, int));
}
DIR* opendir(const char* path) {
  hang(path);
  return ((DIR * (*)(const char*)) dlsym(RTLD_NEXT, "opendir"))(path);
}
"""


@pytest.fixture
def job(integer_job):
    return integer_job


def archived(job):
    """The folder of each whole checkpoint, by its iteration."""
    whole = [folder for folder in job.directory.glob("archive/*/*") if len(list(folder.glob("*.copy"))) == 2]
    return {int(folder.name.split("-")[1].split(".")[0]): folder for folder in whole}


def stop(job):
    job.tessel("stop", "job", prefix=job.namespaces.enter(job.namespaces.hub) if job.namespaces else ())
    job.wait_until_gone()
    job.seen = len(job.events())
    return job.events("saved")[-1]["iteration"]


def damage(folder):
    os.truncate(min(folder.glob("*.copy")), 100)


def test_consent_takes_what_this_very_run_has_archived(job):
    job.start(spares=3, options=[*ARCHIVE, "--archive-period", 1])
    least = max(wait_until(lambda: archived(job), "an archived checkpoint"))
    job.kill(*job.working(), erase=True)
    job.wait_for("paused")
    job.submit("--accept-older")
    assert job.wait_for("resumed")["iteration"] >= least
    job.finish(may_pause=True, goes_back=True)


def test_a_damaged_checkpoint_gives_way_to_the_one_before(job):
    job.start(options=[*ARCHIVE, "--archive-period", 1])
    first = max(wait_until(lambda: archived(job), "an archived checkpoint"))
    wait_until(lambda: job.events("saved")[-1]["iteration"] > first, "a later save")
    stop(job)
    *_, older, latest = sorted(archived(job))
    damage(archived(job)[latest])
    shutil.rmtree(job.directory / "scratch")
    job.restart("--accept-older")
    assert job.wait_for("resumed")["iteration"] == older
    job.finish(goes_back=True)


def test_a_damaged_checkpoint_that_was_given_up_costs_no_later_save(job):
    job.start(options=ARCHIVE)
    wait_until(lambda: job.events("saved")[-1]["iteration"] > 1300, "a late save")
    given_up = stop(job)
    damage(archived(job)[given_up])
    shutil.rmtree(job.directory / "scratch")
    job.restart("--accept-older")
    job.wait_for_recovery()
    saved = stop(job)
    job.restart()
    assert job.wait_for("resumed")["iteration"] == saved
    job.finish(goes_back=True)


def test_a_stop_archives_the_share_of_a_machine_that_does_not_see_the_archive(job, namespaces):
    namespaces.small_disk("m1", job.directory / "archive", 64)
    saved = stop(job.start(spares=0, options=ARCHIVE, namespaces=namespaces))
    assert "does not see" in job.client.wait(75).stderr and saved in archived(job)


def test_a_stop_says_so_if_the_machines_do_not_share_the_archive(job, namespaces):
    for name in "m0", "m1":
        namespaces.small_disk(name, job.directory / "archive", 64)
    stop(job.start(spares=0, options=ARCHIVE, namespaces=namespaces))
    said = job.client.wait(75).stderr
    assert "does not see" in said and "keep these machines" in said


def test_also_if_one_has_a_copy_of_the_archives_folder(job, namespaces):
    disk = namespaces.small_disk("m1", job.directory / "archive", 64)
    job.start(spares=0, options=ARCHIVE, namespaces=namespaces)
    wait_until(lambda: any(job.directory.glob("archive/job-*")), "the job's folder")
    (disk / next(job.directory.glob("archive/job-*")).name).mkdir(0o700)
    stop(job)
    said = job.client.wait(75).stderr
    assert "does not see" not in said and "keep these machines" in said


def test_a_machine_that_does_not_see_the_archive_does_not_make_it_count_as_damaged(job, namespaces):
    saved = stop(job.start(options=ARCHIVE, namespaces=namespaces))
    shutil.rmtree(job.directory / "scratch")
    namespaces.hide("m0", job.directory / "archive")
    namespaces.hide("m1", job.directory / "archive")
    job.restart("--accept-older")
    wait_until(lambda: job.events("paused") or job.events("resumed"), "a pause")
    assert saved > 0 and not job.events("resumed")


def test_recoveries_do_not_put_off_the_archive(job):
    job.start(options=[*ARCHIVE, "--archive-period", 6])
    while not archived(job):
        assert job.events()[-1]["time"] < job.events("started")[0]["time"] + 120
        job.kill_worker(0)
        job.wait_for_recovery()


def test_an_archive_that_hangs_holds_up_neither_a_recovery_nor_the_nodes_end(job):
    """tests/unit/simulator/memory_test.cpp waits out the two minutes after which the job goes on without it."""
    job.node_environment = {"LD_PRELOAD": f"{library(job.tessel, 'hanging.so', HANGING)} {job.program.saboteur}"}
    job.start(spares=0, options=[*ARCHIVE, "--archive-period", 0])
    job.tessel.write("", "hanging")
    wait_until((job.directory / "hung").exists, "the archive to hang")
    job.kill_worker(0)
    job.wait_for("resumed")
    for node in job.nodes.values():
        node.process.terminate()
    for node in job.nodes.values():
        node.wait(75)


def test_saves_go_on_while_the_archive_is_written_and_do_not_spoil_it(job):
    waiting = HANGING.replace(';;) pause();', '; access("HERE/hanging", F_OK) == 0;) usleep(10000);')
    job.node_environment = {"LD_PRELOAD": f"{library(job.tessel, 'waiting.so', waiting)} {job.program.saboteur}"}
    hanging = job.tessel.write("", "hanging")
    job.start(spares=0, options=[*ARCHIVE, "--archive-period", 0])
    first = job.events("saved")[0]["iteration"]
    for _ in range(3):  # These overwrite it on the machines' disks.
        job.wait_for("saved")
    assert not archived(job) and not job.events("notice")
    hanging.unlink()
    wait_until(lambda: first in archived(job), "the archive")
    job.finish()
    assert not job.events("notice")


def test_an_archive_that_was_emptied_to_make_room_is_used_again(job):
    job.start(options=ARCHIVE)
    shutil.rmtree(job.directory / "archive")
    wait_until(lambda: list(job.directory.glob("archive/*")), "the job's folder", 60)
    saved = stop(job)
    shutil.rmtree(job.directory / "scratch")
    job.restart()
    assert job.wait_for("resumed")["iteration"] == saved
    job.finish()


def test_workers_that_hang_as_they_load_from_the_archive_are_replaced(job):
    stop(job.start(spares=0, options=[*ARCHIVE, "--pause-limit", 15]))
    shutil.rmtree(job.directory / "scratch")
    job.node_environment = {"LD_PRELOAD": f"{library(job.tessel, 'hanging.so', HANGING)} {job.program.saboteur}"}
    hanging = job.tessel.write("", "hanging")
    job.restart()
    wait_until((job.directory / "hung").exists, "the archive to hang")
    hanging.unlink()
    job.wait_for("resumed")
    assert "archive" in job.events("failed")[0]["what"]
    job.finish(may_pause=True)
