"""The judge of lost iterations is itself judged: it must see every loss, and nothing else."""

import os
import signal
from contextlib import suppress

import pytest

from faults.traces import MOST_LOST, Step, losses, steps_in
from support import wait_until


def worker(pid, iterations, born, first_step):
    return [Step(pid, iteration, first_step + number, born) for number, iteration in enumerate(iterations)]


@pytest.mark.parametrize("iterations, born, lost", [
    (range(51, 200), 150, 50),
    (range(50, 200), 150, 51),
    ([50], 150, 51),
    ([1], 51, 51),
    (range(1, 52), 0, 100),
    ([1], float("inf"), 100),
    ([1, 2], 50, 50)],
    ids=["the most allowed", "one more", "and killed at once", "born too late", "born early but went on", "no birth", "held up"])
def test_only_a_worker_that_was_held_up_is_excused(iterations, born, lost):
    assert losses(worker(1, range(1, 101), 0, 1) + worker(2, iterations, born, 200)) == [0, lost]


def test_a_process_is_judged_again_in_each_epoch():
    assert losses(worker(1, range(1, 101), 0, 1) + worker(1, range(50, 200), 150, 200)) == [0, 51]


def test_a_worker_that_wakes_in_its_first_iteration_has_lost_nothing(integer_job):
    job = integer_job
    job.set_trap("freeze-machine", "iteration", "at-1.")
    job.start(until="started").wait_for_trap()
    wait_until(lambda: any(event["iteration"] > MOST_LOST for event in job.events("saved")), "the others to go on")
    trace = job.control / "trace"
    before = trace.read_text().count("\n")
    for pid, name in job.tessel.processes().items():
        if name == "tessel-worker":  # Their node would kill them first.
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
    wait_until(lambda: any(line.split()[1] == "1" for line in trace.read_text().split("\n")[before:-1]), "it to wake")
    job.finish()
    assert max(losses([step._replace(born=step.time) for step in steps_in(trace)])) > MOST_LOST
