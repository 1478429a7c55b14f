"""Machines that are only slow. The simulator's tests have the rest of the rules."""

import dataclasses
import time

import pytest

from faults.jobs import library
from support import wait_until

# While the file `throttle` exists, a copy takes 0.4 s to sync, or twice that on the machine that the file names.
THROTTLE = r"""
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
  char link[64], path[4096] = "", slowest[64] = "none";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  FILE* order = readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".copy") ? fopen("HERE/throttle", "re") : NULL;
  if (order) {
    usleep(fscanf(order, "%63s", slowest) == 1 && strstr(path, slowest) ? 800000 : 400000);
    fclose(order);
  }
  return syscall(SYS_fdatasync, file);
}
"""


def slow_down_the_disk(job, name):
    (job.control / "drag").write_text(f"/scratch/{name}/")


def finish(job):
    (job.control / "drag").unlink(missing_ok=True)
    job.finish()
    assert not job.events("failed")


def slow_ones(job):
    return {machine["name"]: machine["slow"] for machine in job.machines() if machine["slow"]}


@pytest.mark.parametrize("role", ["coordinator", "follower"])
@pytest.mark.parametrize("resource", ["disk", "network"])
def test_a_straggler_is_named_and_replaced(integer_job, request, resource, role):
    namespaces = request.getfixturevalue("namespaces") if resource == "network" else None
    job = integer_job.start(machines=3, processes=3, namespaces=namespaces)
    victim = job.coordinator() if role == "coordinator" else job.followers()[0]
    if namespaces:
        namespaces.lose_packets(victim, percent=10)
    else:
        slow_down_the_disk(job, victim)
    event = job.wait_for("straggler")
    assert (event["machine"], event["resource"]) == (victim, resource)
    job.wait_for_recovery()
    assert victim not in job.working() and slow_ones(job) == {victim: resource}
    assert (job.coordinator() == victim) == (role == "coordinator" and resource == "disk")
    finish(job)
    job.tessel("report", "job")
    assert f"machine {victim} holds the job back" in (job.directory / "job" / "report.html").read_text()


def test_a_disk_of_half_the_speed_is_replaced_if_the_disks_set_the_pace(integer_job):
    job = integer_job
    job.node_environment = {"LD_PRELOAD": f"{library(job.tessel, 'throttle.so', THROTTLE)} {job.program.saboteur}"}
    job.program = dataclasses.replace(job.program, arguments=[*job.program.arguments, "--set", "outer=800"])
    victim = job.start(machines=3, processes=3).followers()[0]
    job.tessel.write(f"/scratch/{victim}/", "throttle")
    job.hurry()
    event = job.wait_for("straggler")
    assert (event["machine"], event["resource"]) == (victim, "disk")
    job.wait_for_recovery()
    assert victim not in job.working() and not job.events("failed")


@pytest.mark.parametrize("role", ["coordinator", "follower"])
def test_a_machine_that_stutters_is_named_and_replaced(integer_job, role):
    job = integer_job.start(machines=3, processes=3)
    victim = job.coordinator() if role == "coordinator" else job.followers()[0]

    def stutter():
        job.freeze(victim)
        time.sleep(0.4)
        job.thaw(victim)
        time.sleep(0.2)
        return job.events("resumed")

    wait_until(stutter, "a swap")
    assert [(one["machine"], one["resource"]) for one in job.events("straggler")] == [(victim, "processor")]
    assert victim not in job.working()
    finish(job)


def test_without_a_spare_the_job_says_so_once_and_goes_on(integer_job):
    job = integer_job.start(spares=0)
    slow_down_the_disk(job, "m1")
    assert "No spare" in job.wait_for("straggler")["what"]
    for _ in range(2):
        job.wait_for("saved")
    assert slow_ones(job) == {"m1": "disk"} and "slow: its disk" in job.tessel("status", "job").stdout
    finish(job)
    assert len(job.events("straggler")) == 1 and not job.events("resumed")


def test_no_save_waits_for_a_spare(integer_job):
    job = integer_job.start()
    (spare,) = set(job.nodes) - set(job.working())
    job.set_trap("freeze-machine", "sync", f"/scratch/{spare}/")
    job.wait_for_trap()
    job.seen = len(job.events())
    for _ in range(3):
        job.wait_for("saved")
    wait_until(lambda: len(job.machines()) == 2, "the spare to be given up")
    finish(job)
    assert not job.events("resumed")
