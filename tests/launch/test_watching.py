"""What can be seen of a job that has not finished."""

import base64
import json
import os
import re
import signal

import numpy as np
import pytest
from held import SIMULATED

from support import wait_until

MACHINES = pytest.mark.parametrize("machines", [[], SIMULATED], ids=["local", "simulated"])


@MACHINES
def test_status_shows_the_running_line_the_rate_and_the_last_lines(held, machines):
    held.write("var u: [0..100] int\niterate k in 0..1000000 {\n  print k\n  [i in 0..100] u += held(k + i div 100)\n}\noutput u")
    held.submit(*machines)
    held.run_to(9)
    expected = {"running": {"file": "held.tsl", "line": 5, "text": "[i in 0..100] u += held(k + i div 100)"}, "last_lines": list("56789")}
    wait_until(lambda: expected.items() <= held.tessel.status("job").items(), "the status")
    assert re.search(r"at held.tsl:5 .*\| 9\n$", held.tessel("status", "job").stdout, re.DOTALL)

    def has_rate():
        held.allow(max(held.trace()) + 1)
        return held.tessel.status("job").get("rate", 0) > 0
    wait_until(has_rate, "a rate")


@MACHINES
def test_status_shows_each_running_member(held, machines):
    held.write("each s in 7..9 {\n  var u: [0..9] int\n  iterate k in 0..s {\n    [i in 0..9] u += held(k + i div 9)\n  }\n  print sum(u)\n}")
    held.submit(*machines)
    place = {"file": "held.tsl", "line": 5, "text": "[i in 0..9] u += held(k + i div 9)"}
    for iteration, indices in (5, [7, 8]), (7, [8]):
        held.allow(iteration)
        wait_until(lambda: iteration in held.trace(), "a member")
        running = [place | {"index": index, "iteration": iteration} for index in indices]
        expected = {"count": 2, "finished": 2 - len(indices), "running": running}
        wait_until(lambda: held.tessel.status("job").get("members") == expected, "the status")
    assert "1 of 2 members have finished\n  member 8, after its iteration 7, at held.tsl:5" in held.tessel("status", "job").stdout


def test_the_report_has_the_saved_arrays_of_a_running_job_and_of_a_dead_one(held):
    held.submit(*SIMULATED)
    held.run_to(120)
    wait_until(lambda: json.loads((held.job / "state.json").read_text())["saved"], "the state")
    for _ in range(2):
        page = (held.directory / held.tessel("report", "job").stdout.strip()).read_text()
        saved = json.loads(re.search(r'id="facts"[^>]*>(.*?)</script>', page, re.DOTALL)[1])["saved"]
        (sample,) = saved["samples"]
        assert np.frombuffer(base64.b64decode(sample["values"])).tolist() == [int(re.search(r"\d+", saved["note"])[0])] * 100
        held.kill_everything()


@MACHINES
def test_a_stopped_job_prints_its_profile(held, machines):
    run = held.submit(*machines, "--profile")
    held.run_to(5)
    wait_until(lambda: "4\n" in run.stdout, "the lines")
    run.signal(signal.SIGINT)
    assert re.search(r"Profile: [1-5] iterations.*process 0 alone", run.wait(75).stderr, re.DOTALL)


def test_a_profile_counts_the_work_of_a_line_and_not_its_test(tessel):
    program = tessel.write('var u: [0..9] int\niterate k in 0..70 {\nu += 1\nif k % 10 == 0 { write u to "u.npy" }\n}')
    assert re.search(r"% +7 +\S+ +\S+ write", tessel("run", program, "-n", 2, "--profile").stderr)


def test_lines_of_elements_and_a_trapped_nan_outlast_a_recovery(held):
    held.write("var u: [0..100] f64\niterate k in 0..300 {\n[i in 0..100] { u = sqrt(199.0 - k - i + held(k)); if i % 50 == 0 { print k, i } }\n}")
    run = held.submit(*SIMULATED, "--trap-nan")
    held.run_to(60)
    assert held.tessel("export", "job").stdout.startswith("iteration")
    os.killpg(held.tessel.status("job")["machines"][0]["pid"], signal.SIGKILL)
    held.allow()
    result = run.wait(1)
    assert result.stdout == "".join(f"{k} {i}\n" for k in range(101) for i in (0, 50)) and "NaN at index 99" in result.stderr
