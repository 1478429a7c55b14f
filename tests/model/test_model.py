"""Spin finds nothing wrong in any state of the models, and does find each bug that is planted in them.

To see how a run goes wrong, go to its directory and type: spin OPTIONS -t -T MODEL.pml
"""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

# All the dimensions at once have too many states, so each world stretches one or two.
WORLDS = {
    "a newcomer, or four voters": "N=4",
    "an empty disk": "N=3 RESTARTS=1 COPIES",
    "an old disk": "N=3 RESTARTS=1 OLD COPIES",
    "an old disk, and a spare voted out": "N=3 RESTARTS=1 OLD SHRINK=2",
    "two old disks of five": "N=5 EPOCHS=2 RESTARTS=2 OLD",
    "more spares than holders, some voted out": "N=5 EPOCHS=2 SHRINK=1",
    "a client, and a restart": "N=3 CLIENT RESTARTS=1",
    "a client, and an old disk": "N=3 CLIENT RESTARTS=1 OLD",
    "a client, and an even split": "N=4 EPOCHS=2 CLIENT SHRINK=1 RESTARTS=1",
    "a client that changes sides": "N=4 CLIENT SPLIT",
    "the end, and two restarts": "N=4 EPOCHS=2 CLIENT RESTARTS=2 ENDS",
}
PLANTED = {
    "NO_MAJORITY": "a newcomer, or four voters",
    "NO_FENCE": "a newcomer, or four voters",
    "NO_JOINT_CONFIGURATION": "a newcomer, or four voters",
    "SHRINKS_IN_ONE_STEP": "more spares than holders, some voted out",
    "HOLDERS_SUFFICE": "more spares than holders, some voted out",
    "OLD_DISKS_VOTE": "an old disk",
    "OLD_DISKS_ACCEPT": "an old disk",
    "EMPTY_DISK_KEEPS_ITS_NAME": "an empty disk",
    "ONE_COPY": "an empty disk",
    "PRUNES_EARLY": "an empty disk",
    "IGNORES_THE_WITNESS": "a client, and an old disk",
    "NO_LEAP": "a client, and an old disk",
    "CLIENT_ONLY_PROMISES": "a client that changes sides",
    "CLIENT_BREAKS_ITS_PROMISE": "a client that changes sides",
    "SPARES_HALT_FOR_HOLDERS": "the end, and two restarts",
    "HALF_HALT": "the end, and two restarts",
}
LINES = ["N=3 HOLDERS=2", "N=6 HOLDERS=3", "N=6 HOLDERS=4", "N=7 HOLDERS=5", "N=9 HOLDERS=5", "N=9 HOLDERS=6"]
PLANTED_IN_LINES = {
    "NEVER_RESEATS": "N=6 HOLDERS=3",
    "IGNORES_VOTES": "N=6 HOLDERS=4",
    "LISTS_NEWCOMERS_AT_ONCE": "N=6 HOLDERS=3",
}
PLANTED_IN_GENERATIONS = [
    "FIRST_EPOCH_NEEDS_NO_CLIENT", "SUCCESSOR_NEEDS_NO_CLIENT", "VOTES_BEFORE_THE_SYNC", "ANNOUNCES_BEFORE_THE_SYNC OLD",
    "WITNESS_IS_TAKEN_FOR_A_CEILING", "CEILING_OUTLIVES_AN_EPOCH", "HEEDS_AN_OLD_END", "REUSES_A_GENERATION",
    "CLEARS_BEFORE_THE_SYNC", "PRUNES_FOR_AN_UNREAD_ORIGIN",
]
PLANTED_IN = {
    "notes.pml": ["LINES_COME_BEFORE_THE_NEWS", "ATTACHING_REPEATS_NO_NEWS", "LOG_IS_SYNCED_BEFORE_THE_NEWS", "LAST_WORD_HAS_NO_NEWS",
                  "LAST_WORD_HAS_NO_LINES", "HEEDS_AN_OLD_LAST_WORD", "HEEDS_AN_OLD_DISMISSAL"],
    "unheard.pml": ["OLD_NOTE_REPLACES_A_LATER", "READS_THE_NOTE_ONLY_AT_ITS_START", "NOTES_BEFORE_THE_SAVE", "NOTE_HAS_NO_GENERATION"],
    "rivals.pml": ["NO_LEAP", "NO_LEAP_ON_CHANGING_SIDES", "LEAPS_FROM_ITS_OWN_RECORD", "FOLLOWS_A_LEAP_ALONE"],
    "gates.pml": ["NAMES_A_SAVE_BEFORE_THE_LAST_LIMIT", "LEAD_EXCEEDS_THE_PROMISE", "IGNORES_THE_LIMIT"],
    "blame.pml": ["CRASHES_BLAME_NO_MACHINE", "NO_SAVE_SOON_AFTER_A_FAILURE", "SAVES_DO_NOT_EXCUSE_KILLS"],
    "publisher.pml": ["WORKERS_RENAME", "PUBLISHES_BEFORE_THE_SAVE", "PUBLISHES_AN_EARLIER_WRITE", "PUBLISHES_A_REPEAT",
                      "CANDIDATE_IS_NOT_SYNCED", "LOG_IS_NOT_SYNCED", "RENAMES_BEFORE_THE_LOG", "DIRECTORY_IS_NOT_SYNCED",
                      "BELIEVES_THE_LAST_ENTRY", "BELIEVES_AN_UNSYNCED_RENAME", "KEEPS_A_FAILED_ENTRY",
                      "REPLACES_AN_INPUT_AT_ONCE", "END_IS_NOT_SYNCED", "MISSES_THE_END"],
    "relays.pml": ["PLAIN_OVERTAKES", "ENVELOPE_OVERTAKES", "AN_EMPTY_ENVELOPE_IS_A_MARK", "ACKNOWLEDGES_BEYOND_A_GAP",
                   "GIVES_UP_WITHOUT_A_WORD", "WAITS_FOR_WHAT_WAS_GIVEN_UP"],
    "erasures.pml": ["A_FAULT_ENDS_THE_CREW", "A_FAULT_ENDS_THE_EPOCH", "TRUSTS_AN_OLD_LOOK", "SAVES_TO_A_REMOVED_FILE"],
}


def search(directory, settings, model="epochs.pml"):
    shutil.copy(Path(__file__).with_name(model), directory)
    options = [f"-D{setting}" for setting in settings.split()]
    subprocess.run(["spin", *options, "-a", model], cwd=directory, check=True)
    flags = ["-O1", "-w", "-fwrapv", "-DSAFETY", "-DNOREDUCE", "-DCOLLAPSE", "-DMEMLIM=2000"]
    subprocess.run(["cc", *flags, "-o", "pan", "pan.c"], cwd=directory, check=True)
    return subprocess.run(["./pan", "-n", "-m100000", "-w22"], cwd=directory, capture_output=True, text=True).stdout


@pytest.mark.parametrize("world", WORLDS)
def test_no_state_breaks_a_promise(tmp_path, world):
    said = search(tmp_path, WORLDS[world])
    assert "errors: 0" in said and not re.search("not completed|MEMLIM|too small", said), said


@pytest.mark.parametrize("bug", PLANTED)
def test_a_planted_bug_is_caught(tmp_path, bug):
    said = search(tmp_path, f"{WORLDS[PLANTED[bug]]} BUG={bug}")
    assert re.search("pan:1: assertion violated", said), said


@pytest.mark.parametrize("disks", ["", "OLD"])
def test_no_generation_goes_back_unasked(tmp_path, disks):
    said = search(tmp_path, disks, "generations.pml")
    assert "errors: 0" in said and not re.search("not completed|MEMLIM|too small", said), said


@pytest.mark.parametrize("bug", PLANTED_IN_GENERATIONS)
def test_a_bug_in_the_clients_memory_is_caught(tmp_path, bug):
    said = search(tmp_path, f"BUG={bug}", "generations.pml")
    assert re.search("pan:1: assertion violated", said), said


@pytest.mark.parametrize("line", LINES)
def test_thirds_may_be_lost_in_turn(tmp_path, line):
    said = search(tmp_path, line, "domains.pml")
    assert "errors: 0" in said and not re.search("not completed|MEMLIM|too small", said), said


@pytest.mark.parametrize("bug", PLANTED_IN_LINES)
def test_a_bug_in_the_care_of_newcomers_is_caught(tmp_path, bug):
    said = search(tmp_path, f"{PLANTED_IN_LINES[bug]} BUG={bug}", "domains.pml")
    assert re.search("pan:1: assertion violated", said), said


@pytest.mark.parametrize("model", PLANTED_IN)
def test_nothing_old_undoes_an_output_a_log_or_a_run(tmp_path, model):
    said = search(tmp_path, "", model)
    assert "errors: 0" in said and not re.search("not completed|MEMLIM|too small", said), said


@pytest.mark.parametrize("model, bug", [(model, bug) for model, bugs in PLANTED_IN.items() for bug in bugs])
def test_a_bug_in_a_small_model_is_caught(tmp_path, model, bug):
    said = search(tmp_path, f"BUG={bug}", model)
    assert re.search("pan:1: assertion violated", said), said
