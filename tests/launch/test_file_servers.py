"""A job's directory lies on a file server that fills up, gives a lock away, or has locks only within each machine."""

import signal
import subprocess
from pathlib import Path

import numpy as np
import pytest

from held import SIMULATED, printed, send
from lives import ONE_MACHINE, on_one_and_on_two, step_until_saved
from support import wait_until


@pytest.fixture
def server(held):
    """An environment; see file_server.c."""
    library = held.directory / "file_server.so"
    source = Path(__file__).with_name("file_server.c")
    subprocess.run(["cc", "-shared", "-fPIC", f'-DHERE="{held.directory}"', source, "-o", library], check=True)
    return held.failing("", "") | {"LD_PRELOAD": str(library)}


@on_one_and_on_two
def test_lines_that_a_full_server_dropped_are_written_again_and_not_shown_as_zeros(held, server, machines):
    run = held.submit(*machines, env=server)
    held.run_to(5)
    wait_until(lambda: "4\n" in run.stdout, "the first lines")
    for name in "full", "unsynced":
        (held.directory / name).touch()
    held.run_to(10)
    wait_until((held.directory / "dropped").exists, "a write to be dropped")
    (held.directory / "full").unlink()
    held.run_to(15)
    wait_until(lambda: b"14\n" in (held.job / "printed").read_bytes(), "later lines")
    (held.directory / "unsynced").unlink()
    held.allow()
    assert run.wait().stdout == (held.job / "log").read_text() == (held.job / "printed").read_text() == printed()


@pytest.mark.parametrize("names", [["printed"], ["printed", "log"]])
def test_zeros_that_a_stale_cache_shows_among_synced_lines_are_not_printed(held, names):
    run = held.submit(*SIMULATED)
    held.run_to(5)
    wait_until(lambda: "4\n" in run.stdout, "the first lines")
    send([run.pid], signal.SIGSTOP)
    held.allow()
    wait_until(lambda: '"ended"' in (held.job / "events.jsonl").read_text(), "the end")
    for name in names:
        with open(held.job / name, "r+b") as file:
            file.seek(100)
            file.write(bytes(200))
    send([run.pid], signal.SIGCONT)
    if "log" in names:
        assert printed().startswith(run.wait(75).stdout)
    else:
        assert run.wait().stdout == printed()


def test_a_stop_is_passed_on_although_a_full_server_has_emptied_the_state(held):
    run = held.submit(*SIMULATED)
    held.run_to(5)
    send(held.keepers(), signal.SIGSTOP)
    (held.job / "state.json").write_text("")
    send([run.pid], signal.SIGUSR1)
    wait_until(lambda: "stopping" in run.stderr, "the signal")
    send(held.keepers(), signal.SIGCONT)
    assert "stopped" in run.wait(75, timeout=120).stderr


@on_one_and_on_two
def test_a_run_whose_lock_is_not_seen_is_shown_attached_to_and_stopped(held, server, machines):
    first = held.submit(*machines, env=server | {"NO_LOCKS": "1"})
    held.run_to(5)
    wait_until(lambda: first.stdout, "a line")
    assert held.tessel.status("job")["state"] == "running"
    second = held.submit(*machines)
    wait_until(lambda: second.stdout, "the second command")
    assert len(held.keepers()) == (machines == SIMULATED)
    held.tessel("stop", "job")
    first.wait(75)
    second.wait(75)


def test_a_run_on_one_machine_that_wakes_after_its_successor_changes_nothing(held, server):
    held.write("tunable limit = 100\nvar u: [0..9] int\niterate k in 0..limit { u += 1 + held(k) }\nprint max(u)\noutput u")
    old = held.submit(*ONE_MACHINE, env=server | {"NO_LOCKS": "1"})
    step_until_saved(held, 1)
    send(cut_off := list(held.tessel.processes()), signal.SIGSTOP)
    held.allow()
    held.submit(*ONE_MACHINE, "--set", "limit=120").wait()
    send(cut_off, signal.SIGCONT)
    old.wait(75)
    assert np.load(held.out / "u.npy")[0] == 120 and (held.job / "log").read_text() == "120\n"


def test_nor_does_a_keeper(held, server):
    old = held.submit(*SIMULATED, env=server | {"NO_LOCKS": "1"})
    held.run_to(5)
    send(cut_off := [old.pid, *held.keepers()], signal.SIGSTOP)
    held.allow()
    held.submit(*SIMULATED).wait()
    records = {name: (held.job / name).read_bytes() for name in ("log", "log.length", "state.json", "events.jsonl")}
    send(cut_off, signal.SIGCONT)
    old.wait(None)
    assert records == {name: (held.job / name).read_bytes() for name in records}


def test_a_stop_reaches_the_machines_although_the_directory_hangs(held, server):
    run = held.submit(*SIMULATED)
    held.run_to(5)
    held.tessel("stop", "job", env=server | {"HANGS": "1"}, timeout=120)
    run.wait(75)
    held.kill_everything()
