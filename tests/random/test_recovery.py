"""A random program must give the same bits if it is interrupted, whatever state it keeps.

This tests what the compiler and the runtime choose to save; tests/faults tests the saving.
TESSEL_RECOVERY_SEEDS=100:400 tries other seeds.
"""

import contextlib
import os
import random
import re
import signal

import pytest

from compare import LOW_THRESHOLDS, Trial, program_for, write_inputs
from support import events_in, files_in, wait_until

SEEDS = range(*map(int, os.environ.get("TESSEL_RECOVERY_SEEDS", "0:16").split(":")))


def run_and_kill_a_worker(tessel, command, name, draw):
    """Gives what was printed, or None if the job ended before the worker could be killed."""
    events = tessel.directory / f"{name}.json"
    options = ["--output", name, "--job", f"{name}.job", "--events", events]
    job = tessel.start(*command, *options, "-n", draw.choice([2, 3]), "--simulate-machines", 2)

    def is_saved():
        saved = [event for event in events_in(events, "saved") if event["iteration"] > 0]
        return saved or job.process.poll() is not None

    wait_until(is_saved, "a checkpoint")
    with contextlib.suppress(IndexError, ProcessLookupError):
        machines = tessel.status(f"{name}.job")["machines"]
        os.kill(draw.choice([w for m in machines for w in m["workers"]])["pid"], signal.SIGKILL)
    printed = job.wait().stdout
    return printed if any(e["iteration"] > 0 for e in events_in(events, "resumed")) else None


@pytest.mark.parametrize("seed", SEEDS)
def test_an_interrupted_program_gives_the_same_bits(tessel, seed):
    draw = random.Random(seed)
    program = program_for(seed, ["mistakes"], looped=True)
    trial = Trial({name: draw.randint(2, 7) for name in ("nx", "ny", "nz")}, [], [])
    write_inputs(program, trial, tessel.directory)
    command = ["run", tessel.write(program.text), *trial.settings(), "--tiles", draw.choice([3, 8])]
    for trips in (1000, 10000, 100000):
        name, length = f"killed{trips}", f"--set=trips={trips}"
        if (printed := run_and_kill_a_worker(tessel, [*command, length], name, draw)) is not None:
            assert printed == tessel(*command, length, "-n", 1, "--output", "calm").stdout
            assert files_in(tessel.directory / name) == files_in(tessel.directory / "calm")
            return
    pytest.skip("the program leaves its loop too soon to be interrupted")


def plain_loop(found):
    return f"for {found[1]} {{" + (f" if not ({found[2]}) {{ break }}" if found[2] else "")


@pytest.mark.parametrize("seed", SEEDS[:: 1 if "TESSEL_RECOVERY_SEEDS" in os.environ else 3])
def test_resuming_inside_an_iteration(tessel, seed):
    """The passes have optimised these loops with no save in view. A period of 0 then splits the iteration at each trip."""
    draw = random.Random(seed)
    program = program_for(seed, ["mistakes"], looped=True)
    trial = Trial({name: draw.randint(2, 5) for name in ("nx", "ny", "nz")}, [], [])
    write_inputs(program, trial, tessel.directory)
    text = re.sub(r"iterate (\w+ in [^{]*?)(?: while (.*?))? {$", plain_loop, program.text, flags=re.M)
    text = re.sub(r"^for \w+ in 0..trips.*?^}$", r"iterate once in 0..1 {\n\g<0>\n}", text, flags=re.M | re.S)
    assert "iterate once" in text
    command = ["run", tessel.write(text), *trial.settings(), "--tiles", 3, f"--set=trips={draw.randint(55, 80)}"]
    job = ["--simulate-machines", 2, "--job", "job", "--scratch", "disks", "--events", "events", "--save-period", 0, "--allow-resize"]
    low = {LOW_THRESHOLDS: "1"}
    printed = tessel(*command, "-n", 1, "--output", "calm", env=low).stdout
    for processes in (3, 2):
        assert tessel(*command, *job, "-n", processes, "--output", "out", env=low).stdout == printed
        assert files_in(tessel.directory / "out") == files_in(tessel.directory / "calm")
    assert len({event["iterations"] for event in events_in(tessel.directory / "events", "finished")}) == 1
