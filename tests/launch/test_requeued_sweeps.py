"""A batch script that tries several values of a tunable, and is requeued."""

import pytest
from held import SIMULATED
from lives import ONE_MACHINE, on_one_and_on_two, step_until_saved
from support import wait_until


@pytest.mark.parametrize("baseline", [["--set=gain=1"], []], ids=["set", "by default"])
def test_an_earlier_command_does_not_give_a_later_ones_result(held, baseline):
    def submit(gain, requeues):
        settings = baseline if gain == 1 else [f"--set=gain={gain}"]
        return held.submit(*ONE_MACHINE, *settings, env=in_script(requeues))

    held.write("tunable gain = 1\nvar u: [0..9] int\niterate k in 0..200 * gain { u += 1 + held(k) }\nprint max(u)")
    held.allow(200)
    assert submit(1, 0).wait().stdout == "200\n"
    submit(3, 0)
    step_until_saved(held, 250)
    held.kill_everything()

    held.allow()
    refused = submit(1, 1).wait(75)
    assert refused.stdout == "" and "its own --job" in refused.stderr
    assert submit(3, 1).wait().stdout == "600\n"


def in_script(requeues):
    return {"SLURM_JOB_ID": "7", "SLURM_RESTART_COUNT": str(requeues)}


@on_one_and_on_two
@pytest.mark.parametrize("baseline", [["--set=limit=10"], []], ids=["set", "by default"])
def test_nor_does_it_if_the_later_one_raised_a_limit(tessel, machines, baseline):
    def run(settings, requeues):
        return tessel("run", program, "-n", 2, "--job", "job", *machines, *settings, env=in_script(requeues), status=None)

    program = tessel.write("tunable limit = 10\nvar u: [0..9] int\niterate k in 0..limit { u += 1 }\nprint max(u)")
    assert run(baseline, 0).stdout == "10\n"
    for requeues in range(2):
        assert run(["--set=limit=20"], requeues).stdout == "20\n"
        first = run(baseline, requeues + 1)
        assert (first.returncode, first.stdout) in [(75, ""), (0, "10\n")]


def test_a_script_that_steers_its_running_job_outlasts_a_requeue(held):
    held.write("tunable gain = 1\nvar u: [0..9] int\niterate k in 0..200 { u += 1 + held(k) }\nprint gain")
    held.submit(*SIMULATED, "--set=gain=2", env=in_script(0))
    held.run_to(1)
    held.submit(*SIMULATED, "--set=gain=3", env=in_script(0))
    wait_until(lambda: len(list(held.job.glob("batch-values/7.*.0"))) == 2, "the change")
    held.kill_everything()
    held.allow()
    assert held.submit(*SIMULATED, "--set=gain=2", env=in_script(1)).wait().stdout == "3\n"
