"""A process that outlives its epoch is never heard in the next: the simulator finds it if a rule for that is broken."""

import pytest

from faults.test_simulator import plant, simulate

# The file, its right text, the wrong text, and what the referee must say.
PLANTED = {
    "calling a worker that has not left": (
        "attendance.cpp", "worker.phase != Phase::standing_by", "worker.phase == Phase::working", "heard a worker of epoch"),
    "listening to a worker that is leaving": (
        "attendance.cpp", "if (worker.phase == Phase::working) worker.phase = Phase::leaving;", "(void)worker;", "heard a worker of epoch"),
}


@pytest.mark.parametrize("bug", PLANTED)
def test_a_planted_bug_is_caught(tmp_path, bug):
    planted, complaint = plant(tmp_path, "protocol", PLANTED[bug])
    assert any(complaint in simulate(planted, first, 100).stdout for first in range(0, 2_000, 100))
