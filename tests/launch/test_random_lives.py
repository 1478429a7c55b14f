"""Seeded lives of real jobs: kills, stops, errors, changes, lost disks and reruns. One history must come of each.

TESSEL_LIVES=A..B runs those seeds instead.
"""

import os
import random
import shutil

import h5py
import numpy as np
import pytest

from held import SIMULATED
from lives import ONE_MACHINE, run_and_kill
from support import wait_until

PROGRAM = """tunable step = 1, limit = 700, fails_at = -1
var u: [0..100] int
iterate k in 0..limit {
  u += step + held(k)
  let peak = max(u)
  if peak % 13 == 0 { write u to "u{k}.npy" }
  if peak % 29 == 0 { write u to "latest.npy"; write u to "all.h5:u{k}" }
  print k, step, peak
  assert k != fails_at
}
output u
"""
SEEDS = range(*map(int, os.environ.get("TESSEL_LIVES", "0..4").split("..")))


def files_of(lines):
    """What the job that printed these must have written."""
    files, peak = {}, 0
    for k, line in enumerate(lines):
        peak += int(line.split()[1])
        assert line.split()[::2] == [str(k), str(peak)]
        files |= {f"u{k}.npy": peak} if peak % 13 == 0 else {}
        files |= {"latest.npy": peak, f"all.h5:u{k}": peak} if peak % 29 == 0 else {}
    return files | {"u.npy": peak}


def files_in(out):
    files = {path.name: np.load(path)[0] for path in out.iterdir() if path.name != "all.h5" and not path.match("unpublished-*")}
    with h5py.File(out / "all.h5") as file:
        return files | {f"all.h5:{name}": values[0] for name, values in file.items()}


def disturb(held, run, k, fault):
    """Returns the lines that must stand."""
    held.allow(k)
    wait_until(lambda: k in held.trace() or run.process.poll() is not None, f"iteration {k}")
    if run.process.poll() is None and fault == "stop":
        stop = held.tessel.start("stop", "job")
        wait_until(lambda: list(held.job.glob("job.facts/*.stop.*")) or stop.process.poll() is not None, "the stop")
        held.allow(k + 3)
        run.wait(None)
    # A failure's lines may be taken back to the last save.
    shown = run.stdout if run.process.poll() != 1 else ""
    assert run.process.poll() in (None, 1) or "stopped" in run.stderr, run.stderr
    held.kill_everything()
    return shown


@pytest.mark.parametrize("seed", SEEDS)
def test_a_life_has_one_history(held, seed):
    chance = random.Random(seed)
    machines = ONE_MACHINE if seed % 2 else [*SIMULATED, "--accept-older"]
    held.write(PROGRAM)
    k = run_and_kill(held, 1, *machines)
    for _ in range(6):
        k += chance.randrange(5, 90)
        fault = chance.choice(["kill", "stop", "fail", "fail", "lose"])
        settings = [f"--set=step={chance.randrange(1, 9)}"] * chance.randrange(2)
        shown = disturb(held, held.submit(*machines, *settings, f"--set=fails_at={k - 2 if fault == 'fail' else -1}"), k, fault)
        if fault == "lose":
            shutil.rmtree(held.job / "scratch", ignore_errors=True)
    held.allow()
    for settings in [["--set=fails_at=-1", "--set=step=3"], [], ["--set=limit=750"]]:
        printed = held.submit(*machines, *settings).wait().stdout
        assert printed.startswith(shown) and printed == (held.job / "log").read_text()
        assert files_in(held.out) == files_of(printed.splitlines())
        shown = printed
