"""The matrices of the sparse benchmarks, and a way to multiply by them with Tessel."""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import scipy.sparse as sparse

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
NAMES = ["banded", "stencil", "nas-b", "graph", "skew"]


def banded(size=1_000_000, width=11):
    random = np.random.default_rng(1)
    return sparse.dia_matrix((random.random((width, size)), np.arange(width) - width // 2), (size, size))


def stencil(side=128):
    """The 7-point Laplacian."""
    line = sparse.diags([-1.0, 2.0, -1.0], [-1, 0, 1], (side, side))
    return sparse.kronsum(sparse.kronsum(line, line), line)


def graph(scale=20, degree=16):
    """R-MAT with Graph500's parameters. As there, the vertices are shuffled."""
    random = np.random.default_rng(1)
    ends = np.zeros((2, degree << scale), np.int32)
    for bit in range(scale):
        quarter = np.searchsorted([0.57, 0.76, 0.95], random.random(ends.shape[1])).astype(np.int32)
        ends |= np.stack([quarter // 2, quarter % 2]) << bit
    ends = random.permutation(1 << scale)[ends]
    return sparse.coo_matrix((random.random(ends.shape[1]), tuple(ends)), (1 << scale, 1 << scale))


def prepare(name, work):
    """Returns a directory with the matrix in A.npz, making it if need be."""
    directory = Path(work, name)
    if (directory / "A.npz").exists():
        return directory
    directory.mkdir(parents=True, exist_ok=True)
    if name == "nas-b":
        subprocess.run([sys.executable, ROOT / "examples/nas_cg_matrix.py", "B", directory], check=True)
    elif name in ("banded", "stencil", "graph"):
        sparse.save_npz(directory / "A.npz", globals()[name]().tocsr(), compressed=False)
    else:
        subprocess.run([sys.executable, ROOT / "bench/yardstick/generate.py", name, directory], check=True)
    return directory


def add_options(parser):
    parser.add_argument("names", nargs="*", default=NAMES, help="also any shape of the yardstick")
    parser.add_argument("-n", type=int, default=32)
    parser.add_argument("--tessel", type=Path, default=ROOT / "build/bin/tessel")
    parser.add_argument("--work", type=Path, default=ROOT / "build/bench-sparse", help="keeps the matrices")


def grid_of(directory):
    """The extents of the columns' region, by name, for a shape of the yardstick."""
    parameters = directory / "params.json"
    values = json.loads(parameters.read_text()) if parameters.exists() else {}
    return {name: values[name] for name in ("nx", "ny", "nz") if name in values}


def run_program(args, program, directory, **settings):
    """Returns the `finished` event, and the number that was printed."""
    with tempfile.NamedTemporaryFile("r") as events:
        command = [args.tessel, "run", HERE / program, "-n", args.n, "--input", directory, "--events", events.name]
        command += [word for name, value in settings.items() for word in ("--set", f"{name}={value}")]
        result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
        if result.returncode != 0:
            sys.exit(result.stderr)
        return json.loads(events.readlines()[-1]), float(result.stdout)


def run_tessel(args, directory, repeats, transposed):
    """Multiplies by a vector of ones. The number is the norm of the result."""
    grid = grid_of(directory)
    program = "rays.tsl" if grid else "square.tsl"
    return run_program(args, program, directory, repeats=repeats, transposed=str(transposed).lower(), **grid)
