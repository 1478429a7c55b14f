"""What the submitter remembers, and what may not be said or done before it has."""

import json
import os
import shutil
import signal
from contextlib import suppress

import pytest

from faults.jobs import library
from support import facts, wait_until

# While the file `spoil` holds "HOW PART", each sync of a file with PART in its path fails or hangs.
# A third word confines that to the processes with that name.
SPOILER = r"""
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
static int spoilt(int file) {
  char link[64], path[4096] = "", how[16], part[256], whose[17] = "", name[17] = "";
  prctl(PR_GET_NAME, name);
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) < 0) return 0;
  for (FILE* order; (order = fopen("HERE/spoil", "re")); usleep(10000)) {
    int applies = fscanf(order, "%15s %255s %16s", how, part, whose) >= 2 && strstr(path, part) && strstr(name, whose);
    fclose(order);
    if (!applies) break;
    fclose(fopen("HERE/spoil.met", "we"));
    if (strcmp(how, "fails") == 0) return errno = ENOSPC;
  }
  return 0;
}
int fdatasync(int file) { return spoilt(file) ? -1 : syscall(SYS_fdatasync, file); }
int fsync(int file) { return spoilt(file) ? -1 : syscall(SYS_fsync, file); }
"""
# While the file `hold` exists, a worker waits before it listens, and makes the file `loading`.
SLOW_START = r"""
#include <fcntl.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int listen(int socket, int backlog) {
  char name[17] = "";
  prctl(PR_GET_NAME, name);
  while (strstr(name, "worker") && access("HERE/hold", F_OK) == 0) close(creat("HERE/loading", 0600)), usleep(10000);
  return syscall(SYS_listen, socket, backlog);
}
"""
# While the file `hang` exists, the job's directory does not say whether the job has ended.
HUNG_DIRECTORY = r"""
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int openat(int folder, const char* path, int flags, int mode) {
  while (!strcmp(path, "job.facts") && access("HERE/hang", F_OK) == 0) usleep(10000);
  return syscall(SYS_openat, folder, path, flags, mode);
}
"""
# No save can be noted in the job's directory.
NO_NOTES = r"""
#include <errno.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int openat(int folder, const char* path, int flags, int mode) {
  if (strstr(path, ".saved.")) return errno = EROFS, -1;
  return syscall(SYS_openat, folder, path, flags, mode);
}
"""


@pytest.fixture
def job(integer_job):
    return integer_job


@pytest.fixture
def spoil(tessel):
    """The file that steers the syncs of the submitter, and of nodes that are given the same library."""
    tessel.environment["LD_PRELOAD"] = library(tessel, "spoiler.so", SPOILER)
    return tessel.directory / "spoil"


def announced(job):
    return max((event["iteration"] for event in job.events("saved")), default=0)


def get_to(job, iteration):
    wait_until(lambda: job.status()["saved"] >= iteration, f"a save of iteration {iteration}")


def without_notes(job):
    """As if the machines did not share the directory."""
    job.node_environment = {"LD_PRELOAD": f"{library(job.tessel, 'no_notes.so', NO_NOTES)} {job.program.saboteur}"}
    return job


def notes(job):
    return {path.name for path in facts(job.directory / "job", "saved")}


def signal_submitter(job, number):
    keepers = [pid for pid, name in job.tessel.processes().items() if name == "tessel-keeper"]
    for pid in job.client.pid, *keepers:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def kill_submitter(job):
    signal_submitter(job, signal.SIGSTOP)
    signal_submitter(job, signal.SIGKILL)
    job.client.wait(None)
    wait_until(lambda: "tessel-keeper" not in job.tessel.processes().values(), "the keeper to go")


def move_to_other_machines(job, *options):
    job.kill_everything()
    shutil.rmtree(job.directory / "scratch")
    job.restart(*options)


def next_turn(job):
    """Whether the job pauses or goes on."""
    turns = lambda: [one["event"] for one in job.events()[job.seen :] if one["event"] in ("paused", "started")]
    return wait_until(turns, "a pause or a start")[0]


@pytest.mark.parametrize("whose", ["", "tessel-keeper"], ids=["all", "keeper"])
@pytest.mark.parametrize("how", ["hangs", "fails"])
def test_no_save_is_announced_until_the_submitter_has_synced_it(job, spoil, how, whose):
    def save_150_more():
        if whose:
            return get_to(job, job.status()["saved"] + 150)
        # `status` cannot sync either, and so tells of no save. Workers go at most 50 past one.
        wait_until(lambda start=furthest(job): furthest(job) >= start + 200, "later saves")

    job.start()
    spoil.write_text(f"{how} job/job.facts {whose}")
    save_150_more()
    before = announced(job)
    save_150_more()
    assert announced(job) == before and spoil.with_suffix(".met").exists()
    if how == "fails":
        wait_until(lambda: "no save is announced" in job.client.stderr, "the reason")
    spoil.unlink()
    job.finish()
    assert announced(job) >= before + 150


def test_new_machines_do_not_begin_a_job_that_others_have_begun(job):
    job.set_trap("freeze-machine", "iteration", "at-5.")
    job.start(spares=0, until="started").wait_for_trap()
    move_to_other_machines(job)
    assert next_turn(job) == "paused"


@pytest.mark.parametrize("part", ["numbers", "all"])
def test_a_damaged_memory_proves_nothing_and_costs_nothing_else(job, part):
    """It is stored in a file's name."""
    job.start(spares=0).kill_everything()
    (vote,) = facts(job.directory / "job", "voted")
    vote.write_bytes(b"?" * 5000)
    vote.rename(vote.with_suffix("." + "?" * 50) if part == "numbers" else vote.with_name("?" * len(vote.name)))
    (job.directory / "job/state.json").unlink(missing_ok=True)  # It is not synced.
    (job.directory / "scratch").rename(job.directory / "away")
    job.restart()
    assert next_turn(job) == "paused"
    job.kill_everything()
    shutil.rmtree(job.directory / "scratch")
    (job.directory / "away").rename(job.directory / "scratch")
    job.restart()
    assert job.wait_for("resumed")["iteration"] >= job.events("saved")[0]["iteration"]
    job.finish(may_pause=True, goes_back=True)  # The save is announced again.


def test_an_archive_is_not_the_last_save_just_because_no_client_heard_of_a_later(job):
    job.start(options=["--archive", "archive"])
    job.tessel("stop", "job")
    job.wait_until_gone()
    job.set_trap("freeze-machine", "iteration", f"at-{announced(job) + 1}.")
    job.restart()
    job.wait_for("resumed")
    job.wait_for_trap()
    kill_submitter(job)
    for name in job.nodes:
        job.thaw(name)
    get_to(job, announced(job) + 100)
    move_to_other_machines(job)
    assert next_turn(job) == "paused"


def test_a_stop_that_no_client_heard_proves_the_archive_too(job):
    job.start(options=["--archive", "archive"])
    kill_submitter(job)
    get_to(job, announced(job) + 100)
    job.tessel("stop", "job")
    job.wait_until_gone()
    saved = job.status()["saved"]
    move_to_other_machines(job)
    assert job.wait_for("resumed")["iteration"] == saved
    job.finish()


def test_that_proof_outlasts_a_command_that_is_stopped_before_it_begins(job):
    job.start(options=["--archive", "archive"])
    kill_submitter(job)
    get_to(job, announced(job) + 100)
    job.tessel("stop", "job")
    job.wait_until_gone()
    saved = job.status()["saved"]
    job.submit()
    job.start_node("m0")  # Too few to begin, but it leaves its own word of the end.
    wait_until(lambda: job.status()["machines"], "a coordinator")
    job.tessel("stop", "job")
    job.wait_until_gone()
    move_to_other_machines(job)
    assert next_turn(job) == "started"
    assert job.wait_for("resumed")["iteration"] == saved


@pytest.mark.parametrize("was_stopped", [False, True])
def test_a_lost_memory_does_not_prove_that_nothing_more_was_saved(job, was_stopped):
    job.start(spares=0, options=["--archive", "archive"])
    if was_stopped:
        job.tessel("stop", "job")
        job.wait_until_gone()
        job.restart()
    later = announced(job) + 100
    wait_until(lambda: json.loads((job.directory / "job/state.json").read_text())["saved"] > later, "more saves")
    job.kill_everything()
    (vote,) = facts(job.directory / "job", "voted")
    vote.unlink()
    shutil.rmtree(job.directory / "scratch")
    job.restart()
    assert next_turn(job) == "paused"


def test_the_nodes_stay_until_the_end_is_recorded(job, spoil):
    job.start()
    spoil.write_text("fails job/summary.json")
    job.hurry()
    wait_until(lambda: job.status()["state"] == "paused" or not job.living(), "the end")
    assert len(job.living()) == 3 and not job.events("finished")
    spoil.unlink()
    job.finish()


def test_a_client_that_dies_at_the_end_has_not_heard_it(job):
    job.start(spares=0)
    get_to(job, 1000)
    signal_submitter(job, signal.SIGSTOP)
    job.hurry()
    wait_until(lambda: list(job.directory.glob("out/.tessel-*/[0-9]*-tallies.npy")) and job.status()["state"] != "running", "the end")
    kill_submitter(job)
    assert job.status()["state"] in ("ending", "paused") and len(job.living()) == 2
    job.submit()
    job.finish()
    assert not job.events("resumed")


def test_a_client_that_was_out_of_touch_reads_how_the_job_ended(job):
    job.start(options=["--pause-limit", 10])
    coordinator = job.coordinator()
    signal_submitter(job, signal.SIGSTOP)
    job.kill(coordinator)
    job.hurry()
    wait_until(lambda: not job.living(), "the nodes to give up waiting")
    signal_submitter(job, signal.SIGCONT)
    job.finish()


def test_status_never_says_less_than_was_announced(job):
    saved = announced(job.start(spares=0))
    job.freeze(job.coordinator())
    assert job.status()["saved"] >= saved > 0
    job.kill_everything()
    shutil.rmtree(job.scratch("m0"))
    job.start_node("m0")
    assert wait_until(lambda: (now := job.status())["state"] == "waiting" and now, "the node")["saved"] >= saved


def test_status_does_not_hold_up_machines_on_which_the_directory_hangs(job):
    job.node_environment = {"LD_PRELOAD": f"{library(job.tessel, 'hung.so', HUNG_DIRECTORY)} {job.program.saboteur}"}
    job.start()
    hang = job.tessel.write("", "hang")
    assert len(job.machines()) == 3
    get_to(job, job.status()["saved"] + 100)
    hang.unlink()
    job.finish()
    assert not job.events("failed")


def test_what_was_given_up_is_not_called_saved_by_the_next_client(job):
    get_to(job.start(spares=0), 500)
    job.kill_everything()
    shutil.rmtree(job.directory / "scratch")
    hold = job.tessel.write("", "hold")
    job.node_environment = {"LD_PRELOAD": f"{library(job.tessel, 'slow.so', SLOW_START)} {job.program.saboteur}"}
    job.restart("--accept-older")
    wait_until((job.directory / "loading").exists, "the workers")
    kill_submitter(job)
    job.submit()
    job.set_trap("freeze-machine", "iteration", "at-90.")
    hold.unlink()
    job.wait_for_trap()
    assert job.status()["saved"] <= 90


def test_the_machines_make_good_an_old_log(job):
    job.start(spares=0)
    wait_until((job.directory / "job/log.length").exists, "a synced line")
    job.kill_everything()
    shutil.copytree(job.directory / "job", job.directory / "earlier")
    job.restart()
    logged = lambda: int((job.directory / "job/log.length").read_text().split()[0])
    wait_until(lambda before=logged(): logged() > before + 50, "more lines")
    get_to(job, job.status()["saved"] + 200)
    job.kill_everything()
    shutil.rmtree(job.directory / "job")
    (job.directory / "earlier").rename(job.directory / "job")
    job.seen = len(job.events())
    job.restart()
    job.finish(goes_back=True)  # The old directory announces a save again.


@pytest.mark.parametrize("fault", ["freeze", "kill"])
def test_a_stop_outlives_the_coordinator_that_was_told(job, spoil, fault):
    job.node_environment = {"LD_PRELOAD": f"{job.program.saboteur} {job.tessel.environment['LD_PRELOAD']}"}
    job.start(machines=3, spares=2, options=["--archive", "archive"])
    coordinator = job.coordinator()
    kill_submitter(job)
    spoil.write_text("hangs .epoch-")  # Only the stop's last save is archived.
    stop = job.tessel.start("stop", "job")
    wait_until(spoil.with_suffix(".met").exists, "the last save")
    getattr(job, fault)(coordinator)
    spoil.unlink()
    stop.wait(timeout=120)
    wait_until(lambda: set(job.living()) <= {coordinator}, "the nodes to leave")


def test_a_full_set_of_new_machines_cannot_confirm_a_stop(job):
    job.start(spares=0)
    for name in "m0", "m1":
        job.freeze(name)
    for name in "m2", "m3":
        job.start_node(name)
    wait_until(lambda: {one["name"] for one in job.status()["machines"]} == {"m2", "m3"}, "the new machines")
    assert "may still run" in job.tessel("stop", "job", status=75).stderr


@pytest.mark.parametrize("is_shared", [True, False])
def test_nor_can_the_first_ones_if_the_job_has_left_them_unheard_and_they_are_erased(integer_job, is_shared):
    job = (integer_job if is_shared else without_notes(integer_job)).start(spares=1)
    kill_submitter(job)
    for old, new in ("m0", "m3"), ("m1", "m4"), ("m2", "m5"):
        job.start_node(new)
        wait_until(lambda: new in [one["name"] for one in job.machines()], "the new machine")
        job.kill(old, erase=True)
        wait_until(lambda: old not in [one["name"] for one in job.machines()], "a recovery")
        wait_until(lambda before=job.status()["saved"]: job.status()["saved"] > before + 50, "later saves")
    for name in "m3", "m4", "m5":
        job.freeze(name)
    job.submit()
    for name in "m0", "m1", "m2":
        job.start_node(name)
    job.wait_for("paused")
    assert "may still run" in job.tessel("stop", "job", status=75 if is_shared else None).stderr


def test_nor_can_they_with_the_disks_that_they_had_before_it_left_them(integer_job):
    job = integer_job.start(spares=0)
    with job.standing_still():
        shutil.copytree(job.directory / "scratch", job.directory / "earlier")
    for old, new in ("m0", "m2"), ("m1", "m3"):
        job.kill(old, erase=True)
        job.start_node(new)
        job.wait_for_recovery()
    for name in "m2", "m3":
        job.freeze(name)
    for name in "m0", "m1":
        (job.directory / "earlier" / name).rename(job.scratch(name))
        job.start_node(name)
    wait_until(lambda: "do not know of it" in job.status()["reason"], "the pause")
    assert "may still run" in job.tessel("stop", "job", status=75).stderr
    assert "may still run" in job.tessel("stop", "job", status=75).stderr


def test_nor_can_a_first_coordinator_that_has_slept_through_the_start(integer_job):
    job = integer_job
    job.processes, job.options, job.node_options = 4, ["--machines", 2, "--simulated"], ["--allow-memory-scratch", "--simulated"]
    job.submit()
    job.start_node("m0")
    wait_until(lambda: job.status()["machines"], "a coordinator")
    job.freeze("m0")
    for name in "m1", "m2":
        job.start_node(name)
    job.wait_for("saved")
    kill_submitter(job)
    for name in "m1", "m2":
        job.freeze(name)
    job.thaw("m0")
    assert "may still run" in job.tessel("stop", "job", status=75).stderr


def test_a_save_that_only_status_has_told_of_is_not_forgotten(integer_job):
    job = without_notes(integer_job).start(spares=0)
    kill_submitter(job)
    with job.standing_still():
        shutil.copytree(job.directory / "scratch", job.directory / "earlier")
    wait_until(lambda before=job.status()["saved"]: job.status()["saved"] > before + 100, "later saves")
    shown = job.status()["saved"]
    job.kill(*job.nodes)
    shutil.rmtree(job.directory / "scratch")
    (job.directory / "earlier").rename(job.directory / "scratch")
    assert job.status()["saved"] == shown
    job.restart()
    assert f"iteration {shown} was saved" in job.wait_for("paused")["reason"]


def test_nor_one_that_only_a_stop_has_heard_of(integer_job):
    job = without_notes(integer_job).start(spares=0)
    kill_submitter(job)
    wait_until(lambda before=furthest(job): furthest(job) > before + 200, "later saves")
    reached = furthest(job)
    job.tessel("stop", "job")
    wait_until(lambda: not job.living(), "the nodes to leave")
    (dismissal,) = facts(job.directory / "job", "dismissed")
    dismissal.unlink()
    assert job.status()["saved"] >= reached - 50


def test_status_tells_of_no_save_that_it_cannot_note(integer_job, spoil):
    job = without_notes(integer_job).start(spares=0)
    kill_submitter(job)
    known = job.status()["saved"]
    wait_until(lambda: furthest(job) > known + 200, "later saves")
    spoil.write_text("fails .saved.")
    status = job.status()
    assert status["saved"] == known and status["may_be_behind"] and "No space" in status["reason"]


def furthest(job):
    return max(int(line.split()[1]) for line in (job.control / "trace").read_text().split("\n")[:-1])


def test_nor_is_one_that_the_machines_could_note_in_the_jobs_directory(integer_job):
    job = integer_job.start(spares=0)
    kill_submitter(job)
    with job.standing_still():
        shutil.copytree(job.directory / "scratch", job.directory / "earlier")
    wait_for_notes(job, 3)
    reached = furthest(job)  # The note may lag by a save, so this is taken before the last two.
    wait_for_notes(job, 2)
    job.kill(*job.nodes)
    shutil.rmtree(job.directory / "scratch")
    (job.directory / "earlier").rename(job.directory / "scratch")
    noted = job.status()["saved"]
    assert noted >= reached - 50
    job.restart()
    assert f"iteration {noted} was saved" in job.wait_for("paused")["reason"]


def wait_for_notes(job, count):
    seen = notes(job)
    for _ in range(count):
        seen |= wait_until(lambda: notes(job) - seen, "notes of saves")


def test_nor_by_a_keeper_that_was_only_out_of_touch(integer_job):
    job = integer_job.start(spares=0)
    signal_submitter(job, signal.SIGSTOP)
    wait_for_notes(job, 1)
    with job.standing_still():
        shutil.copytree(job.directory / "scratch", job.directory / "earlier")
    get_to(job, job.status()["saved"] + 100)
    job.kill(*job.nodes)
    shutil.rmtree(job.directory / "scratch")
    (job.directory / "earlier").rename(job.directory / "scratch")
    shown = job.status()["saved"]
    signal_submitter(job, signal.SIGCONT)
    for name in "m0", "m1":
        job.start_node(name)
    wait_until(lambda: job.events("resumed") or f"iteration {shown} was saved" in str(job.events("paused")), "a pause")
    assert not job.events("resumed")


def test_nor_when_a_replaced_coordinator_wakes_and_leaves_its_own_note(integer_job):
    job = integer_job.start(spares=1)
    first = job.coordinator()
    job.freeze(first)
    kill_submitter(job)
    wait_for_notes(job, 4)
    job.kill(*set(job.nodes) - {first})
    noted, earlier = job.status()["saved"], notes(job)
    job.thaw(first)
    wait_until(lambda: notes(job) - earlier, "its note")
    job.kill(first)
    assert job.status()["saved"] == noted


def test_nor_when_it_had_frozen_in_the_middle_of_one(integer_job):
    """It writes what it had read before, and no note comes after that."""
    job = integer_job.start(spares=0)
    kill_submitter(job)
    wait_for_notes(job, 1)
    early = notes(job)
    wait_for_notes(job, 4)
    job.kill(*job.nodes)
    noted = job.status()["saved"]
    for name in early:
        (job.directory / "job/job.facts" / name).touch(0o600)
    assert job.status()["saved"] == noted


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/unheard_save_is_forgotten.md")
def test_nor_is_one_that_nobody_was_told_of(integer_job):
    job = without_notes(integer_job).start(spares=0)
    kill_submitter(job)
    with job.standing_still():
        shutil.copytree(job.directory / "scratch", job.directory / "earlier")
    wait_until(lambda before=furthest(job): furthest(job) > before + 110, "later saves")
    job.kill(*job.nodes)
    reached = furthest(job)
    shutil.rmtree(job.directory / "scratch")
    (job.directory / "earlier").rename(job.directory / "scratch")
    job.restart()
    wait_until(lambda: job.events("resumed") or job.events("paused"), "the job to go on or pause")
    assert all(event["iteration"] >= reached - 50 for event in job.events("resumed"))


def test_status_says_when_it_cannot_know_the_last_save(integer_job):
    job = integer_job.start(spares=0)
    wait_until(lambda: "may_be_behind" not in job.status(), "machines at work")
    job.kill_everything()
    assert job.status()["may_be_behind"] and "got further" in job.tessel("status", "job").stdout
    job.restart()
    job.finish()
    assert "may_be_behind" not in job.status()


def test_a_command_that_attaches_is_told_of_the_pause(job):
    job.start(spares=0).kill(job.followers()[0])
    job.wait_for("paused")
    job.client.process.kill()
    job.submit()
    wait_until(lambda: "paused" in job.client.stderr, "word of the pause")


def test_a_log_that_is_made_again_is_synced(tessel, spoil):
    program = tessel.write('var u: [0..100] int = 1\nprint sum(u)\nwrite u to "u.h5"')
    command = ["run", program, "--simulate-machines", 2, "--allow-memory-scratch", "--job", "job"]
    tessel(*command)
    (tessel.directory / "job" / "log").unlink()
    spoil.write_text("fails job/log")
    assert "finished earlier" in tessel(*command).stderr and spoil.with_suffix(".met").exists()


def test_the_addresses_by_which_the_next_command_finds_the_job_are_synced(integer_job, spoil):
    spoil.write_text("fails heard.")
    integer_job.start()
    wait_until(spoil.with_suffix(".met").exists, "a sync of an address")
