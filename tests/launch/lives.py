"""What the tests of a job's life share. Most hold a job on one machine and a job on two to the same rule."""

import time
from typing import Any

import pytest

from held import SIMULATED, Held
from support import wait_until

ONE_MACHINE = ["--save-period", 1]
on_one_and_on_two = pytest.mark.parametrize("machines", [ONE_MACHINE, SIMULATED], ids=["one", "two"])


def step_until_saved(held: Held, k: int) -> int:
    """Lets iterations end one at a time from k on, until the job could resume beyond k. Returns where the workers wait."""
    def is_saved() -> bool:
        return any(event["iteration"] > first for event in held.events("saved") + held.events("restart_point"))

    first = k
    is_local = wait_until(lambda: held.events("started"), "the start")[-1]["machines"] == 1
    while not is_saved():
        k += 1
        held.run_to(k, saves=False)
        if is_local:
            time.sleep(0.3)  # Points come by the clock.
    return k


def run_and_kill(held: Held, k: int, *options: Any) -> int:
    """Leaves a job that can resume beyond k."""
    held.submit(*options)
    k = step_until_saved(held, k)
    held.kill_everything()
    return k
