"""A job whose machines share no directory, after a power cut."""

import shutil

import pytest
from held import printed

from support import copy_keys, wait_until


@pytest.mark.parametrize("newcomers", ["d", "defgh"])
def test_one_machine_more_than_it_last_had_is_not_one_missing(held, newcomers):
    def join(name):
        shutil.rmtree(held.directory / name, ignore_errors=True)
        copy_keys(held.job, held.directory / name)
        words = ["--name", name, "--scratch", f"scratch/{name}", "--simulated", "--allow-memory-scratch", "--interface", "lo"]
        return held.tessel.start("node", "--join", name, *words)

    def start(names):
        run = held.submit("--machines", 2, "--spares", 2)
        wait_until(lambda: "waiting for" in run.stderr, "the invitation")
        return run, {name: join(name) for name in names}

    start("abc")
    held.run_to(120)
    wait_until(lambda: len(held.tessel.status("job")["machines"]) == 3, "the spare")
    held.run_to(180)
    held.kill_everything()
    shutil.rmtree(held.directory / "scratch/c")
    held.allow()
    run, _ = start(newcomers + "abc")
    assert run.wait(timeout=120).stdout == printed()
