"""Signals that reach a node before it has joined its job."""

import signal
from pathlib import Path

import pytest

from support import wait_until


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGUSR1], ids=["TERM", "USR1"])
def test_one_that_waits_for_its_scratch_leaves_with_a_status(held, number):
    held.submit_and_join()
    held.run_to(10)
    second = held.tessel.start("node", "--join", "job", "--name", "a", "--scratch", "scratch/a", "--simulated", "--allow-memory-scratch", "--interface", "lo")
    wait_until(lambda: second.process.poll() or Path(f"/proc/{second.pid}/task/{second.pid}/children").read_text(), "the node's first child")
    second.process.send_signal(number)
    assert second.wait(None).returncode >= 0
