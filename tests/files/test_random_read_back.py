"""Every bit that is written comes back from every format: in the job, in a member, and in the next run."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest

PATHS = ["a.npy", "a.npz", "a.mtx", "a.csv", "a.tsv", "a.txt", "a.sgy", "a.h5:x", "a.h5:g/x", "a.nc:y", "a.bin:TYPE"]
TYPES = {"f32": "float32", "f64": "float64", "i32": "int32", "int": "int64", "c128": "complex128", "bool": "bool"}

PROGRAM = """param writes = true
let paths = PATHS
input given: [0..?, 0..?] KIND
var got = given
for k in 0..size(paths) {
  if writes { write given to "job/{paths[k]}" }
  read got from "job/{paths[k]}"
  write got to "seen/{writes}-job-{k}.npy"
}
each k in 0..size(paths) {
  var own = given
  if writes { write given to "member{k}/{paths[k]}" }
  read own from "member{k}/{paths[k]}"
  write own to "seen/{writes}-member-{k}.npy"
}
"""


def holds(path: str, kind: str) -> bool:
    if path.endswith("sgy"):
        return kind in ("f32", "i32")
    return kind != "c128" or not path.endswith(("csv", "tsv", "txt"))


def values(dtype: Any, chance: np.random.Generator) -> Any:
    shape = tuple(chance.integers(1, 5, 2))
    if dtype.kind == "b":
        return chance.random(shape) < 0.5
    if dtype.kind == "i":
        return chance.choice(np.array([0, 1, -7, 2020, np.iinfo(dtype).min, np.iinfo(dtype).max], dtype), shape)
    limits = np.finfo(dtype)
    usual = np.array([0, -0.0, 1, 0.1, -12.5, 1e20, np.nan, np.inf, -np.inf, limits.max, limits.smallest_subnormal], limits.dtype)
    parts = chance.choice(usual, (*shape, dtype.itemsize // usual.itemsize))
    parts.reshape(-1, parts.shape[-1])[::3, 0] = 0.3  # A list of entries keeps -0 only among enough nonzeros.
    return parts.view(dtype)[..., 0]


@pytest.mark.parametrize("kind, way", [(kind, ["--interpret"]) for kind in TYPES] + [("f32", ["-n", 3]), ("c128", ["-n", 2])], ids=str)
def test_every_bit_comes_back(tessel: Any, tmp_path: Path, kind: str, way: list[Any]) -> None:
    paths = [path.replace("TYPE", TYPES[kind]) for path in PATHS if holds(path, kind)]
    program = tessel.write(PROGRAM.replace("PATHS", str(paths).replace("'", '"')).replace("KIND", kind))
    for seed in range(3):
        (here := tmp_path / str(seed)).mkdir()
        np.save(here / "given.npy", given := values(np.dtype(TYPES[kind]), np.random.default_rng(seed)))
        for writes in "true", "false":
            tessel("run", program, *way, "--input", here, "--output", here, "--set", f"writes={writes}")
        seen = {path.name: np.load(path) for path in here.glob("seen/*")}
        assert len(seen) == 4 * len(paths)
        assert {name: got for name, got in seen.items() if got.tobytes() != given.tobytes()} == {}, (seed, paths, given)


def test_a_sparse_matrix_keeps_a_negative_zero(tessel: Any, tmp_path: Path) -> None:
    matrix = np.eye(9)
    matrix[0, 1] = -0.0
    np.save(tmp_path / "a.npy", matrix)
    text = 'input a: [0..9, 0..9] f64\nwrite a to "b.npz"\ninput b: [0..9, 0..9] f64\nwrite b to "c.mtx"\ninput c: [0..9, 0..9] f64\nprint 1 / b[0, 1], 1 / c[0, 1], 1 / c[0, 2]'
    assert tessel("run", tessel.write(text), "-n", 2).stdout == "-inf -inf inf\n"
