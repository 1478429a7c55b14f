"""The simulator finds nothing wrong in a job's life, and does find bugs that are planted in its rules."""

import subprocess

import pytest

from faults.test_simulator import SIMULATOR, plant

# The file, its right text, the wrong text, and what the simulator must say.
PLANTED = {
    "a vote that is not synced": ("book.cpp", "shelf_->sync();  // The vote.", "", "is forgotten"),
    "removing before the successor is synced": (
        "book.cpp",
        "shelf_->sync();  // Their successors.\n  for (const std::string& name : names) shelf_->remove(name);",
        "for (const std::string& name : names) shelf_->remove(name);\n  shelf_->sync();",
        "is forgotten",
    ),
    "status shows what the keeper has not synced": ("book.cpp", "shelf_->sync();  // Its writer", "//", "is forgotten"),
    "status notes nothing": ("book.cpp", "return note_save({saved});", "return;", "is forgotten"),
    "believing a dead writer's facts": ("book.cpp", "if (!seen.empty()) shelf_->sync();", "", "no longer is"),
    "publishing before the finish is synced": ("book.cpp", "shelf_->sync();  // An output", "//", "replaced its input"),
    "finished without the outputs": ("job_state.cpp", "finish && outputs == Outputs::in_place", "finish.has_value()", "before all was published"),
    "abandoned counts as published": ("job_state.cpp", "state.outputs = abandoned;", "state.outputs = in_place;", "before all was published"),
    "a stop binds later runs": ("job_state.cpp", "stopped_run >= of;", "stopped_run >= 0;", "inherited"),
    "a stop binds only the run that it names": ("job_state.cpp", "stopped_run >= of;", "stopped_run == of;", "stop was lost"),
    "a run's number is used again": ("job_state.cpp", "std::max(run, stopped_run) + 1", "run + 1", "inherited"),
    "a successor begins a run": ("job_state.cpp", "takes_over && run > 0", "false", "lost with its keeper"),
    "a stop misses a run that has not begun": ("job_state.cpp", "std::max(run, locked.value_or(0))", "run", "stop was lost"),
    "taking over a run that has ended": ("job_state.cpp", "!end || !end->as<Ended>()", "true", "lost with its keeper"),
    "nothing is superseded": ("job_state.cpp", "return supersedes(later, fact);", "return false;", "pile up"),
    "a successor ignores a stop by signal": ("keeping.cpp", "takes_over && start.facts.has_unheard_stop", "false", "lost with its keeper"),
    "the end is recorded without the log": ("keeping.cpp", "act(does::SyncLog{});", "", "before the log was synced"),
    "making way in spite of a pulse": ("keeping.cpp", " && !answer.has_pulse", "", "made way"),
    "silence is taken for death": ("keeping.cpp", "&& over.has_pulse", "&& false", "sent away machines"),
    "reviving a job that is stopping": ("keeping.cpp", "machines.empty() || !is_keeping()", "machines.empty()", "after a stop"),
    "a late answer is heeded": (
        "keeping.cpp",
        "erase(answer.question);\n    if (state_.has_ended()) return;",
        "erase(answer.question);",
        "after its end",
    ),
    "a second set of nodes": ("keeping.cpp", "if (state_.is_attached) return ask_revival();", "", "beside those at work"),
}


def live(program, first, count):
    return subprocess.run([program, "lives", str(first), str(count)], capture_output=True, text=True, check=False)


def test_no_life_breaks_a_promise():
    done = live(SIMULATOR, 0, 3_000)
    assert done.returncode == 0, f"{done.stdout}{done.stderr}Replay one with: {SIMULATOR} lives SEED"


@pytest.mark.parametrize("bug", PLANTED)
def test_a_planted_bug_is_caught(tmp_path, bug):
    planted, complaint = plant(tmp_path, "life", PLANTED[bug])
    assert any(complaint in live(planted, first, 100).stdout for first in range(0, 20_000, 100))
