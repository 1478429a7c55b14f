"""Each rule for adopting a copy is needed: the simulator finds harm if its disks and crews break one."""

import pytest

from faults.test_simulator import plant, simulate

# The file, its right text, the wrong text, and what the referee must say.
PLANTED = {
    "overwriting the older image, not the other one": (
        "fake_disk.cpp", "slot = first.mapped();", "{}", "overwrote the copy that it had adopted"),
    "adopting while an earlier epoch still writes": (
        "fake_disk.cpp", "adopters_[name.tiles] = name.epoch;", "", "into a file that a later one had adopted"),
    "saving again before all the tiles are loaded": (
        "fake_crew.cpp", "if (tiles < workshop_.program.tiles) return;", "", "before all its tiles were loaded"),
}


@pytest.mark.parametrize("bug", PLANTED)
def test_a_planted_bug_is_caught(tmp_path, bug):
    planted, complaint = plant(tmp_path, "simulator", PLANTED[bug])
    assert any(complaint in simulate(planted, first, 100).stdout for first in range(0, 10_000, 100))
