"""Damage to a job's directory is mended or refused, and never taken for what was written."""

import os

import numpy as np
import pytest

from held import SIMULATED, printed
from lives import run_and_kill, step_until_saved
from support import facts, wait_until


def edit(path, old, new):
    assert old in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(old, new, 1))


@pytest.mark.parametrize("name", ["log.length", "printed"])
def test_the_log_is_mended(held, name):
    run = held.submit(*SIMULATED)
    step_until_saved(held, 60)
    held.tessel("stop", "job")
    run.wait(75)
    if name == "printed":
        edit(held.job / name, b"\n17\n", b"\n18\n")
    else:
        os.truncate(held.job / name, (held.job / name).stat().st_size - 2)
    held.allow()
    assert held.submit(*SIMULATED).wait().stdout == (held.job / "log").read_text() == printed()


@pytest.mark.parametrize("damage", ["value", "name", "description"])
def test_a_change_or_a_description_is_refused(held, damage):
    held.write("tunable step = 1\nvar u: [0..9] int\niterate k in 0..300 { u += step + held(k) }\nprint step")
    run_and_kill(held, 1, *SIMULATED)
    run_and_kill(held, 110, *SIMULATED, "--set", "step=333")
    change = max(facts(held.job, "tuned"))
    if damage == "value":
        edit(change, b"333", b"337")
    elif damage == "name":
        change.rename(change.with_name(change.name.replace(".tuned.0_", ".tuned.0_1")))
    else:
        edit(held.job / "job.json", b'"checkpoints"', b'"checkpointr"')
    held.allow()
    assert "damaged" in held.submit(*SIMULATED).wait(75).stderr


def test_a_changed_digit_in_a_vote_lowers_no_save(held):
    run = held.submit(*SIMULATED)
    step_until_saved(held, 200)
    held.tessel("stop", "job")
    run.wait(75)
    wait_until(lambda: not held.tessel.processes(), "the nodes to leave")
    saved = held.events("saved")[-1]["iteration"]
    for kind in "saved", "dismissed":
        for fact in facts(held.job, kind):
            fact.unlink()
    (vote,) = facts(held.job, "voted")
    vote.rename(vote.with_name(vote.name.replace(f"_{saved}_", f"_{saved - 100}_")))
    assert held.tessel.status("job")["saved"] == saved
    (held.job / "state.json").unlink()
    assert held.tessel.status("job")["saved"] == saved


def test_parameters_differ_also_in_bytes_that_are_not_utf_8(held):
    held.write('param site = ""\nvar u: [0..9] int\niterate k in 0..300 { u += held(k) }\nwrite u to "{site}.npy"')
    first, second = (["--set", "site=" + os.fsdecode(name)] for name in (b"H\xf6rn", b"H\xe4rn"))
    run_and_kill(held, 1, *SIMULATED, *first)
    held.allow()
    assert "`site`" in held.submit(*SIMULATED, *second).wait(75).stderr
    held.submit(*SIMULATED, *first).wait()


def test_no_two_processes_append_to_one_list_of_inputs(held):
    """On NFS they would overwrite each other's lines."""
    held.write('var u: [0..9] int\niterate k in 0..300 { u += held(k); if k % 200 == 0 { read u from "{k}.npy" } }\nprint sum(u)')
    for k in 0, 200:
        np.save(held.directory / f"{k}.npy", np.arange(9))
    run_and_kill(held, 1, *SIMULATED)
    held.allow()
    held.submit(*SIMULATED).wait()
    assert sorted("200.npy" in path.read_text() for path in (held.job / "inputs.workers").iterdir()) == [False, True]
