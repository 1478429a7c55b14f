"""Saves that get no record break no promise in the simulator, which does find bugs that are planted in them."""

import subprocess

import pytest

from faults.test_simulator import SIMULATOR, plant

PLANTED = {
    "trusting the record": (
        "unrecorded_saves.cpp",
        "is_saved ? std::prev(held.end()) : held.find(record.checkpoint)",
        "held.find(record.checkpoint)",
        "resumed from",
    ),
    "going back from the latest unless a client has heard of it": (
        "unrecorded_saves.cpp",
        "(is_whole && !is_ruled_out) || latest",
        "latest",
        "resumed from",
    ),
    "taking one that is not whole": ("unrecorded_saves.cpp", "is_whole && !is_ruled_out", "!is_ruled_out", "did not finish"),
    "forgetting that it may be torn": (
        "unrecorded_saves.cpp",
        "record.last_save = maybe_earlier;",
        "record.last_save = this_one;",
        "did not finish",
    ),
    "leaving out the record that says so": (
        "leader.cpp",
        " && record().last_save == kMaybeLater;",
        ";",
        "had its record",
    ),
}


def simulate(program, first, count):
    return subprocess.run([program, "quick", str(first), str(count)], capture_output=True, text=True)


@pytest.mark.parametrize("first", [0, 2_500])
def test_no_schedule_breaks_a_promise(first):
    done = simulate(SIMULATOR, first, 2_500)
    assert done.returncode == 0, f"{done.stdout}{done.stderr}Replay one with: {SIMULATOR} quick SEED"


@pytest.mark.parametrize("bug", PLANTED)
def test_a_planted_bug_is_caught(tmp_path, bug):
    planted, complaint = plant(tmp_path, "protocol", PLANTED[bug])
    assert any(complaint in simulate(planted, first, 500).stdout for first in range(0, 10_000, 500))
