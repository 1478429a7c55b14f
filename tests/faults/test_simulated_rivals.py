"""Each rule about rival epochs is needed: without it, a scene of tests/unit/simulator/rivals_test.cpp goes wrong."""

import subprocess

import pytest

from faults.test_simulator import BUILD, plant

SCENES = BUILD / "tests/simulator/CMakeFiles/simulator_test.dir/__/unit/simulator/rivals_test.cpp.o"

# The file, its right text, the wrong text, and what a scene must say.
PLANTED = {
    "an old disk votes although others are within reach": (
        "coordinator.cpp", "arrivals_.refusals[from] = now_;", "", "a save within reach was forgotten"),
    "its epoch takes the next number": ("choice.cpp", " || may_have_a_rival(*record, fit.all, now)", "", "resumed from"),
    "so does one that has all its voters": (
        "choice.cpp", "now.is_contested = true;", "now.all_have_arrived = false;", "resumed from"),
    "so does one to which the client changes": ("choice.cpp", "changes_sides || ", "", "resumed from"),
    "an epoch leaps without a client": ("choice.cpp", "kLeap / 2", "kLeap * 100", "resumed from"),
    "a leader ignores a later save": (
        "coordinator.cpp", "witnessed.point() > record.checkpoint.point()", "false", "an announced save was given up"),
    "a leader ignores the client's vote for a rival": (
        "coordinator.cpp", "memory.vote.accepted > epoch_", "false", "the client disowns the machines"),
}


@pytest.mark.parametrize("bug", PLANTED)
def test_a_planted_bug_is_caught(tmp_path, bug):
    planted, complaint = plant(tmp_path, "protocol", PLANTED[bug], scenes=[SCENES, "-lgtest_main", "-lgtest"])
    assert complaint in subprocess.run([planted], capture_output=True, text=True, check=False).stdout
