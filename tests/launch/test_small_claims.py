"""What `--help` and the documents say in passing, and no other test holds."""

import json
import os
import re
import signal
from pathlib import Path

import numpy as np

from support import events_in, wait_until

TWO = ["-n", 4, "--simulate-machines", 2]


def test_quiet_shows_only_what_the_program_prints(tessel, persistent):
    result = tessel(*persistent.command(*TWO, "--quiet", pause=0))
    persistent.check(result)
    assert not re.search("started|finished", result.stderr)


def test_explain_shows_the_kernels(tessel):
    assert "#include" in tessel("explain", tessel.write("print sum[i in 0..9](i)\n"), "--kernels").stdout


def test_check_reports_twenty_mistakes_at_most(tessel):
    program = tessel.write("".join(f"print unknown{number}\n" for number in range(30)))
    assert tessel("check", program, status=1).stderr.count("error[unknown-name]") == 20


def test_another_parameter_needs_no_compiler(tessel):
    program = tessel.write("param n = 3\nprint sum[i in 0..n](i)\n")
    compiler = tessel.write('#!/bin/sh\ncase "$*" in *" -o "*) echo >> "$0.calls";; esac\nexec g++ "$@"\n', "counted-g++")
    compiler.chmod(0o755)
    tessel.environment |= {"TESSEL_CXX": str(compiler), "TESSEL_CACHE": str(tessel.directory / "cache")}
    assert tessel("run", program).stdout == "3\n"
    Path(f"{compiler}.calls").unlink()
    assert tessel("run", program, "--set", "n=5").stdout == "10\n"
    assert not Path(f"{compiler}.calls").exists()


def test_status_has_its_fields(tessel, persistent):
    persistent.start(*TWO)
    status = tessel.status("job")
    assert set(status) - {"running", "rate", "last_lines"} == {"state", "reason", "iteration", "saved", "machines", "joining"}
    fields = {"name", "pid", "address", "scratch", "coordinator", "workers", "cost_s", "slow", "evidence", "gauges"}
    assert [set(machine) for machine in status["machines"]] == [fields] * 2


def test_a_signal_to_a_spare_saves_and_stops(tessel, persistent):
    run = persistent.start(*TWO, "--spares", 1)
    spares = wait_until(lambda: [one for one in tessel.status("job")["machines"] if not one["workers"]], "the spare")
    os.kill(spares[0]["pid"], signal.SIGUSR1)
    run.wait(75)
    persistent.check(tessel(*persistent.command(*TWO, "--spares", 1)))
    assert not events_in(persistent.events, "failed")


def test_an_input_that_is_no_longer_needed_may_be_removed(tessel, tmp_path):
    program = tessel.write(
        'extern fn usleep(microseconds: i32) -> i32 from "libc.so.6"\n'
        "input b: [0..9] int\nvar a: [0..9] int = b\n"
        "iterate k in 0..400 { let slept = usleep(i32(10000 + k)); [0..9] a += 1 + max(slept, 0) }\nprint sum(a)\n"
    )
    np.save(tmp_path / "b.npy", np.arange(9))
    command = ["run", program, *TWO, "--job", "job", "--events", "events"]
    run = tessel.start(*command)
    run.wait_for_event(tmp_path / "events", "saved", lambda event: event["iteration"] > 0)
    tessel.kill_all()
    (tmp_path / "b.npy").unlink()
    assert tessel(*command).stdout == "3636\n"


def test_workers_that_are_killed_ten_times_without_a_save_end_the_job(tessel, tmp_path):
    program = tessel.write(
        'extern fn raise(signal: i32) -> i32 from "libc.so.6"\n'
        "var a: [0..9] int\niterate k in 0..9 { [0..9] a += raise(i32(9 * int(k == 5))) }\nprint sum(a)\n"
    )
    result = tessel("run", program, *TWO, "--job", "job", "--events", "events", status=75)
    assert "10 times" in result.stderr and not result.stdout


def test_a_finished_job_clears_the_default_scratch_and_no_other(tessel, persistent, tmp_path):
    run = tessel.start(*persistent.command("-n", 4, "--machines", 2, "--interface", "lo"))
    wait_until(lambda: "tessel node --join" in run.stderr, "the invitation")
    node = ["node", "--join", "job", "--simulated", "--interface", "lo", "--allow-memory-scratch", "--name"]
    nodes = [tessel.start(*node, "a"), tessel.start(*node, "b", "--scratch", "mine")]
    persistent.wait_for_checkpoint(run)
    scratch = {machine["name"]: Path(machine["scratch"]) for machine in tessel.status("job")["machines"]}
    assert scratch["a"].is_relative_to(f"/var/tmp/tessel-{os.getuid()}")
    (store,) = (tmp_path / "mine").glob("job-*")
    persistent.check(run.wait())
    for one in nodes:
        one.wait()
    assert not list(Path(f"/var/tmp/tessel-{os.getuid()}").rglob(store.name))
    assert json.loads(tessel("verify", "mine", "--json").stdout)["checkpoints"]
