"""A save is two sound copies on two machines' own disks, whatever the network or the scratch pretends."""

import os
import subprocess
from pathlib import Path

import pytest

from faults.namespaces import UNSHARE
from support import wait_until

STRANGER = 65534
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="giving files away needs root")


def mislead(job, way):
    library = job.directory / "misleading.so"
    subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("misleading.c"), "-o", library], check=True)
    job.node_environment = {"LD_PRELOAD": f"{job.program.saboteur} {library}", "MISLEAD": way}
    return job


def lone_node(job, scratch, *options, prefix=()):
    """Submits the job, and starts one node that has consented to nothing."""
    job.processes, job.options = 2, ["--machines", 2, "--simulated"]
    job.submit()
    return job.tessel.start("node", "--join", "job", "--scratch", scratch, "--interface", "127.0.0.1", *options,
                            env=job.node_environment, prefix=prefix)


@pytest.mark.parametrize("way", ["message", "tiles"])
def test_damage_on_the_wire_costs_only_a_retry(integer_job, way):
    job = mislead(integer_job, way).start()
    (job.control / "garble").touch()
    assert "garbled" in job.wait_for("failed")["what"]
    job.wait_for_recovery()
    job.assert_two_copies()
    job.finish()


def test_machines_that_share_a_store_save_nothing(integer_job):
    job = mislead(integer_job, "flock")
    job.scratch = lambda name: job.directory / "scratch"
    job.processes, job.options = 2, ["--machines", 2, "--simulated", "--pause-limit", 3]
    job.node_options = ["--simulated", "--allow-memory-scratch"]
    job.submit()
    for name in "ab":
        job.start_node(name)
    wait_until(lambda: job.events("saved") or job.client.process.poll() is not None, "a verdict")
    assert not job.events("saved")
    job.client.wait(status=75)


def test_scratch_on_a_file_server_is_refused(integer_job):
    assert "file server" in lone_node(mislead(integer_job, "nfs"), "scratch", "--patience", 5).wait(status=1).stderr


def test_memory_under_an_overlay_is_refused(integer_job):
    for name in "memory", "lower", "scratch":
        (integer_job.directory / name).mkdir()
    mounts = ("mount -t tmpfs none memory; mkdir memory/upper memory/inner; mount -t overlay none "
              "-o lowerdir=lower,upperdir=$PWD/memory/upper,workdir=$PWD/memory/inner scratch")
    mounting = [*UNSHARE, "--mount", "sh", "-ec", mounts + '; exec "$@"', "-"]
    if integer_job.tessel.start_other(*mounting, "true").wait(status=None).returncode != 0:
        pytest.skip("this user may not mount an overlay")
    assert "only memory" in lone_node(integer_job, "scratch", "--patience", 5, prefix=mounting).wait(status=1).stderr


def test_verify_calls_an_emptied_copy_damaged(integer_job):
    job = integer_job.start(spares=0)
    job.tessel("stop", "job")
    job.wait_until_gone()
    os.truncate(max(job.scratch("m0").glob("*/*.copy")), 0)
    assert any(held["recorded"] and held["damaged"] for held in job.verify("m0")["checkpoints"])


@needs_root
def test_a_store_that_another_user_made_is_not_used(integer_job):
    job = integer_job.start(spares=0)
    job.kill("m0")
    store, = job.scratch("m0").glob("job-*")
    thesis = job.tessel.write("five years of work", "thesis")
    for path in store.glob("pledge.*"):
        path.unlink()
        path.symlink_to(thesis)
    os.chown(store, STRANGER, STRANGER)
    job.start_node("m0")
    node = job.nodes["m0"]
    wait_until(lambda: node.process.poll() is not None or thesis.stat().st_size > 100, "the node")
    assert thesis.read_bytes() == b"five years of work"
    assert "another user" in node.wait(status=None).stderr


@needs_root
def test_an_archive_that_another_user_made_is_not_believed(integer_job):
    job = integer_job.start(options=["--archive", "archive"])
    job.tessel("stop", "job")
    job.wait_until_gone()
    folder, = job.directory.glob("archive/job-*")
    assert folder.stat().st_mode & 0o077 == 0
    os.chown(folder, STRANGER, STRANGER)
    job.submit()
    wait_until(lambda: "another user" in job.client.stderr, "the refusal")
