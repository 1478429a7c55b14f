"""When the shipped sbatch script asks for another allocation. Here `scontrol` only notes that."""

import os
import shutil
import signal

import pytest
from held import SIMULATED, printed
from test_tunables import HELD, ask, expect_history

from support import ROOT, TESSEL, wait_until


def allocate(held, *options, requeues=0):
    (held.directory / "bin").mkdir(exist_ok=True)
    held.tessel.write('#!/bin/sh\necho "$@" >> requeued\n', "bin/scontrol").chmod(0o755)
    held.tessel.write("#!/bin/sh\necho N/A\n", "bin/squeue").chmod(0o755)
    slurm = {"SLURM_JOB_ID": "7", "SLURM_JOB_NUM_NODES": "1", "TESSEL": str(TESSEL), "TESSEL_JOB": str(held.job),
             "PATH": f"{held.directory}/bin:{os.environ['PATH']}", "SLURM_RESTART_COUNT": str(requeues)}
    return held.tessel.start_other("bash", ROOT / "examples/slurm/tessel.sbatch", *held.arguments(*options), env=slurm)


def is_requeued(held):
    return (held.directory / "requeued").exists()


def test_a_job_that_cannot_save_is_left_to_finish(held):
    script = allocate(held)
    held.run_to(120, saves=False)
    os.kill(script.pid, signal.SIGUSR1)
    held.run_to(130, saves=False)
    held.allow()
    assert script.wait().stdout == printed() and not is_requeued(held)


def test_the_status_gives_single_fields_to_scripts(held):
    held.submit(*SIMULATED)
    held.run_to(120)
    held.kill_everything()
    status = held.tessel.status(held.job)
    lines = held.tessel("status", held.job, "--field", "saved", "--field", "checkpoints", "--field", "state").stdout.splitlines()
    assert lines == [str(status["saved"]), "true", status["state"]] and status["saved"] > 0
    assert "svaed" in held.tessel.start("status", held.job, "--field", "svaed").wait(1).stderr


def test_an_allocation_that_saved_nothing_new_is_the_last(held):
    script = allocate(held, "--machines", 2)
    wait_until(lambda: "waiting for" in script.stderr, "the invitation")
    os.kill(script.pid, signal.SIGUSR1)
    assert "saved no new iteration" in script.wait(75).stderr and not is_requeued(held)


def test_an_allocation_that_saved_only_part_of_an_iteration_is_not_the_last(held):
    held.write("var u: [0..100] int\niterate s in 0..2 { for k in 0..1_000_000 { u += 1; assert held(k) == 0 } }\nprint sum(u)")
    for requeues in 0, 1:
        script = allocate(held, *SIMULATED, "--save-period", 1, requeues=requeues)
        saves = len(held.events("saved"))

        def creep_until(has_happened, what):
            wait_until(lambda: held.allow(max(held.trace(), default=0) + 1) or has_happened(), what)

        creep_until(lambda before=saves: len(held.events("saved")) > before, "a save")
        os.kill(script.pid, signal.SIGUSR1)
        creep_until(script.process.poll, "the stop")
        script.wait(75)
        assert is_requeued(held)
        (held.directory / "requeued").unlink()


def test_a_second_warning_does_not_cut_the_save_short(held):
    script = allocate(held, *SIMULATED)
    held.run_to(120)
    for warnings in 1, 2:
        os.kill(script.pid, signal.SIGUSR1)
        wait_until(lambda: script.stderr.count("saving and stopping") == warnings or script.process.poll(), "the warning")
    held.allow(200)
    script.wait(75)
    assert is_requeued(held)


@pytest.mark.parametrize("requeues", [0, 1])
def test_consent_is_not_repeated_in_later_allocations(held, requeues):
    allocate(held, *SIMULATED)
    held.run_to(120)
    held.kill_everything()
    shutil.rmtree(held.job / "scratch")
    allocate(held, "--accept-older", *SIMULATED, requeues=requeues)
    wait_until(lambda: held.events("paused") or held.events("resumed"), "the job to pause or go on")
    assert bool(held.events("resumed")) == (requeues == 0)


@pytest.mark.parametrize("job", [["--job", "mine"], ["--job=mine"]])
def test_the_users_own_directory_and_archive_are_used(held, job):
    script = allocate(held, *SIMULATED, *job, "--archive", "safe")
    held.run_to(120)
    os.kill(script.pid, signal.SIGUSR1)
    script.wait(75)
    assert is_requeued(held) and not held.job.exists() and list(held.directory.glob("safe/job-*/iteration-*"))


def two_nodes(tessel, cpus="1,1"):
    """The environment of an allocation."""
    (tessel.directory / "bin").mkdir()
    srun = '#!/bin/bash\nwhile [[ $1 == --* ]]; do shift; done\nfor n in 0 1; do SLURMD_NODENAME=n$n "$@" & done; wait\n'
    tessel.write(srun, "bin/srun").chmod(0o755)
    return {"SLURM_JOB_ID": "7", "SLURM_JOB_NUM_NODES": "2", "SLURM_JOB_CPUS_PER_NODE": cpus,
            "PATH": f"{tessel.directory}/bin:{os.environ['PATH']}"}


@pytest.mark.parametrize("cpus, processes", [("6,1", 2), ("2,3", 4)])
def test_no_node_gets_more_processes_than_it_has_cpus(tessel, cpus, processes):
    slurm = two_nodes(tessel, cpus)
    result = tessel("run", tessel.write("print 1"), "--job", "job", "--simulated", "--interface", "lo", env=slurm)
    assert f"running on {processes} processes" in result.stderr


def test_a_tunable_is_changed_from_a_login_node_and_a_requeue_keeps_the_change(held):
    held.write(HELD)
    slurm, options = two_nodes(held.tessel), ["--simulated", "--scratch", "scratch", "--allow-memory-scratch"]
    held.submit(*options, "--set", "step=1", env=slurm)
    held.run_to(60)
    ask(held, *options, "--set", "step=2")
    held.kill_everything()
    held.allow()
    result = held.submit(*options, "--set", "step=1", env=slurm | {"SLURM_RESTART_COUNT": "1"}).wait()
    assert list(expect_history(held, result.stdout).values()) == [2] and "`step` keeps its later value" in result.stderr
    result = held.submit(*options, "--set", "limit=310", env=slurm | {"SLURM_RESTART_COUNT": "1"}).wait()
    expect_history(held, result.stdout, limit=310)


@pytest.mark.parametrize("array, named", [("7", "7_3"), ("5", "7")], ids=["the last task", "another"])
def test_a_task_of_an_array_requeues_only_itself(held, array, named):
    held.tessel.environment |= {"SLURM_ARRAY_JOB_ID": array, "SLURM_ARRAY_TASK_ID": "3"}
    script = allocate(held, *SIMULATED)
    held.run_to(120)
    os.kill(script.pid, signal.SIGUSR1)
    held.allow(200)
    script.wait(75)
    assert (held.directory / "requeued").read_text() == f"requeue {named}\n"


def test_slurms_warnings_are_not_taken_for_its_answers(tessel):
    slurm = two_nodes(tessel, "4(x2)") | {"SLURM_JOB_NODELIST": "n[0-1]"}
    for name, answer in ("scontrol", "n0\nn1"), ("sinfo", "n0 4 1 2\nn1 4 1 2"):
        tessel.write(f'#!/bin/sh\necho "{name}: error: Ignoring ControlMachine" >&2\necho "{answer}"\n', f"bin/{name}").chmod(0o755)
    result = tessel("run", tessel.write("print 1"), "--job", "job", "--simulated", "--interface", "lo", env=slurm)
    assert "running on 4 processes" in result.stderr


def test_dots_in_the_names_of_nodes_do_not_hide_their_switches(tessel):
    slurm = two_nodes(tessel, "1(x4)") | {"SLURM_JOB_NUM_NODES": "4", "SLURM_TOPOLOGY_ADDR_PATTERN": "switch.switch.node"}
    tessel.write("""#!/bin/bash
        while [[ $1 == --* ]]; do shift; done
        for n in 0 1 2 3; do SLURMD_NODENAME=n$n.ib SLURM_TOPOLOGY_ADDR=core.leaf$((n / 3)).n$n.ib "$@" & done; wait""", "bin/srun")
    program = tessel.write("var u: [0..100] int\niterate k in 0..60 { u += k }\nprint sum(u)")
    assert "core.leaf0" in tessel("run", program, "--job", "job", "--simulated", "--interface", "lo", env=slurm).stderr


def test_a_new_submission_sets_a_tunable_back_even_if_it_was_requeued_before_it_could(held):
    held.write(HELD)
    slurm, options = two_nodes(held.tessel), ["--simulated", "--scratch", "scratch", "--allow-memory-scratch"]
    held.submit(*options, "--set", "step=1", env=slurm)
    held.run_to(60)
    ask(held, *options, "--set", "step=2")
    held.run_to(180)
    held.kill_everything()
    held.allow()
    result = held.submit(*options, "--set", "step=1", env=slurm | {"SLURM_JOB_ID": "8", "SLURM_RESTART_COUNT": "1"}).wait()
    assert "changing to `step` = 1" in result.stderr and "keeps its later value" not in result.stderr
    expect_history(held, result.stdout)
