"""Exports random loops in mid-run, and compares each variable with the interpreter's at that iteration.

The loops are those whose updates the compiler defers or rotates, whose arrays it swaps, or which it splits into components.
A job first saves at iteration 25, so an idle loop before the real one chooses the trip."""

import os
import random
import re
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest
import solvers
import test_components
import test_deferred_updates
from scope import Axis

SEEDS = range(int(os.environ.get("TESSEL_EXPORTS", "6")))
FIRST_SAVE = 25


def deferring(seed):
    """A program, its settings, its variables, and those that every checkpoint must have."""
    text = test_deferred_updates.Loop(seed).text()
    return text, [], "p r x y fixed log rough alpha beta best seen", "log rough best"


def splitting(seed):
    text = test_components.Program(seed).text()
    return text, ["--set=nx=12", "--set=ny=70"], "a b c plain small total rough", "total"


def rotating(seed):
    """The last two have a store that is dropped as dead before rotation makes `r` live again."""
    step = ["r += p@(1) + k\nx += beta * p", "x += sum(p)\nr = x@(1) + x@(-1) + x@(2) + p@(1) + k"][seed % 6 > 2]
    end = ["", "", "x += 1", "", "r = 0", "r = x"][seed % 6]
    text = f"""region Line = [0..5000]
var p, r, x: [Line] int border 0
[i in Line] p = i % 11
var beta = 2
iterate k in 0..5 {{
{"beta = sum(p) % 3" * (seed % 6 == 1)}
{step}
beta = sum(r * r) % 5 + 1
p = r + beta * p
{end}
}}
output x, p
"""
    return text, [], "p r x beta", "p x beta"


def solving(seed):
    axes = [Axis(name, f"n{name.lower()}", 0) for name in "XYZ"]
    solver = solvers.Solver(random.Random(seed), axes)
    solver.has_operator = False
    text = solvers.PRELUDE + "\n".join([axis.declaration() for axis in axes] + solver.lines()) + "\n"
    settings = ["--set=nx=9", "--set=ny=7", "--set=nz=12", "--set=trips=5"]
    return text, settings, " ".join([*solver.arrays["Grid"], *"uwst"]), "s t"


def with_counted_trips(text, before_each, at_end):
    text = re.sub(r"(?m)^iterate k in .*\{$", lambda head: f"{head[0]}\n{before_each}\nended += 1", text)
    return f"param idle = 0, wanted = 0\nvar ended = 0\nvar clock: [0..9] int\niterate tick in 0..idle {{ clock += 1 }}\n{text}{at_end}\n"


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("kind", [deferring, splitting, rotating, solving])
def test_an_export_has_the_interpreters_values(tessel, tmp_path, kind, seed):
    tessel.environment["TESSEL_CXX"] = str(Path(__file__).with_name("quick-g++"))
    text, settings, variables, always = kind(seed)
    sleeper = b"#include <unistd.h>\nlong for_ever(long x) { for (;;) pause(); }"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "sleep.so"], input=sleeper, check=True)
    job = tessel.write(with_counted_trips(text, "", 'extern fn for_ever(x: int) -> int from "./sleep.so"\nprint for_ever(ended)'))
    writes = "; ".join(f'write {name} to "at/{name}.npy"' for name in variables.split())
    reference = tessel.write(with_counted_trips(text, f"if ended == wanted {{ {writes} }}", ""), "reference.tsl")

    for trip in {deferring: (1, 2, 3), splitting: (1, 3), rotating: (1, 2), solving: (2,)}[kind]:
        folder = tmp_path / str(trip)
        (folder / "at").mkdir(parents=True)
        tessel("run", reference, *settings, f"--set=wanted={trip}", "--interpret", "--output", folder)
        if not any((folder / "at").iterdir()):
            continue  # The loop ends sooner.
        run = tessel.start("run", job, *settings, f"--set=idle={FIRST_SAVE - trip}", "--simulate-machines", 2, "--allow-memory-scratch",
                           "--tiles", 3, "--job", "job", "--output", folder / "out", "--events", folder / "events", "--save-period", 9999)
        run.wait_for_event(folder / "events", "saved", lambda event: event["iteration"] >= FIRST_SAVE)
        listing = tessel("export", "job", "--output", folder / "exported", "-n", trip).stdout
        tessel.kill_all()
        shutil.rmtree(tmp_path / "job")

        assert listing.startswith(f"iteration {FIRST_SAVE}\n")
        exported = {path.stem for path in (folder / "exported").iterdir()} & set(variables.split())
        assert exported >= set(always.split()), listing
        for name in exported:
            found, meant = np.load(folder / f"exported/{name}.npy"), np.load(folder / f"at/{name}.npy")
            assert (found.shape, found.dtype) == (meant.shape, meant.dtype)
            assert np.allclose(found, meant, rtol=1e-11, atol=0) if name == "rough" else np.array_equal(found, meant), (name, trip)
