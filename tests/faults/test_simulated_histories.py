"""The simulator finds nothing wrong in a job's history, and does find old bugs when their fixes are taken out."""

import subprocess

import pytest

from faults.test_simulator import SIMULATOR, plant

PUBLISHER = "../base/files/publishing"
# The folder and the file, its right text, the wrong text, and what the simulator must say.
PLANTED = {
    "the frontier is not synced": ("life", "frontier.cpp", "further, Durability::synced", "further, Durability::cached", "came again"),
    "a change ignores shown lines": ("life", "frontier.cpp", "place().after(shown)", "place().after({shown.iterations})", "came again"),
    "a change ignores published files": ("life", "history.cpp", "{publisher.beyond_published()}", "{}", "another history stays"),
    "a write is published before its save": (PUBLISHER, "publisher.cpp", "admit_before(saved);", "admit_before(kAll);", "before a save covered it"),
    "an earlier end's files stay unnamed": (PUBLISHER, "publisher.cpp", "write.hash == 0 || known", "true || known", "is not named"),
    "a change follows an end that is taken back": ("life", "history.cpp", "end.iterations - 1", "end.iterations", "did not finish"),
    "closing lines stay": ("life", "history.cpp", "records_.shorten_log(*facts_.lasting);", "", "log is of another history"),
    "a spent limit follows the last iteration": ("life", "history.cpp", "asked_.contains(name) &&", "false &&", "raised in vain"),
    "results that stand are computed again": ("life", "history.cpp", "!has_change && has_log && results.missing.empty()", "false", "computed again"),
    "no result is shielded": ("life", "history.cpp", "records_.reopen(standing);", "records_.reopen({});", "intact result"),
    "a finished job never repeats its end": ("life", "history.cpp", "save && save->can_repeat(write)", "false", "could go on was refused"),
    "a lost output passes for published": ("life", "history.cpp", "if (!lost.empty())", "if (false)", "without a result"),
    "a job is applied to its own result": ("life", "history.cpp", "records_.require_inputs(Course::repeat_end);", "", "own result"),
    "a change that was made is placed again": ("life", "changes.cpp", "if (std::exchange(changes[i].is_placed, true)) continue;", "changes[i].is_placed = true;", "thrown away"),
    "a restored output directory passes": (PUBLISHER, "publisher.cpp", "*found < known->second", "false", "without a result"),
}


def simulate(program, first, count):
    return subprocess.run([program, "histories", str(first), str(count)], capture_output=True, text=True, check=False)


def test_no_history_breaks_a_rule():
    done = simulate(SIMULATOR, 0, 3_000)
    assert done.returncode == 0, f"{done.stdout}{done.stderr}Replay one with: {SIMULATOR} histories SEED"


@pytest.mark.parametrize("seed", [9_704, 19_571, 1_000_612, 1_020_734, 1_033_387,
                                  10_051_174, 10_075_026, 10_122_579, 10_594_757, 20_156_730, 20_292_313, 30_328_592, 50_000_798, 50_003_962,
                                  60_187_000, 60_605_996, 70_330_539, 70_366_547, 80_003_835, 80_259_281])
def test_nor_does_one_that_did(seed):
    assert simulate(SIMULATOR, seed, 1).returncode == 0


@pytest.mark.parametrize("bug", PLANTED)
def test_a_planted_bug_is_caught(tmp_path, bug):
    folder, *change = PLANTED[bug]
    planted, complaint = plant(tmp_path, folder, change)
    assert any(complaint in simulate(planted, first, 100).stdout for first in range(0, 20_000, 100))
