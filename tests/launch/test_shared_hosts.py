"""Hosts on which other jobs, and a site's cleaner, are at work too."""

import shutil
import subprocess

import pytest

from held import printed
from support import wait_until


def with_mock_ssh(tessel, line):
    ssh = tessel.write(f"#!/bin/sh\n{line}\n", "ssh")
    ssh.chmod(0o755)
    return ["--ssh", ssh, "--hosts", "a,b", "--simulated", "--allow-memory-scratch", "--scratch", tessel.directory / "scratch"]


def test_jobs_that_start_together_share_a_range_of_ports(tessel):
    options = [tessel.write("print 7"), "-n", 2, "--interface", "lo", "--ports", "9000-9899", *with_mock_ssh(tessel, "exec sh")]
    for attempt in range(3):
        runs = [tessel.start("run", *options, "--job", f"job{attempt}-{i}") for i in range(4)]
        assert [run.wait().stdout for run in runs] == ["7\n"] * 4


def test_a_job_goes_on_when_a_cleaner_takes_its_hosts_keys(held, tessel):
    if subprocess.run(["unshare", "-rm", "true"], check=False).returncode:
        pytest.skip("there are no mount namespaces here")
    temporary = tessel.directory / "hosts"
    temporary.mkdir()
    run = held.submit(*with_mock_ssh(tessel, f"exec unshare -rm sh -c 'mount -t tmpfs none {held.job}; TMPDIR={temporary} exec sh'"))
    held.run_to(60)
    keys = list(temporary.glob("*/keys/job.pem"))
    assert len(keys) == 2
    for i, key in enumerate(keys):
        shutil.rmtree(key.parents[1].rename(tessel.directory / f"taken{i}"))
    wait_until(lambda: all(key.exists() for key in keys), "the keys to be put back")
    held.allow()
    assert run.wait().stdout == printed() and not held.events("resumed")
    wait_until(lambda: not any(key.exists() for key in keys), "the keys to be removed at the end")


def test_a_host_that_answers_after_the_end_leaves_at_once(held, tessel):
    held.allow()
    run = held.submit(*with_mock_ssh(tessel, f"cat > {tessel.directory}/script.$$; exec sh {tessel.directory}/script.$$"))
    assert run.wait().stdout == printed()
    held.wait_until_gone()
    tessel.start_other("sh", next(tessel.directory.glob("script.*"))).wait(timeout=120)
