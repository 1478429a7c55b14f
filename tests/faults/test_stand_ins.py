"""A spare takes over half of what a slow disk stores, while the workers go on (protocol/stand_ins.cpp)."""

import os
import subprocess
from pathlib import Path

import pytest

from faults.jobs import library
from faults.test_disks import get_further
from faults.test_simulator import SIMULATOR, plant
from support import wait_until

PLANTED = {
    "saving without the stand-in": ("leader.cpp", "ReportMerger(1 + int(stand_ins_.size()))", "ReportMerger(1)", "before it was on two machines"),
    "taking its loss for a spare's": ("leader.cpp", "return one.second == seat;", "return one.second < 0 && seat < 0;", "did not finish"),
    "the ward goes on sending to its partner": ("member.cpp", "world_.crew.send_copies_to(relief.contact);", "", "caused a failure"),
}


def simulate(program, first, count):
    return subprocess.run([program, "uneven", str(first), str(count)], capture_output=True, text=True)


def test_no_schedule_with_stand_ins_breaks_a_promise():
    done = simulate(SIMULATOR, 0, 2_500)
    assert done.returncode == 0, f"{done.stdout}{done.stderr}Replay one with: {SIMULATOR} uneven SEED"


@pytest.mark.parametrize("bug", PLANTED)
def test_a_planted_bug_is_caught(tmp_path, bug):
    planted, complaint = plant(tmp_path, "protocol", PLANTED[bug])
    assert any(complaint in simulate(planted, first, 200).stdout for first in range(0, 5_000, 200))


def relieve(job):
    """Slows a disk until a spare has one of its two copies. Returns the machines, by their roles."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 5:
        pytest.skip("nodes with the same processors are taken to share a disk")

    def prefix(name=None):
        own = [core for core in cores if not name or core != cores[int(name[1:])]]
        return "env", f"DISK_SPEED={name}.speed", "taskset", "-c", ",".join(map(str, own))

    def roles():
        """It goes on if a machine is swapped meanwhile, as on a busy host it may be."""
        ward, slow = job.working()
        for name in job.nodes:
            job.tessel.write("150000" if name == slow else "300000", f"{name}.speed")
        copies = {name: {path.name for path in job.scratch(name).glob("*/*.copy")} for name in job.nodes}
        stand_ins = [name for name in copies.keys() - {ward, slow} if len(copies[name]) == 1 and copies[name] < copies[ward]]
        return stand_ins and len(copies[slow]) == 1 and {"ward": ward, "relieved": slow, "stand-in": stand_ins[0]}

    throttle = library(job.tessel, "throttle.so", Path(__file__).with_name("throttle.c").read_text())
    job.node_environment = {"LD_PRELOAD": f"{throttle} {job.program.saboteur}", "TESSEL_PIN": "0"}
    job._prefix = prefix
    job.start(spares=3)
    found = wait_until(roles, "a stand-in")
    for name in job.nodes:
        (job.directory / f"{name}.speed").unlink()
    return found


@pytest.mark.parametrize("lost", ["ward", "relieved", "stand-in"])
def test_its_copy_serves_a_recovery(integer_job, lost):
    job = integer_job
    roles = relieve(job)
    assert "takes over half of what machine" in job.client.stderr and not job.events("failed")
    get_further(job)
    job.assert_two_copies()
    job.kill(roles[lost], erase=True)
    job.finish()
    assert job.events("resumed")
