"""A command on a login node only watches a batch job."""

import signal

from held import send
from test_sbatch import two_nodes
from test_tunables import HELD, ask, expect_history


def test_it_leaves_a_killed_job_to_its_next_allocation(held):
    held.write(HELD)
    slurm, options = two_nodes(held.tessel), ["--simulated", "--scratch", "scratch", "--allow-memory-scratch"]
    held.submit(*options, env=slurm)
    held.run_to(60)
    login = ask(held, *options, "--set", "step=2")
    for number in signal.SIGSTOP, signal.SIGKILL:
        send(held.tessel.processes().keys() - {login.pid}, number)
    assert "the batch job has gone" in login.wait(75).stderr
    held.allow()
    expect_history(held, held.submit(*options, env=slurm).wait().stdout)
