"""The seeded simulator finds nothing in the protocol, and does find bugs that are planted in it."""

import json
import shlex
import subprocess

import pytest

from support import ROOT, TESSEL

BUILD = TESSEL.parents[1]
SIMULATOR = BUILD / "bin" / "tessel-simulator"

# The file, its right text, the wrong text, and what the referee must say.
PLANTED = {
    "announcing after one copy": (
        "member.cpp",
        "awaited_copies_ = {roster_.tiles_of(seat_), guarded_.tiles};",
        "awaited_copies_ = {roster_.tiles_of(seat_)};",
        "before it was on two machines",
    ),
    "both copies on one machine": (
        "choice.cpp",
        "kernels.insert(one.profile->kernel).second",
        "true",
        "before it was on two machines",
    ),
    "no epoch fence": (
        "member.cpp",
        "if (order.epoch != hard_state_.promised) return;",
        "",
        "before it was on two machines",
    ),
    "no 50-iteration wait": (
        "pacing.cpp",
        "return iteration >= limit;",
        "return iteration < 0;",
        "ran with only",
    ),
    "a disk's fault ends the epoch at once": (
        "leading.cpp",
        "if (roster.tiles_of(seat).empty() || !lacks(seat) || !lacks(partner)) continue;",
        "if (roster.holders > 0 || lacks(seat)) continue;",
        "did not finish",
    ),
    "notice to all machines stops nothing": (
        "draining.cpp",
        "phase->stopping |= 2 * leavers.size() > followers_.size();",
        "",
        "did not finish",
    ),
    "a machine that is told to leave goes at once": (
        "draining.cpp",
        "if (needed == leavers.end()) return let_go(leavers);",
        "return let_go(leavers);",
        "told to leave caused a failure",
    ),
    "a crash blames no machine": ("leading.cpp", "if (is_first) suspect_most(follower);", "", "did not finish"),
    "no early save after a failure": (
        "leading.cpp",
        "pacer_.note_failure(double(now_) / ticks::second);",
        "",
        "waits in vain for a recovery",
    ),
    "a stutter goes unseen": ("health.cpp", "kLeastStill = 0.25;", "kLeastStill = 2;", "stutters was not replaced"),
    "announcing before the record is synced": (
        "leader.cpp",
        "if (!last_commit_) commit(all->point);",
        "commit(all->point), release(*all);",
        "had its record",
    ),
    "going on without a majority": (
        "choice.cpp",
        "2 * counted + now.watched > configuration.size()",
        "counted > 0",
        "resumed from",  # Either of the two ways in which one epoch undoes another's save.
    ),
    "beginning from nothing without proof": (
        "choice.cpp",
        "if (!record && proven_start(job, now) == CheckpointId{}) return {};",
        "if (!record) return {};",
        "resumed from",
    ),
    "taking the archive for the last save": (
        "choice.cpp",
        "const std::optional<CheckpointId> proven = proven_start(job, now);",
        "const auto proven = job.archived.empty() ? proven_start(job, now) : job.archived.back();",
        "resumed from",
    ),
    "a successor that does without the client": (
        "choice.cpp",
        "if (record.awaits_client && !now.watched) {",
        "if (false) {",
        "resumed from",
    ),
    "announcing before the client has synced": (
        "watcher.cpp",
        "if (can_wait) return diary_.once_synced_within_a_tick(std::move(action));",
        "return action();",
        "announced before the client had synced",
    ),
    "voting before the client has synced": (
        "watcher.cpp",
        "diary_.once_synced(\n      [this, asker =",
        "std::invoke([this, asker =",
        "before it had synced that",
    ),
    "answering the end before it is recorded": (
        "watcher.cpp",
        "if (handlers_.record_end(ending_->outcome)) answer_end",
        "answer_end",
        "before the end was recorded",
    ),
    "lines without the news of their inputs": (
        "clients.cpp",
        "PrintedLines{.inputs = lines.inputs, .outputs = lines.outputs}",
        "PrintedLines{.outputs = lines.outputs}",
        "input which is not listed",
    ),
    "attaching without that news": (
        "clients.cpp",
        "PrintedLines{.inputs = inputs_, .outputs",
        "PrintedLines{.outputs",
        "input which is not listed",
    ),
    "a last word without that news": (
        "clients.cpp",
        "lines_.end()}, inputs_, outputs()};",
        "lines_.end()}, {}, outputs()};",
        "input which is not listed",
    ),
    "lines of an input that has changed": (
        "watcher.cpp",
        "if (refusal_) return stop();",
        "",
        "input which is not listed",
    ),
    "a last word without the lines": (
        "watcher.cpp",
        "pass_on(std::move(word.lines));",
        "",
        "the log has",
    ),
    "heeding an old last word": (
        "watcher.cpp",
        " || diary_.latest().is_past(word.outcome)",
        "",
        "and then a stop at",
    ),
    "taking the last run's stop for this one's": (
        "watcher.cpp",
        "word.outcome.stopped && !has_had_part",
        "false",
        "in vain for the next run",
    ),
    "heeding an old dismissal": (
        "machine.cpp",
        "outcome.epoch >= member_.roster().epoch &&",
        "",
        "a node of a later run away",
    ),
    "a stop that waits for the job's end": (
        "ending.cpp",
        "    phase->leader.stop();\n",
        "    if (!clients_.empty()) phase->leader.stop();\n",
        "the job computed on after a stop",
    ),
    "a node that does not tell of an unheard stop": (
        "machine.cpp",
        ", .stop = earlier_stop_}",
        "}",
        "successor undid a stop",
    ),
    "heeding one that the user has overruled with a new client": (
        "watcher.cpp",
        "replaced_.contains(seek.stop->client)",
        "!replaced_.empty()",
        "an old stop ended a later run",
    ),
    "or with the same": (
        "watcher.cpp",
        "!diary_.latest().is_past(seek.stop->outcome)",
        "true",
        "an old stop ended a later run",
    ),
    "taking any machines for the job's own": (
        "ending.cpp",
        "if (ceiling_ || clients_.generation() == 0) return true;",
        "if (ceiling_ || clients_.generation() == 0 || phase.halted.empty()) return true;",
        "new machines confirmed a stop",
    ),
    "believing the job's own machines when they are erased": (
        "ending.cpp",
        "if (ceiling_ || clients_.generation() == 0) return true;",
        "if (ceiling_ || clients_.generation() == 0 || phase.answers == muster_) return true;",
        "erased machines confirmed a stop",
    ),
    "believing them when their disks are old": (
        "ending.cpp",
        "return has_latest_record() && ",
        "return ",
        "old machines confirmed a stop",
    ),
    "noting no unheard save": (
        "coordinator.cpp",
        "if (!clients_.empty() || is_over() ||",
        "if (true ||",
        "resumed from",
    ),
    "noting one only while the workers compute": (
        "coordinator.cpp",
        "if (!clients_.empty() || is_over() ||",
        "if (!clients_.empty() || !leader() ||",
        "resumed from",
    ),
    "noting what is not saved yet": (
        "coordinator.cpp",
        "Unheard{{clients_.saved(), 0,",
        "Unheard{{iteration_, 0,",
        "was saved, and it was not",
    ),
    "an old note that replaces a later": (
        "memory.cpp",
        "saved.include(other.saved);",
        "saved = other.saved;",
        "resumed from",
    ),
    "a client that ignores the notes": (
        "watcher.cpp",
        "if (!consent_.given) diary_.latest().include(client_disk_.notes());",
        "",
        "resumed from",
    ),
}


def simulate(program, first, count):
    return subprocess.run([program, str(first), str(count)], capture_output=True, text=True)


@pytest.mark.parametrize("first", [*range(0, 10_000, 2_500), 10_000_000_000])  # The last with ushers.
def test_no_schedule_breaks_a_promise(first):
    done = simulate(SIMULATOR, first, 2_500)
    assert done.returncode == 0, f"{done.stdout}{done.stderr}Replay one with: {SIMULATOR} SEED"


def test_nor_does_any_with_saves_between_iterations():
    done = subprocess.run([SIMULATOR, "interim", "0", "2500"], capture_output=True, text=True)
    assert done.returncode == 0, f"{done.stdout}{done.stderr}Replay one with: {SIMULATOR} interim SEED"


@pytest.mark.parametrize("seed", [1235, 20619, 86366, 174005, 200099, 401354, 412112, 512333, 516153, 872577, 874919, 965267, 1241779, 1703770, 3512861, 10005308, 10019926, 10059502, 10062597, 30124886, 50899649, 73019322, 420517448, 2084761776, 71001912])
def test_a_seed_that_once_broke_one(seed):
    assert simulate(SIMULATOR, seed, 1).returncode == 0


@pytest.mark.parametrize("seed", [60003426, 63022458])
def test_a_straggler_is_replaced_also_if_unsaved_work_grows_as_fast_as_the_loss(seed):
    assert simulate(SIMULATOR, seed, 1).returncode == 0


def test_a_straggler_is_replaced_also_if_every_iteration_is_saved():
    assert simulate(SIMULATOR, 12774, 1).returncode == 0


def test_a_seed_replays_exactly():
    first, second = (subprocess.run([SIMULATOR, "42"], capture_output=True, check=True) for _ in range(2))
    assert b"FAULT" in first.stdout and first.stdout == second.stdout


def plant(directory, folder, bug, scenes=(), without=""):
    """Gives the simulator with a bug in one file of that folder, and what it must say. `without` is cut from the file too.
    The file's object goes before the library's, and `scenes` replace the simulator's `main`."""
    name, right, wrong, complaint = bug
    source = (ROOT / ("tests" if folder == "simulator" else "src/cluster") / folder / name).resolve()
    text = source.read_text()
    assert text.count(right) == 1
    (directory / name).write_text(text.replace(without, "").replace(right, wrong))
    commands = json.loads((BUILD / "compile_commands.json").read_text())
    compiler, *flags = shlex.split(next(one for one in commands if one["file"].endswith(f"{source.parent.name}/{name}"))["command"])
    flags = [flag for flag in flags[: flags.index("-o")] if flag != "-Werror"]
    main = BUILD / "tests/simulator/CMakeFiles/tessel-simulator.dir/main.cpp.o"
    components = "../tests/simulator", "cluster/life", "cluster/protocol", "cluster/checkpoint", "comm/collectives", "base/files", "base/types", "base"
    libraries = [BUILD / "src" / one / f"libtessel_{one.split('/')[-1]}.a" for one in components]
    words = [compiler, *flags, "-O1", directory / name, *(scenes or [main]), *libraries, "-lfmt", "-lxxhash", "-ldeflate", "-lzip", "-lz", "-lsegyio"]
    subprocess.run([*words, "-o", directory / "planted"], check=True, cwd=BUILD)
    return directory / "planted", complaint


@pytest.mark.parametrize("bug", PLANTED)
def test_a_planted_bug_is_caught(tmp_path, bug):
    # With that count, a client would ask again for news that a bug withholds.
    planted, complaint = plant(tmp_path, "protocol", PLANTED[bug], without=".inputs_told = inputs_.size()")
    assert any(complaint in simulate(planted, first, 500).stdout for first in range(0, 10_000, 500))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/rare_false_alarms_in_the_simulator.md")
@pytest.mark.parametrize("schedule", ["77000029", "uneven 65957109"])
def test_a_rare_schedule_raises_no_false_alarm(schedule):
    played = subprocess.run([SIMULATOR, *schedule.split(), "1"], capture_output=True, text=True)
    assert " 0 violations" in played.stdout
