"""A batch script that tries several values of a tunable, and is requeued."""

import pytest
from held import SIMULATED
from lives import ONE_MACHINE, step_until_saved


@pytest.mark.parametrize("baseline", [["--set=gain=1"], []], ids=["set", "by default"])
def test_an_earlier_command_does_not_give_a_later_ones_result(held, baseline):
    def submit(gain, requeues):
        settings = baseline if gain == 1 else [f"--set=gain={gain}"]
        return held.submit(*ONE_MACHINE, *settings, env={"SLURM_JOB_ID": "7", "SLURM_RESTART_COUNT": str(requeues)})

    held.write("tunable gain = 1\nvar u: [0..9] int\niterate k in 0..200 { u += gain + held(if gain > 1 then k else 0) }\nprint max(u)")
    held.allow(1)
    assert submit(1, 0).wait().stdout == "200\n"
    submit(3, 0)
    step_until_saved(held, 50)
    held.kill_everything()

    held.allow()
    refused = submit(1, 1).wait(75)
    assert refused.stdout == "" and "its own --job" in refused.stderr
    assert submit(3, 1).wait().stdout == "600\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/requeued_script_still_copies_a_later_commands_result.md")
def test_nor_does_it_if_the_later_one_raised_a_limit(tessel):
    program = tessel.write("tunable limit = 0\nvar u: [0..9] int\niterate k in 0..limit { u += 1 }\nprint max(u)")
    for requeues, limit in (0, 10), (0, 20), (1, 10):
        slurm = {"SLURM_JOB_ID": "7", "SLURM_RESTART_COUNT": str(requeues)}
        last = tessel("run", program, "-n", 2, "--job", "job", *SIMULATED, f"--set=limit={limit}", env=slurm, status=None)
    assert last.returncode == 75 or last.stdout == "10\n"
