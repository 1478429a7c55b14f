"""The same random commands and kills go to a job on two machines and to a job on one. After each, both must have the same
status, log and files.

Only when a job saves may differ, since one goes by the clock. So the job on two machines goes first, and the other is stopped
and resumed wherever the first has its last save. That must change nothing else.

TESSEL_TWINS=A..B runs those seeds instead.
"""

import os
import random
import re
import signal
import time
from dataclasses import dataclass, field
from pathlib import Path

import h5py
import numpy as np
import pytest
from held import SIMULATED, Held

from support import Tessel, facts, wait_until

SEEDS = range(*map(int, os.environ.get("TESSEL_TWINS", "0..8").split("..")))
FIRST_SAVE = 25  # Of a job on two machines.
PROGRAM = """tunable limit = {limit}, weight = 1, fails_at = -1, scale = 1, more = 3
input start: [0..8] int
var u = start
var count = 0
write u to "first.npy"
iterate k in 0..limit {{
  u += weight + held(count)
  count += 1
  if k == {late} {{ input late: [0..8] int from "late.npy"; assert min(late) >= 0; u += late }}
  {writes}
  print k, weight, sum(u)
  assert k != fails_at
}}
{ending}
print "end", sum(u) * scale
output u = u * scale
"""
WRITES = [
    'if k % 9 == 4 { write u to "u{k}.npy" }',
    'if k % 7 == 0 { write u to "latest.npy" }',
    'if k % 11 == 3 { write u to "all.h5:u{k}" }',
    'if k % 5 == 0 { input old: [0..8] int from "first.npy"; u += old % 3 }',
    'if k % 6 == 1 { if exists("carry.npy") { input c: [0..8] int from "carry.npy"; u += c % 5 }; write u to "carry.npy" }',
]
ENDINGS = [
    "",
    'write u to "end{scale}.npy"',
    'write u to "latest.npy"\nwrite u to "all.h5:end"\nassert scale != 3',
    'iterate j in 0..more { u += weight + held(count); count += 1; print "more", sum(u) }',
]


@dataclass
class Command:
    """A `tessel run`, which may be cut short when the job has come to iteration `at`."""

    settings: list[str] = field(default_factory=list)
    fault: str = ""
    at: int = 10**9


class Life:
    def __init__(self, tessel: Tessel, machines: list):
        self.tessel, self.machines, self.held = tessel, machines, Held(tessel)
        self.said = ""
        (tessel.directory / "in").mkdir()

    def give(self, program: str, inputs: dict[str, int]) -> None:
        self.held.write(program)
        for name, value in inputs.items():
            np.save(self.held.directory / "in" / name, np.full(8, value))

    def log(self) -> str:
        path = self.held.job / "log"
        return path.read_text() if path.exists() else ""

    def last_save(self) -> int:
        saves = [event["iteration"] for event in self.held.events(None) if event["event"] in ("saved", "resumed", "restart_point")]
        return saves[-1] if saves else 0

    def files(self) -> dict:
        """HDF5 files go by their values, since their bytes depend on how many datasets were added at a time."""
        files = {}
        for path in self.held.out.glob("*.npy"):
            files[path.name] = path.read_bytes()
        for path in self.held.out.glob("*.h5"):
            with h5py.File(path) as file:
                files |= {f"{path.name}:{name}": values[()].tobytes() for name, values in file.items()}
        return files

    def obey(self, command: Command) -> int | str:
        """Returns the exit status, or the fault if the job came so far."""
        held = self.held
        (held.directory / "trace").write_text("")
        held.allow(command.at)
        run = held.submit("--input", "in", *self.machines, *command.settings)

        def has_ended():
            return run.process.poll() is not None

        wait_until(lambda: has_ended() or sum(k >= command.at for k in held.trace()) >= 2, f"iteration {command.at}")
        if has_ended():
            self.said = run.stderr
            # If a stop came in the closing code, the command shows that end too before it makes a change.
            assert run.process.returncode != 0 or re.sub(r"(end .*\n)(edit .*\n)?(?!edit|\Z)", "", run.stdout) == self.log()
            return run.process.returncode
        at = max(held.trace())
        wait_until(lambda: len(self.log().splitlines()) >= at and len(run.stdout.splitlines()) >= at, "the lines")
        if command.fault == "kill":
            wait_until(lambda: self.machines != SIMULATED or at < FIRST_SAVE or self.last_save(), "a save")
            held.kill_everything()
            return "kill"
        if self.machines == SIMULATED:
            asked = len(facts(held.job, "stop"))
            self.tessel.start("stop", "job")
            wait_until(lambda: len(facts(held.job, "stop")) > asked or has_ended(), "the stop")
            while not has_ended():
                time.sleep(0.3)
                at += 1
                held.allow(at)
        else:
            interrupt(run.pid)
            held.allow(at + 1)
        result = run.wait(None)
        held.wait_until_gone()
        self.said = result.stderr
        return "stop" if result.returncode == 75 and "stopped" in result.stderr else result.returncode

    def follow(self, command: Command, outcome: int | str, save: int) -> int | str:
        """Does what the other job did, which has its last save at that iteration."""
        if save > self.last_save():
            stopped = self.obey(Command(command.settings, "stop", save - 1))
            if outcome == "stop" or stopped != "stop":
                return stopped
        return self.obey(command if outcome in ("kill", "stop") else Command(command.settings))


def interrupt(pid: int) -> None:
    """Returns once the process has taken the signal, and sleeps again."""
    def has_dealt_with_it():
        status = Path(f"/proc/{pid}/status").read_text()
        return re.search(r"ShdPnd:\s+0+\n", status) and re.search(r"State:\s+[SZ]", status)

    os.kill(pid, signal.SIGINT)
    for _ in range(2):
        wait_until(has_dealt_with_it, "the signal")
        time.sleep(0.05)


def random_command(chance: random.Random, lines: int) -> Command:
    choices = {"limit": lambda: max(1, lines + chance.randrange(-5, 40)), "weight": lambda: chance.randrange(1, 9),
               "scale": lambda: chance.randrange(1, 4), "more": lambda: chance.randrange(1, 9),
               "fails_at": lambda: chance.choice([-1, lines + chance.randrange(30)])}
    names = chance.sample([*choices, "limit", "fails_at"], chance.choice([0, 1, 1, 2, 3]))
    settings = [f"--set={name}={choices[name]()}" for name in sorted(set(names))]
    fault = chance.choice(["", "", "kill", "stop"])
    return Command(settings, fault, lines + chance.randrange(1, 30)) if fault else Command(settings)


@pytest.fixture
def lives(tmp_path):
    for name in "one", "two":
        (tmp_path / name).mkdir()
    with Tessel(tmp_path / "one") as one, Tessel(tmp_path / "two") as two:
        yield Life(one, ["--save-period", 3600]), Life(two, SIMULATED)


@pytest.mark.parametrize("seed", SEEDS)
def test_one_machine_does_what_two_do(lives, seed):
    chance, (one, two), story = random.Random(seed), lives, []
    program = PROGRAM.format(limit=chance.choice([12, 30, 70]), late=chance.randrange(40), ending=chance.choice(ENDINGS),
                             writes="\n  ".join(chance.sample(WRITES, 3)))
    inputs, edit = accepted = {"start": 1, "late": chance.choice([2, 2, -1])}, ""
    outcome = None
    for _ in range(10):
        before, log = two.files(), two.log()
        # A kill may come between the publishing of a file and the record of that.
        if before and outcome != "kill" and chance.random() < 0.15:
            name = chance.choice(sorted(before)).split(":")[0]
            story.append(f"remove {name}")
            for life in lives:
                (life.held.out / name).unlink()
            before = two.files()
        state = two.tessel.status("job")["state"] if outcome is not None else ""
        # Where the manual tells the two apart. Several machines may have a save that nobody has heard of, and after a
        # failure they keep every input that a printed line has followed.
        may_edit = state in ("", "finished", "failed") or two.last_save() > 0
        if may_edit and chance.random() < 0.1:
            edit = f'print "edit {len(story)}"'
        elif may_edit and state != "failed" and chance.random() < 0.1:
            inputs = inputs | {chance.choice(sorted(inputs)): chance.randrange(3, 9)}
        elif (inputs, edit) != accepted:
            inputs, edit = accepted
        elif outcome == 1 and inputs["late"] < 0:
            inputs = inputs | {"late": 2}

        command = random_command(chance, len(log.splitlines()))
        is_after_a_kill, resumptions = outcome == "kill", len(two.held.events("resumed"))
        two.give(program + edit, inputs)
        outcome = two.obey(command)
        # A save that was under way at a failure comes to light only now.
        for event in two.held.events("resumed")[resumptions:][:1]:
            if state == "failed" and event["iteration"] > one.last_save():
                one.follow(Command(), 1, event["iteration"])
        one.give(program + edit, inputs)
        story.append(f"{command} {inputs} {edit} -> {outcome}, saved {two.last_save()}, {len(two.log().splitlines())} lines")
        followed = one.follow(command, outcome, two.last_save())
        if (outcome, followed) == ("stop", 0):  # After the last iteration, a stop races with the end.
            outcome = two.obey(Command(command.settings))
        told = "\n".join([program, *story, "two: " + two.said, "one: " + one.said])
        assert outcome != 1 or "error[" not in two.said or "assertion failed" in two.said, told
        assert followed == outcome, told
        shorter, longer = sorted([one.log(), two.log()])
        # A stop may cut off the last lines, which the next run then gives.
        assert longer.startswith(shorter) if two.tessel.status("job")["state"] == "stopped" else longer == shorter, told
        assert before.keys() <= two.files().keys(), told
        if outcome in (0, "kill", "stop") or "assertion failed" in two.said:
            accepted = inputs, edit
        if outcome == 75:
            assert two.log() == log and (is_after_a_kill or two.files() == before), told
            outcome = "kill" if is_after_a_kill else outcome
        if outcome != "kill":
            assert one.files() == two.files(), told
