"""Silence is not death, and one machine's trouble is not the job's."""

import signal
import time

import numpy as np
import pytest
from held import JOINING, SIMULATED, elsewhere, printed, send

from support import copy_keys, facts, wait_until


def test_a_refused_command_that_cannot_reach_the_job_changes_nothing(held):
    run = held.submit(*SIMULATED)
    held.run_to(120)
    assert "`step`" in held.submit(*SIMULATED, "--set", "step=2", prefix=elsewhere()).wait(75).stderr
    held.allow()
    assert run.wait().stdout == printed()


def test_a_command_that_cannot_reach_the_job_shows_it_through_its_directory(held):
    runs = [held.submit(*SIMULATED)]
    held.run_to(120)
    runs.append(held.submit(*SIMULATED, prefix=elsewhere()))
    wait_until(lambda: runs[1].stdout or runs[1].process.poll() is not None, "the second command")
    held.allow()
    assert [run.wait().stdout for run in runs] == [printed()] * 2
    assert not held.events("resumed")


def test_a_submitter_that_is_cut_off_does_not_end_the_job(held):
    run = held.submit_and_join("--pause-limit", 1)
    held.run_to(120)
    held.kill_submitter(run)
    assert "cannot reach" in held.submit(*JOINING, "--pause-limit", 1, prefix=elsewhere()).wait(75).stderr
    run = held.submit(*JOINING, "--pause-limit", 1)
    wait_until(lambda: "attached" in run.stderr or run.process.poll() is not None, "the attachment")
    held.allow()
    assert run.wait().stdout == printed() and not held.events("resumed")


def test_nor_does_it_give_the_directory_of_a_running_job_to_another(held):
    run = held.submit_and_join("--checkpoint", "off")
    held.run_to(120, saves=False)
    wait_until((held.job / "pulse").exists, "the job's pulse")
    held.kill_submitter(run)
    other = held.submit(*JOINING, "--checkpoint", "off", "--set", "step=2", prefix=elsewhere())
    assert "`step`" in other.wait(75, timeout=60).stderr


def test_a_paused_job_is_told_to_stop(held):
    run = held.submit_and_join()
    held.run_to(120)
    other = next(one["name"] for one in held.tessel.status("job")["machines"] if not one["coordinator"])
    held.signal_nodes(signal.SIGSTOP, other)
    wait_until(lambda: held.events("paused"), "the pause")
    time.sleep(6)  # However long it has lasted.
    run.signal(signal.SIGINT)
    assert "was stopped with iteration" in run.wait(75).stderr
    held.signal_nodes(signal.SIGCONT)
    held.wait_until_gone()


@pytest.mark.parametrize("has_keeper", [True, False])
def test_machines_that_missed_a_stop_can_do_no_harm(held, tessel, has_keeper):
    run = held.submit_and_join()
    held.run_to(150)
    held.signal_nodes(signal.SIGSTOP)
    if not has_keeper:
        held.kill_submitter(run)
    assert "may still" in tessel("stop", "job", status=75).stderr
    held.allow()
    tessel("run", "held.tsl", "--set", "step=2", "--output", "out")
    held.signal_nodes(signal.SIGCONT)
    held.wait_until_gone()
    assert np.load(held.out / "latest.npy")[0] == 600


def test_a_keeper_that_missed_a_stop_does_not_wait_for_the_machines(held, tessel):
    run = held.submit(*JOINING)
    wait_until(lambda: "waiting for" in run.stderr, "the invitation")
    copy_keys(held.job, held.directory / "copy")
    options = ["--scratch", "scratch/%n", "--simulated", "--allow-memory-scratch", "--interface", "lo"]
    nodes = [tessel.start("node", "--join", "copy", "--name", name, *options) for name in "ab"]
    held.run_to(120)
    send(held.keepers(), signal.SIGSTOP)
    stop = tessel.start("stop", "job")
    for node in nodes:
        node.wait(None)
    send(held.keepers(), signal.SIGCONT)
    run.wait(75, timeout=120)
    assert "stopped" in stop.wait().stderr


def test_a_stop_outlasts_the_keeper(held, tessel):
    run = held.submit(*SIMULATED)
    held.run_to(120)
    keepers = held.keepers()
    send(keepers, signal.SIGSTOP)
    stop = tessel.start("stop", "job")
    wait_until(lambda: facts(held.job, "dismissed"), "the machines to stop")
    starts = len(held.events("started"))
    send(keepers, signal.SIGKILL)
    assert "stopped" in stop.wait().stderr
    wait_until(lambda: run.process.poll() is not None or len(held.events("started")) > starts, "the next keeper")
    held.allow()
    said = run.wait(75).stderr
    assert "stopped" in said and "nothing saved" not in said
    assert held.submit(*SIMULATED).wait().stdout == printed()


@pytest.mark.parametrize("is_shared", [True, False])
def test_so_does_one_that_was_given_to_a_node(held, is_shared):
    run = held.submit(*SIMULATED)
    held.run_to(120)
    keepers = held.keepers()
    send(keepers, signal.SIGSTOP)
    send([held.tessel.status("job")["machines"][0]["pid"]], signal.SIGUSR1)
    wait_until(lambda: facts(held.job, "dismissed"), "the machines to stop")
    if not is_shared:
        wait_until(lambda: not held.tessel.status("job")["machines"], "them to leave")
        for fact in facts(held.job, "dismissed") + facts(held.job, "unanswered"):
            fact.unlink()
    starts = len(held.events("started"))
    send(keepers, signal.SIGKILL)
    wait_until(lambda: run.process.poll() is not None or len(held.events("started")) > starts, "the next keeper")
    held.allow()
    assert "stopped" in run.wait(75).stderr
    assert held.submit(*SIMULATED).wait().stdout == printed()


def test_a_stop_that_the_user_has_overruled_does_not(held, tessel):
    run = held.submit(*SIMULATED)
    held.run_to(120)
    send(held.keepers(), signal.SIGSTOP)
    send([tessel.status("job")["machines"][0]["pid"]], signal.SIGUSR1)
    wait_until(lambda: len(list(held.job.glob("scratch/*/*/stop"))) == 2, "the machines to stop")
    held.kill_everything()
    run = held.submit(*SIMULATED)
    held.run_to(200)
    doomed = set(tessel.processes()) - {run.pid}
    for number in signal.SIGSTOP, signal.SIGKILL:
        send(sorted(doomed, key=held.keepers().count), number)
    held.allow()
    assert run.wait().stdout == printed()


def test_a_stop_that_nobody_has_confirmed_says_so_although_the_keeper_dies(held, tessel):
    run = held.submit_and_join()
    held.run_to(120)
    held.signal_nodes(signal.SIGSTOP)
    send(held.keepers(), signal.SIGSTOP)
    stop = tessel.start("stop", "job")
    wait_until(lambda: facts(held.job, "stop"), "the order")
    held.kill_submitter(run)
    assert "may still" in stop.wait(75).stderr


def test_a_job_without_checkpoints_is_never_started_twice(held, tessel):
    run = held.submit(*SIMULATED, "--checkpoint", "off")
    held.run_to(120, saves=False)
    doomed = set(tessel.processes()) - {run.pid}
    for number in signal.SIGSTOP, signal.SIGKILL:
        send(sorted(doomed, key=held.keepers().count), number)
    held.allow()
    run.wait(75)
    assert held.trace().count(0) == 2


def test_frozen_nodes_are_no_mistake(held, tessel):
    run = held.submit(*SIMULATED)
    held.run_to(120)
    nodes = [machine["pid"] for machine in tessel.status("job")["machines"]]
    held.kill_submitter(run)
    send(nodes, signal.SIGSTOP)
    run = held.submit(*SIMULATED)
    wait_until(lambda: "did not start" in run.stderr, "the new nodes to give up")
    send(nodes, signal.SIGCONT)
    held.allow()
    result = run.wait(None)
    assert result.returncode in (0, 75)
    assert (held.submit(*SIMULATED).wait() if result.returncode else result).stdout == printed()


@pytest.mark.parametrize("trouble", ["fails", "is a file"])
def test_a_bad_disk_costs_only_its_machine(held, trouble):
    options = [*SIMULATED, "--spares", 1]
    held.submit(*options)
    held.run_to(120)
    spare = next(one["name"] for one in held.tessel.status("job")["machines"] if not one["workers"])
    held.kill_everything()
    held.allow()
    if trouble == "is a file":
        (held.job / "scratch" / spare).rename(held.directory / "away")
        (held.job / "scratch" / spare).touch()
    result = held.submit(*options, env=held.failing("sync", f"scratch/{spare}")).wait()
    assert result.stdout == printed() and f"{spare} did not start" in result.stderr


def test_two_commands_at_once_after_a_crash_both_finish(held):
    held.submit(*SIMULATED)
    for k in range(60, 160, 20):
        held.run_to(k)
        held.kill_everything()
        runs = [held.submit(*SIMULATED) for _ in range(3)]
        wait_until(lambda: sum("attached" in run.stderr for run in runs) >= 2 or any(run.process.poll() for run in runs), "the commands")
        assert [run.process.poll() for run in runs] == [None] * 3, [run.stderr for run in runs]
    held.allow()
    assert [run.wait().stdout for run in runs] == [printed()] * 3


def test_a_frozen_keeper_is_named(held, tessel):
    run = held.submit(*SIMULATED)
    held.run_to(120)
    (keeper,) = held.keepers()
    send([keeper], signal.SIGSTOP)
    send(set(tessel.processes()) - {keeper, run.pid}, signal.SIGKILL)
    assert f"process {keeper}" in held.submit(*SIMULATED).wait(75).stderr
