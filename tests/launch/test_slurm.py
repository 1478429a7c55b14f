"""The shipped sbatch script, under a real Slurm, as an ordinary user."""

import os
import shutil
import tempfile
from pathlib import Path

import pytest
from daemons import Slurm

from support import ROOT, TESSEL, Tessel, events_in, files_in, wait_until, yardstick

ON_ONE_HOST = ["--simulated", "--interface", "lo"]


@pytest.fixture
def tessel():
    """Works where another user can, who may not be able to reach this checkout."""
    with tempfile.TemporaryDirectory(dir="/var/tmp", ignore_cleanup_errors=True) as home, Tessel(home) as command:
        os.chmod(home, 0o777)
        for path in TESSEL, ROOT / "examples" / "slurm" / "tessel.sbatch", yardstick.PROGRAM:
            shutil.copy(path, home)
        command.environment |= {"TESSEL": f"{home}/{TESSEL.name}", "TESSEL_JOB": f"{home}/job"}
        yield command


def submit(slurm, nodes, *arguments):
    cache = f"--export=ALL,TESSEL_CACHE={slurm.tessel.directory}/cache"
    return slurm.submit(f"--nodes={nodes}", "--output=slurm.out", cache, "tessel.sbatch", *arguments, *ON_ONE_HOST)


def wait_for(tessel, name, condition=lambda event: True):
    try:
        return wait_until(lambda: [*filter(condition, events_in(tessel.directory / "events", name))], name, 300)
    except AssertionError as failure:
        raise AssertionError((tessel.directory / "slurm.out").read_text()) from failure


def test_the_main_job_loses_a_node_and_finishes_with_the_same_bytes(tessel, tiny):
    home, slurm = tessel.directory, Slurm(tessel, nodes=4)
    inputs = shutil.copytree(tiny, home / "data")
    arguments = yardstick.command(inputs, "out")[2:]
    submit(slurm, 4, yardstick.PROGRAM.name, *arguments, "--spares", 1, "--events", "events")
    wait_for(tessel, "saved", lambda event: event["iteration"] > 0)

    machines = tessel.status("job")["machines"]
    victim = next(machine for machine in machines if machine["workers"] and machine["name"] != "n0")
    assert Path(f"/proc/{victim['pid']}").stat().st_uid != 0
    slurm.lose(victim["name"], victim["pid"])
    wait_for(tessel, "finished")

    assert events_in(home / "events", "resumed")[-1]["processes"] == 6
    tessel(*yardstick.command(inputs, "expected"), "--tiles", 6)
    assert files_in(home / "out") == files_in(home / "expected")


def test_a_killed_node_is_started_again(tessel, persistent):
    submit(Slurm(tessel, nodes=2), 2, *persistent.arguments(pause=30000))
    wait_for(tessel, "saved", lambda event: event["iteration"] > 50)
    os.kill(next(one["pid"] for one in tessel.status("job")["machines"] if one["name"] == "n1"), 9)
    wait_for(tessel, "finished")
    assert events_in(persistent.events, "resumed")
    persistent.check()


def test_a_warned_job_saves_and_resumes_on_other_disks(tessel, persistent):
    slurm = Slurm(tessel, nodes=2)
    number = submit(slurm, 2, *persistent.arguments())
    wait_for(tessel, "saved", lambda event: event["iteration"] > 0)
    slurm("scancel", "--batch", "--signal=USR1", number)
    wait_until(lambda: slurm("squeue", "-h", "-o", "%T").strip() == "PENDING", "the job to be requeued")

    saved = events_in(persistent.events, "saved")[-1]["iteration"]
    shutil.rmtree(tessel.directory / "job" / "scratch")  # Slurm holds a requeued job for some seconds.
    wait_for(tessel, "finished")
    assert events_in(persistent.events, "resumed")[-1]["iteration"] >= saved
    persistent.check()


def test_a_preempted_job_archives_and_resumes_on_other_disks(tessel, persistent):
    slurm = Slurm(tessel, nodes=2, kill_wait_s=30)
    number = submit(slurm, 2, *persistent.arguments())
    wait_for(tessel, "saved", lambda event: event["iteration"] > 0)
    slurm("scontrol", "requeue", number)
    wait_until(lambda: slurm("squeue", "-h", "-o", "%T").strip() == "PENDING", "the job to be requeued")

    saved = events_in(persistent.events, "saved")[-1]["iteration"]
    assert list(tessel.directory.glob("job/archive/*/iteration-*")), (tessel.directory / "slurm.out").read_text()
    shutil.rmtree(tessel.directory / "job" / "scratch")
    wait_for(tessel, "finished")
    assert events_in(persistent.events, "resumed")[-1]["iteration"] >= saved
    persistent.check()


def test_a_job_that_is_preempted_with_a_grace_time_is_requeued(tessel, persistent):
    slurm = Slurm(tessel, nodes=2, kill_wait_s=30, more=["PreemptType=preempt/partition_prio", "PreemptMode=REQUEUE"])
    slurm("scontrol", "create", "PartitionName=urgent", "Nodes=ALL", "PriorityTier=10")
    slurm("scontrol", "update", "PartitionName=all", "GraceTime=600")
    submit(slurm, 2, *persistent.arguments(pause=30000))
    wait_for(tessel, "saved", lambda event: event["iteration"] > 0)
    slurm.submit("--partition=urgent", "--nodes=2", "--exclusive", "--output=/dev/null", "--wrap=true")
    wait_for(tessel, "finished")
    assert events_in(persistent.events, "resumed")
    persistent.check()


@pytest.mark.skipif(os.geteuid() != 0, reason="Slurm hides nothing from the user who runs it")
@pytest.mark.parametrize("siblings, processes", [("00000001", os.cpu_count()), ("00000001,00000001", os.cpu_count() // 2)])
def test_machines_that_slurm_hides_are_taken_to_be_like_this_one(tessel, siblings, processes):
    Slurm(tessel, nodes=1, hardware=[f"CPUs={os.cpu_count()}"], more=["PrivateData=nodes"])
    tessel.write(siblings, "siblings")
    tessel.write(f"""mount --bind siblings /sys/devices/system/cpu/cpu0/topology/thread_siblings
        setpriv --reuid=65534 --regid=65534 --clear-groups env TESSEL_CACHE=$PWD/cache $TESSEL run {tessel.write("print 1")}""", "batch")
    said = tessel.start_other("srun", "--exclusive", "unshare", "--mount", "sh", "batch").wait().stderr
    assert "`sinfo` will not say" in said and f"running on {processes} processes" in said
