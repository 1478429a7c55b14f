"""Whatever a command asks for is applied or refused, whether its job runs, is silent, has stopped or has finished."""

import shutil
import signal
import subprocess

import numpy as np
import pytest
from held import JOINING, SIMULATED, printed
from test_security import listeners

from support import copy_keys, wait_until


def test_a_job_whose_description_is_gone_leaves_no_checkpoint_to_the_next(held):
    held.allow()
    held.submit(*SIMULATED).wait()
    for path in filter(lambda path: path.is_file(), held.job.iterdir()):
        path.unlink()
    assert held.submit(*SIMULATED, "--set", "step=2").wait().stdout == printed(2)


def test_a_checkpoint_says_whose_it_is(held):
    held.submit(*SIMULATED, "--set", "step=2")
    held.run_to(0)
    held.kill_everything()
    other = (held.job / "job.json").read_text()
    shutil.rmtree(held.job)
    held.submit(*SIMULATED, "--set", "step=1")
    held.run_to(120)
    held.kill_everything()
    held.allow()
    (held.job / "job.json").write_text(other)
    assert "other parameters" in held.submit(*SIMULATED, "--set", "step=2").wait(75).stderr


def test_a_job_is_not_resumed_into_another_directory(held):
    held.submit(*SIMULATED)
    held.run_to(120)
    held.kill_everything()
    held.allow()
    assert "--output" in held.submit(*SIMULATED, "--output", "other").wait(75).stderr
    assert held.submit(*SIMULATED).wait().stdout == printed()


def test_a_running_job_refuses_what_it_would_ignore(held):
    run = held.submit(*SIMULATED)
    held.run_to(120)
    for option in ["--output", "other"], ["--archive", "archive"], ["--threads", 2], ["--pieces"]:
        assert option[0] in held.submit(*SIMULATED, *option).wait(75, timeout=60).stderr
    held.allow()
    assert run.wait().stdout == printed()


@pytest.mark.parametrize("option", [["-n", 4, "--allow-resize"], ["--archive", "archive"]])
def test_so_does_one_whose_machines_were_silent(held, option):
    run = held.submit_and_join()
    held.run_to(120)
    held.kill_submitter(run)
    held.signal_nodes(signal.SIGSTOP)
    run = held.submit(*JOINING, *option)
    wait_until(lambda: "waiting for" in run.stderr, "the command to give the machines up")
    held.signal_nodes(signal.SIGCONT)
    assert "tessel stop" in run.wait(75, timeout=60).stderr
    run = held.submit(*JOINING)
    wait_until(lambda: "attached" in run.stderr or run.process.poll() is not None, "the attachment")
    held.allow()
    assert run.wait().stdout == printed()


def test_a_command_that_was_killed_while_it_tried_to_resize_locks_nobody_out(held):
    run = held.submit_and_join()
    held.run_to(120)
    held.kill_submitter(run)
    held.signal_nodes(signal.SIGSTOP)
    run = held.submit(*JOINING, "-n", 4, "--allow-resize")
    wait_until(lambda: "waiting for" in run.stderr, "the command to give the machines up")
    held.kill_submitter(run)
    held.signal_nodes(signal.SIGCONT)
    wait_until(lambda: held.tessel.status("job")["machines"], "the machines")
    run = held.submit(*JOINING)
    wait_until(lambda: "attached" in run.stderr or run.process.poll() is not None, "the attachment")
    held.allow()
    assert run.wait().stdout == printed()


def test_a_command_that_attaches_is_told_which_of_its_options_have_no_effect(held):
    run = held.submit(*SIMULATED, "--save-period", 30)
    held.run_to(120)
    for has_keeper in True, False, False:
        if not has_keeper:
            held.kill_submitter(run)
        other = held.submit(*SIMULATED, "--pause-limit", 900, "--spares", 1)
        wait_until(lambda: "attached" in other.stderr, "the attachment")
        assert "--spares stays 0, and --pause-limit stays 600, and --save-period stays 30" in other.stderr
        if has_keeper:
            other.signal(signal.SIGKILL)
        else:
            run = other


@pytest.mark.parametrize("options", [[], ["--archive", "archive", "--archive-period", 0]])
@pytest.mark.parametrize("output", ["out", "other"])
def test_a_finished_job_that_lacks_an_early_output_is_not_run_again(held, options, output):
    held.allow()
    held.submit_and_join(*options).wait()
    held.wait_until_gone()
    (held.out / "early.npy").unlink()
    if options:
        shutil.rmtree(held.directory / "scratch")
    status, reason = (1, "early.npy") if output == "out" else (75, "--output")
    said = held.submit_and_join(*options, "--output", output).wait(status).stderr
    assert reason in said and "another --job" in said and not (held.directory / output / "early.npy").exists()


def read_only(folder):
    """A prefix for a command that cannot write there, even as the administrator."""
    if subprocess.run(["unshare", "-rm", "true"]).returncode:
        pytest.skip("there are no mount namespaces here")
    return ["unshare", "-rm", "sh", "-ec", f'mount --bind -o ro {folder} {folder}; exec "$@"', "-"]


@pytest.mark.parametrize("checkpoints", ["on", "off"])
@pytest.mark.parametrize("is_writable", [True, False])
def test_copies_of_the_keys_serve_the_next_job_in_the_directory(held, tessel, is_writable, checkpoints):
    for attempt in range(3):
        held.write(f"print {attempt}\noutput n = {attempt}")
        run = held.submit(*JOINING, "--checkpoint", checkpoints)
        wait_until(lambda: "waiting for" in run.stderr, "the invitation")
        for name in "ab":
            if attempt == 0:
                copy_keys(held.job, held.directory / name)
            options = ["--scratch", "scratch/%n", "--simulated", "--allow-memory-scratch", "--interface", "lo"]
            tessel.start("node", "--join", name, "--name", name, *options, prefix=() if is_writable else read_only(f"{name}/keys"))
        assert run.wait(timeout=120).stdout == f"{attempt}\n"
        held.wait_until_gone()


def test_a_rerun_that_never_began_leaves_the_job_finished(held, tessel):
    held.allow()
    held.submit_and_join().wait()
    held.wait_until_gone()
    (held.out / "u.npy").rename(held.directory / "away")
    run = held.submit(*JOINING)
    wait_until(lambda: "waiting for" in run.stderr, "the invitation")
    run.signal(signal.SIGINT)
    run.wait(75)
    assert tessel.status("job")["state"] == "finished"
    (held.directory / "away").rename(held.out / "u.npy")
    assert held.submit_and_join().wait().stdout == printed()


def test_nodes_that_join_keep_to_the_jobs_ports(held, tessel):
    held.submit_and_join("--ports", "8100-8899")
    held.run_to(20)
    ports = [port for _, port in listeners(tessel.processes())]
    assert len(ports) > 4 and all(8100 <= port <= 8899 for port in ports), ports


def test_a_log_that_was_edited_to_the_same_length_is_mended_at_the_end(held):
    run = held.submit(*SIMULATED)
    held.run_to(120)
    wait_until(lambda: (held.job / "log").stat().st_size > 10, "some lines")
    with open(held.job / "log", "r+") as log:
        log.write("X")
    held.allow()
    run.wait()
    assert (held.job / "log").read_text() == printed()


def test_a_rerun_that_lost_power_before_it_began_leaves_no_hidden_file(held):
    held.allow()
    held.submit_and_join().wait()
    held.wait_until_gone()
    (held.out / "u.npy").unlink()
    run = held.submit(*JOINING)
    wait_until(lambda: "waiting for" in run.stderr, "the invitation")
    held.kill_submitter(run)
    (held.job / "places").unlink()  # It is not synced.
    held.submit_and_join().wait()
    assert not list(held.out.glob(".*"))
