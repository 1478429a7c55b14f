"""Jobs whose nodes are started over ssh."""

import os
import shlex
import signal
import subprocess

import numpy as np
import pytest
from daemons import start_sshd
from held import JOINING, printed

from support import events_in, wait_until

ON_ONE_HOST = ["-n", 4, "--simulated", "--interface", "lo"]


@pytest.fixture
def ssh(tessel):
    daemon, command = start_sshd(tessel)
    yield command
    daemon.process.kill()


def test_a_job_over_ssh_survives_a_lost_machine(tessel, persistent, ssh):
    tessel.write("127.0.0.1  # a comment\nlocalhost\n127.0.0.1\n", "hosts")
    run = persistent.start(*ON_ONE_HOST, "--hosts", "@hosts", "--spares", 1, "--ssh", ssh)
    victim = next(machine for machine in tessel.status("job")["machines"] if machine["workers"])
    os.kill(victim["pid"], signal.SIGKILL)
    persistent.check(run.wait())
    assert events_in(persistent.events, "resumed")
    wait_until(lambda: "tessel" not in tessel.processes().values(), "the nodes to leave")


def test_a_command_that_names_other_hosts_is_told_that_the_job_keeps_its_own(held, ssh):
    options = ["--simulated", "--allow-memory-scratch", "--ssh", ssh, "--scratch", "scratch"]
    run = held.submit(*options, "--hosts", "127.0.0.1,localhost")
    held.run_to(60)
    other = held.submit(*options, "--hosts", "127.0.0.1,127.0.0.1")
    wait_until(lambda: "attached" in other.stderr, "the attachment")
    assert '--hosts stays ["127.0.0.1","localhost"]' in other.stderr
    held.allow()
    assert run.wait().stdout == printed()


@pytest.fixture
def apart(tessel, ssh, tmp_path):
    """Options for two hosts that see empty directories in place of the submitter's."""
    if subprocess.run(["unshare", "-rm", "true"]).returncode:
        pytest.skip("there are no mount namespaces here")
    hide = f"mount -t tmpfs none {tmp_path}/job && mount -t tmpfs none {tmp_path}/out && exec sh"
    remote = shlex.quote(f"unshare -rm sh -c {shlex.quote(hide)}")
    wrapper = tessel.write(f"#!/bin/sh\nexec {ssh} 127.0.0.1 {remote}\n", "apart")
    wrapper.chmod(0o755)
    return [*ON_ONE_HOST, "--hosts", "a,b", "--ssh", wrapper, "--scratch", "scratch"]


def test_hosts_that_share_no_directory_give_their_checkpoint_for_an_export(held, apart):
    (held.directory / "out").mkdir()
    held.submit("--simulated", "--hosts", "a,b", "--ssh", apart[apart.index("--ssh") + 1], "--scratch", "out/scratch",
                "--allow-memory-scratch")  # Each host has its own `out`.
    held.run_to(60)
    iteration = int(held.tessel("export", "job", "u", "--output", "now").stdout.split()[1])
    assert iteration >= 10 and np.load(held.directory / "now/u.npy").tolist() == [iteration] * 100


def test_hosts_that_share_no_directory_get_the_keys_and_send_the_outputs(tessel, persistent, apart):
    persistent.check(tessel(*persistent.command(*apart, pause=0)))


def test_a_new_client_finds_such_hosts_and_takes_their_outputs(tessel, persistent, apart):
    persistent.start(*apart).signal(signal.SIGKILL)
    (keeper,) = [pid for pid, name in tessel.processes().items() if name == "tessel-keeper"]
    os.kill(keeper, signal.SIGKILL)
    persistent.check(tessel(*persistent.command(*apart)))
    assert not events_in(persistent.events, "resumed")


def test_unreachable_hosts_are_named(tessel, persistent):
    options = ["--hosts", "127.0.0.1,localhost", "--ssh", "ssh -p 1"]
    result = tessel(*persistent.command(*ON_ONE_HOST, *options), status=75)
    assert "localhost did not start" in result.stderr and "refused" in result.stderr


def test_the_same_command_restarts_a_host_whose_connection_outlived_it(held, tessel):
    """As after a power cut, this `ssh` does not notice that its node has gone."""
    deaf = tessel.write("#!/bin/sh\nsh\nsleep 1000\n", "deaf")
    deaf.chmod(0o755)
    options = ["--hosts", "a,b", "--ssh", deaf, "--simulated", "--allow-memory-scratch"]
    held.submit(*options)
    held.run_to(120)
    os.kill(next(one["pid"] for one in tessel.status("job")["machines"] if not one["coordinator"]), signal.SIGKILL)
    wait_until(lambda: held.events("paused"), "the pause")
    held.allow()
    assert held.submit(*options).wait(timeout=120).stdout == printed()


def test_nodes_leave_in_good_order_although_their_connections_have_closed(held, tessel):
    """As when the submitter has rebooted, and nobody reads what they write."""
    run = held.submit(*JOINING)
    wait_until(lambda: "waiting for" in run.stderr, "the invitation")
    words = ["--join", "job", "--scratch", "scratch/%n", "--simulated", "--allow-memory-scratch", "--interface", "lo"]
    unread = ["sh", "-c", 'exec "$@" 2>/dev/full', "-"]
    nodes = [tessel.start("node", "--name", name, *words, prefix=unread) for name in "ab"]
    held.run_to(120)
    held.kill_submitter(run)
    assert "stopped" in tessel("stop", "job").stderr
    for node in nodes:
        node.wait(75)
    assert not list(held.job.glob("addresses/[ab].*"))


def test_a_lost_host_is_restarted_although_the_job_has_saved_while_the_submitter_was_away(held, tessel):
    here = tessel.write("#!/bin/sh\nexec sh\n", "here")
    here.chmod(0o755)
    options = ["--hosts", "a,b", "--ssh", here, "--simulated", "--allow-memory-scratch", "--pause-limit", 30]
    run = held.submit(*options)
    held.run_to(60)
    held.kill_submitter(run)
    held.run_to(220, saves=False)
    follower = next(one["pid"] for one in tessel.status("job")["machines"] if not one["coordinator"])
    os.kill(follower, signal.SIGKILL)
    wait_until(lambda: tessel.status("job")["state"] != "running", "the loss")
    held.allow()
    assert held.submit(*options).wait().stdout == printed()


def test_a_host_that_is_down_at_the_start_is_tried_again(held, tessel):
    once = tessel.write(f'#!/bin/sh\nmkdir {tessel.directory}/refused 2>/dev/null && exit 255\nexec sh\n', "once")
    once.chmod(0o755)
    held.allow()
    result = held.submit("--hosts", "a,b", "--ssh", once, "--simulated", "--allow-memory-scratch", "--pause-limit", 60).wait()
    assert "did not start" in result.stderr and result.stdout == printed()
