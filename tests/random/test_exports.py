"""Exports random loops in mid-run, and compares each variable with the interpreter's at that iteration.

The loops are those whose updates the compiler defers or rotates, whose arrays it swaps, or which it splits into components.
A job first saves at iteration 25, so an idle loop before the real one chooses the trip. The save falls at a trip's end, or at a split."""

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


# It is reckoned to take years, so the next trip's end splits the iteration.
DEAR = """fn dear(i: int) -> int {
  for a in 0..10000 { for b in 0..10000 { for c in 0..10000 { for d in 0..10000 { if i + a + b + c + d >= 0 { return 1 } } } } }
  return 0
}
"""
SPLIT = "[i in 0..9] clock += dear(clock)"


def find_loop(text):
    """The text before the loop, its head, the statements of its body, and the text after."""
    head = re.search(r"(?m)^iterate k in .*\{$", text)
    lines, statements, depth = text[head.end() + 1:].split("\n"), [], 0
    while depth or lines[0].strip() != "}":
        line = lines.pop(0)
        statements.append(f"{statements.pop()}\n{line}" if depth else line)
        depth += line.count("{") - line.count("}")
    return text[:head.start()], head[0], statements, "\n".join(lines[1:])


def at_trips_ends(text, seed, look):
    before, head, body, after = find_loop(text)
    return "\n".join([before, head, look, "ended += 1", *body, "}", after])


def at_a_plain_loops_ends(text, seed, look):
    before, head, body, after = find_loop(text)
    counter, _, condition = head.removeprefix("iterate").removesuffix("{").partition(" while ")
    test = [f"if not ({condition}) {{ break }}"] * bool(condition)
    body = [one if re.search(r"\b(for|while) ", one) else one.replace("continue", f"{SPLIT}; continue") for one in body]
    return "\n".join([DEAR, before, f"iterate once in 0..1 {{ for {counter} {{", *test, look, "ended += 1", *body, SPLIT, "} }", after, "print sum(clock)\n"])


def in_mid_trip(text, seed, look):
    """Statements may be moved past the inner loop. Each trip makes two iterations."""
    before, head, body, after = find_loop(text)
    body.insert(random.Random(seed).randint(1, len(body)), f"for once in 0..int(ended < 4) {{ {SPLIT}; ended += 1\n{look}\n}}")
    return "\n".join([DEAR, before, head, "ended += int(k > 0)", *body, "}", after, "print sum(clock)\n"])


def with_counted_trips(text, at_end):
    return f"param idle = 0, wanted = 0\nvar ended = 0\nvar clock: [0..9] int\niterate tick in 0..idle {{ clock += 1 }}\n{text}{at_end}\n"


@pytest.mark.parametrize("place, seed", [*((at_trips_ends, seed) for seed in SEEDS),
                                         *((place, seed) for place in (at_a_plain_loops_ends, in_mid_trip) for seed in SEEDS[:len(SEEDS) // 2])])
@pytest.mark.parametrize("kind", [deferring, splitting, rotating, solving])
def test_an_export_has_the_interpreters_values(tessel, tmp_path, kind, place, seed):
    tessel.environment["TESSEL_CXX"] = str(Path(__file__).with_name("quick-g++"))
    text, settings, variables, always = kind(seed)
    sleeper = b"#include <unistd.h>\nlong for_ever(long x) { for (;;) pause(); }"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "sleep.so"], input=sleeper, check=True)
    job = tessel.write(with_counted_trips(place(text, seed, ""), 'extern fn for_ever(x: int) -> int from "./sleep.so"\nprint for_ever(ended)'))
    writes = "; ".join(f'write {name} to "at/{name}.npy"' for name in variables.split())
    reference = tessel.write(with_counted_trips(place(text, seed, f"if ended == wanted {{ {writes} }}"), ""), "reference.tsl")

    trips = {deferring: (1, 2, 3), splitting: (1, 3), rotating: (1, 2), solving: (2,)}[kind]
    for trip in (1, 3) if place == in_mid_trip else trips:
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
        assert exported if place == in_mid_trip else exported >= set(always.split()), listing
        for name in exported:
            found, meant = np.load(folder / f"exported/{name}.npy"), np.load(folder / f"at/{name}.npy")
            assert (found.shape, found.dtype) == (meant.shape, meant.dtype)
            assert np.allclose(found, meant, rtol=1e-11, atol=0) if name == "rough" else np.array_equal(found, meant), (name, trip)
