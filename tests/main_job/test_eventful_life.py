"""The main job is stopped, moved and resumed, and loses a machine. None of that changes a byte."""

import os
import shutil
import signal
from pathlib import Path

from support import events_in, files_in, wait_until, yardstick

SIZE = {"outer": 8, "inner": 400}


def test_it_passes_the_checker_with_an_undisturbed_runs_bytes(tessel, tiny, tmp_path):
    calm = tessel(*yardstick.command(tiny, "calm", **SIZE), "-n", 4)
    shutil.copytree(tiny, tmp_path / "first/data")
    events = tmp_path / "events"
    command = [*yardstick.command(Path("data"), "out", **SIZE), "-n", 4, "--job", "job", "--events", events,
               "--simulate-machines", 2, "--spares", 1, "--allow-memory-scratch"]

    run = tessel.start(*command, prefix=["env", "-C", "first"])
    run.wait_for_event(events, "saved")
    run.signal(signal.SIGUSR1)
    run.wait(75)
    wait_until(lambda: not tessel.processes(), "the nodes to leave")
    stopped_at = tessel.status("first/job")["saved"]
    project = (tmp_path / "first").rename(tmp_path / "second")

    run = tessel.start(*command, prefix=["env", "-C", "second"])
    run.wait_for_event(events, "saved", lambda event: event["iteration"] > stopped_at)
    os.killpg(next(one["pid"] for one in tessel.status("second/job")["machines"] if one["workers"]), signal.SIGKILL)

    assert run.wait().stdout == calm.stdout and files_in(project / "out") == files_in(tmp_path / "calm")
    yardstick.check(tiny, project / "out", **SIZE)
    first, *_, last = (event["iteration"] for event in events_in(events, "resumed"))
    assert 0 < stopped_at == first < last and events_in(events, "failed")
