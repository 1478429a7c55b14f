"""Faults at random moments, one on the heels of another, so that many strike during a recovery."""

import os
import random
import signal
from pathlib import Path
import time
from contextlib import suppress

import pytest

SEEDS = range(int(os.environ.get("TESSEL_STORMS", 3)))


def kill_some_process(job, chance):
    """A worker or a zygote."""
    pids = sorted(pid for pid, name in job.tessel.processes().items() if name in ("tessel-worker", "tessel-zygote"))
    with suppress(ProcessLookupError, IndexError):
        os.kill(chance.choice(pids), signal.SIGKILL)


def restart_machine(job, chance):
    name = chance.choice(job.living())
    job.kill(name)
    time.sleep(chance.random())
    job.start_node(name)


def freeze_machine(job, chance):
    name = chance.choice(job.living())
    job.freeze(name)
    time.sleep(chance.choice([0.3, 4.9, 5.5]))
    job.thaw(name)


def restart_everything(job, chance):
    job.kill_everything()
    job.restart()


@pytest.mark.parametrize("seed", SEEDS)
def test_a_storm(job, seed):
    chance = random.Random(seed)
    job.start(machines=chance.choice([2, 3]), spares=chance.choice([0, 1, 2]), processes=6)
    faults = [kill_some_process] * 3 + [restart_machine] * 3 + [freeze_machine, restart_everything]
    for _ in range(9):
        time.sleep(chance.choice([0.02, 0.1, 1]) * chance.random())
        chance.choice(faults)(job, chance)
    job.finish(may_pause=True)


def test_a_zygote_that_is_killed_is_replaced_by_a_fresh_program(integer_job):
    """A fork of the node, which has threads by then, could inherit a lock that nobody will release."""
    job = integer_job.start()
    job.wait_for("saved")
    zygotes = lambda: {pid for pid, name in job.tessel.processes().items() if name == "tessel-zygote"}
    first = zygotes()
    for pid in first:
        os.kill(pid, signal.SIGKILL)
    job.wait_for("resumed")
    commands = [Path(f"/proc/{pid}/cmdline").read_bytes() for pid in zygotes() - first]
    assert commands and all(b"--as-zygote" in command for command in commands)
    job.finish()
