"""A job of a thousand processes."""

import os
import signal

import pytest

from support import events_in, files_in, yardstick


def available_gib():
    return next(int(line.split()[1]) for line in open("/proc/meminfo") if "MemAvailable" in line) >> 20


@pytest.mark.heavy
@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 16 or available_gib() < 24, reason="needs 16 cores and 24 GiB")
def test_a_thousand_processes_on_twenty_machines_survive_losing_one(tessel, tiny, tmp_path):
    machines = ["-n", 1000, "--simulate-machines", 20, "--spares", 1, "--job", "job", "--events", "events"]
    run = tessel.start(*yardstick.command(tiny, "out", outer=1, inner=150), *machines)
    run.wait_for_event(tmp_path / "events", "saved", lambda event: event["iteration"] > 0, timeout=600)
    victim = next(machine for machine in tessel.status("job")["machines"] if machine["workers"])
    assert len(victim["workers"]) == 50
    os.killpg(victim["pid"], signal.SIGKILL)
    run.wait(timeout=900)

    assert [event["processes"] for event in events_in(tmp_path / "events", "resumed")] == [1000]
    tessel(*yardstick.command(tiny, "expected", outer=1, inner=150), "-n", 8, "--tiles", 1000)
    assert files_in(tmp_path / "out") == files_in(tmp_path / "expected")
