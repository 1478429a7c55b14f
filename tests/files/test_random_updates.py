"""Seeded histories of readings and writes of one file, in a job, its members and the interpreter.

Whatever was read, a write back either keeps every field and row, or is refused and changes nothing. One that has them all is never refused.
"""

import random
from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pytest

ROWS = [(1, 0.5, 10.0), (2, 1.5, 20.0), (1, 2.5, 30.0), (2, 3.5, 40.0)]
FIELDS = [("phase", "i4"), ("x", "f8"), ("y", "f8")]
ALL = "(phase: i32, x: f64, y: f64)"


def make(path: Path, chance: random.Random) -> bool:
    """Returns whether it has a field of text, which no program can write back."""
    has_text = chance.random() < 0.2
    kind = np.dtype(FIELDS + [("station", "S4")] * has_text, align=chance.random() < 0.5)
    records = np.array([row + ("ANMO",) * has_text for row in ROWS], kind)
    if path.suffix == ".csv":
        lines = [",".join(map(str, row + ("ANMO",) * has_text)) for row in ROWS]
        path.write_text("\n".join([",".join(kind.names or ()), *lines, ""]))
    elif path.suffix == ".npy":
        np.save(path, records)
    else:
        with h5py.File(path, "w") as file:
            file["run/picks"], file["latest"], file["last"] = records, h5py.SoftLink("/run/picks"), h5py.SoftLink("/run")
    return has_text


def look(path: Path) -> list[Any]:
    if path.suffix == ".h5":
        with h5py.File(path) as file:
            records = file["run/picks"][:]
    else:
        records = np.load(path) if path.suffix == ".npy" else np.genfromtxt(path, delimiter=",", names=True)
    return list(zip(*(records[name].tolist() for name, _ in FIELDS), strict=True))


def history(path: Path, chance: random.Random) -> tuple[str, int, bool]:
    """A program, how often it adds 1 to x, and whether each write has all the numbers."""
    is_hdf5 = path.suffix == ".h5"
    steps, is_whole, added = [], True, 0
    count = chance.randint(1, 3)
    for step in range(count):
        source = path.name + is_hdf5 * chance.choice([":run/picks", ":latest", ":last/picks"])
        target = path.name + is_hdf5 * chance.choice([":run/picks", ":last/picks"])
        whole = [(f'[0..?] {ALL} from "{source}"', "x"), (f'[0..?] (y: f64, x: f64, phase: i32) from "{source}"', "x"), (f'[0..4] {ALL} from "{source}" at 0', "x")]
        partial = [(f'[0..?] (x: f64) from "{source}"', "x"), (f'[0..2] {ALL} from "{source}" at 1', "x")]
        if path.suffix == ".csv":
            whole.append((f'[0..?] {ALL} from "{source}:phase=1,phase=2"', "x"))
            partial.append((f'[0..?] {ALL} from "{source}:phase=1"', "x"))
        else:
            whole.append((f'[0..?] (i32, f64, f64) from "{source}"', "1"))
        reading, field = choice = chance.choice(whole + partial)
        text = f"input t{step}: {reading}\nt{step}.{field} += 1\nprint sum(t{step}.{field})\n"
        if step == count - 1 or (choice in whole and chance.random() < 0.7):
            text += f'write t{step} to "{target}"\n'
            is_whole &= choice in whole
            added += 1
        steps.append(text)
    for depth in range(chance.randint(0, 2)):
        first = chance.randrange(len(steps))
        end = chance.randint(first + 1, len(steps))
        steps[first:end] = [f"each m{depth} in 0..1 {{\n{''.join(steps[first:end])}}}\n"]
    return "".join(steps), added, is_whole


@pytest.mark.parametrize("name", ["t.csv", "t.npy", "t.h5"])
@pytest.mark.parametrize("way, seeds", [(["--interpret"], range(60)), (["-n", 2], range(6)), (["-n", 2], range(6, 12))], ids=str)
def test_a_write_back_is_refused_exactly_if_it_would_lose_something(tessel: Any, tmp_path: Path, name: str, way: list[Any], seeds: range) -> None:
    path = tmp_path / name
    for seed in seeds:
        chance = random.Random(f"{name} {seed}")
        has_text = make(path, chance)
        before = path.read_bytes()
        text, added, is_whole = history(path, chance)
        run = tessel("run", tessel.write(text), *way, status=None)
        if is_whole and not has_text:
            assert run.returncode == 0, (seed, text, run.stderr)
            assert look(path) == [(phase, x + added, y) for phase, x, y in ROWS], (seed, text)
        else:
            assert run.returncode == 1 and "would be lost" in run.stderr, (seed, text, run.stderr)
            assert path.read_bytes() == before, (seed, text)
