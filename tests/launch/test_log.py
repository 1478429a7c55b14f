"""Status 0, or the program's error, comes after every printed line."""

import os
import signal
import subprocess
import time

import pytest
from held import SIMULATED, printed, send

from support import TESSEL, wait_until

FAILING = """var a: [0..100] f64 = 1
let s = sum(a)
print s
for k in 0..20000 { print "row", k, s }
assert s < 0, "it diverged"
"""


def test_a_slow_reader_gets_the_lines_before_an_error(tessel):
    words = [TESSEL, "run", tessel.write(FAILING), "-n", "2"]
    with subprocess.Popen(words, cwd=tessel.directory, env=tessel.environment, stdout=subprocess.PIPE) as run:
        first = run.stdout.readline()
        time.sleep(4)  # As a pager would. No length of time may matter.
        assert len((first + run.stdout.read()).splitlines()) == 20001
    assert run.returncode == 1


@pytest.mark.parametrize("machines", [[], SIMULATED])
def test_an_error_waits_for_a_slow_rank_0(tessel, machines):
    run = tessel.start("run", tessel.write(FAILING.replace("20000", "400000")), "-n", 2, *machines, "--job", "job")
    wait_until(lambda: run.stdout, "the first line")
    rank_0 = [one["pid"] for machine in tessel.status("job")["machines"] for one in machine["workers"] if one["rank"] == 0]
    for number in signal.SIGSTOP, signal.SIGCONT:
        send(set(rank_0) & set(tessel.processes()), number)
        time.sleep(3 * (number == signal.SIGSTOP))
    assert run.wait(1).stdout.count("\n") == 400001


def replace(log):
    log.with_name("new").write_text(log.read_text())
    log.with_name("new").rename(log)


TAMPERINGS = {
    "replaced": replace,
    "removed": lambda log: log.unlink(),
    "emptied": lambda log: log.write_text(""),
    "edited": lambda log: log.write_text("My notes.\n" + log.read_text()),
}


@pytest.mark.parametrize("machines", [[], SIMULATED])
@pytest.mark.parametrize("tampering", TAMPERINGS)
def test_no_line_is_lost_whatever_is_done_to_the_log(held, tampering, machines):
    run = held.submit(*machines)
    held.run_to(120, saves=bool(machines))
    wait_until(lambda: "119" in run.stdout, "the lines so far")
    TAMPERINGS[tampering](held.job / "log")
    held.allow()
    assert run.wait().stdout == (held.job / "log").read_text() == printed()
    assert any("My notes." in path.read_text() for path in held.job.glob("log.*")) == (tampering == "edited")


@pytest.mark.parametrize("names", [["log"], ["printed"], ["log.length"]])
def test_a_log_that_is_cut_between_runs_is_made_whole(held, names):
    held.allow()
    held.submit(*SIMULATED).wait()
    for name in names:
        (held.job / name).write_text("0\n")
    assert held.submit(*SIMULATED).wait().stdout == (held.job / "log").read_text() == printed()


def test_a_finished_job_that_has_lost_both_copies_says_so(held):
    held.allow()
    held.submit(*SIMULATED).wait()
    for name in "log", "printed":
        (held.job / name).write_text("0\n")
    result = held.submit(*SIMULATED).wait(1)
    assert result.stdout == "" and "its log" in result.stderr


def test_lines_are_written_again_after_a_failed_sync(held):
    run = held.submit(*SIMULATED, env=held.failing("sync", "job/printed", 1))
    held.run_to(120)
    wait_until((held.job / "log.length").exists, "lines to be logged")
    assert (held.directory / "failed").exists()
    held.allow()
    run.wait()
    assert (held.job / "printed").read_text() == printed()


def test_a_command_that_is_behind_shows_its_own_jobs_lines(held):
    options = [*SIMULATED, "--checkpoint", "off"]
    run = held.submit(*options)
    held.run_to(120, saves=False)
    wait_until(lambda: run.stdout, "the first line")
    os.kill(run.pid, signal.SIGSTOP)
    held.allow()
    wait_until(lambda: held.events("finished"), "the end")
    assert held.submit(*options, "--set", "step=7").wait().stdout == printed(7)
    os.kill(run.pid, signal.SIGCONT)
    assert run.wait().stdout == printed()


@pytest.mark.parametrize("machines", [[], SIMULATED])
def test_a_line_may_be_of_any_length(tessel, machines):
    text = 'var v: f64[4000000]\nfor k in 0..4000000 { v[k] = random(1, k) }\nprint v\nprint "after"\n'
    long, last = tessel("run", tessel.write(text), *machines).stdout.splitlines()
    assert len(long) > 64 << 20 and last == "after"


def test_a_job_on_one_machine_outlasts_its_terminal(held):
    run = held.submit()
    held.run_to(120, saves=False)
    run.signal(signal.SIGHUP)
    held.run_to(130, saves=False)
    held.allow()
    run.wait()
    assert (held.job / "log").read_text() == printed()
