"""What a file server would see of a job: each input is read once, and opened once for each machine."""

import re
from collections import Counter

import h5py
import numpy as np
import pytest
import scipy.sparse

PROGRAM = """region Grid = [0..?, 0..?, 0..?]
input v: [Grid] f64
iterate k in 0..2 { v += 1 }
print sum[(i, j, l) in Grid](int(v) * (i + 3 * j + 7 * l))
"""
VALUES = np.random.default_rng(1).integers(0, 1000, (161, 150, 140))  # 27 MB, which is four chunks of a dataset's hash.
EXPECTED = str(np.sum((VALUES + 2) * np.tensordot([1, 3, 7], np.indices(VALUES.shape), 1)))


def save_dataset(folder, values, **options):
    with h5py.File(folder / "v.h5", "w") as file:
        file.create_dataset("v", data=values, **options)


FORMS = {
    "npy": lambda folder, values: np.save(folder / "v.npy", values.astype(float)),
    "npy of i32": lambda folder, values: np.save(folder / "v.npy", values.astype("i4")),
    "hdf5": lambda folder, values: save_dataset(folder, values.astype(float)),
    "hdf5 in chunks": lambda folder, values: save_dataset(folder, values.astype(float), chunks=(4, 50, 70)),
}


@pytest.fixture
def served(tessel):
    folder = tessel.directory / "server" / "survey" / "inputs"
    folder.mkdir(parents=True)
    return folder


def command(tessel, served, machines, workers, program=PROGRAM):
    return "run", tessel.write(program), "--input", served, "-n", workers, "--simulate-machines", machines, "--job", f"job{machines}-{workers}"


def requests(tessel, served, machines, workers, program=PROGRAM):
    """The bytes read, and the opens and forced stats."""
    logs, counts = tessel.directory / f"calls{machines}-{workers}", Counter()
    logs.mkdir()
    strace = ["strace", "-ff", "--seccomp-bpf", "-y", "-s", "0", "-o", logs / "of", "-e", "trace=openat,statx,read,pread64"]
    printed = tessel(*command(tessel, served, machines, workers, program), prefix=strace).stdout
    for log in logs.iterdir():
        for name, arguments, result in re.findall(r"^(\w+)\((.*/server.*)\) += (\d+)", log.read_text(errors="replace"), re.M):
            counts["bytes"] += int(result) * ("read" in name)
            counts["asked"] += "FORCE_SYNC" in arguments or (name == "openat" and "O_PATH" not in arguments)
    return counts, printed.strip()


@pytest.mark.parametrize("form", FORMS)
def test_a_dense_input_is_read_once_and_its_hash_is_the_whole_files(tessel, served, form):
    FORMS[form](served, VALUES)
    counts, printed = requests(tessel, served, 3, 12)
    assert printed == EXPECTED
    assert counts["bytes"] <= 1.2 * next(served.iterdir()).stat().st_size

    # The command hashes it by itself, in one go.
    again = command(tessel, served, 3, 12)
    FORMS[form](served, VALUES)
    assert "finished earlier" in tessel(*again).stderr
    FORMS[form](served, VALUES + (np.arange(VALUES.size) == VALUES.size // 2).reshape(VALUES.shape))
    assert "finished earlier" not in tessel(*again, status=None).stderr


def test_further_workers_ask_nothing_and_further_machines_little(tessel, served):
    np.save(served / "v.npy", np.asfortranarray(VALUES[:40, :40, :40].astype(float)))  # So each worker reads its own tile.
    (base, _), (more_workers, _), (more_machines, _) = (requests(tessel, served, *shape) for shape in [(2, 2), (2, 8), (8, 8)])
    assert more_workers["asked"] <= base["asked"] + 1
    assert (more_machines["asked"] - base["asked"]) / 6 <= 3 + 4  # One for each `?`, and four for the reading.


def test_an_input_that_is_only_measured_is_hashed_before_a_save(tessel, served):
    np.save(served / "v.npy", np.ones(5))
    program = "region R = [0..?]\nvar u: [R] int\niterate k in 0..100 { u += 1 }\nassert sum(u) < 0\ninput v: [R] f64\nprint sum(v)"
    words = command(tessel, served, 2, 2, program)
    tessel(*words, status=1)
    np.save(served / "v.npy", np.ones(6))
    assert "has changed" in tessel(*words, status=75).stderr


USES = {
    "beside a matrix": "input A: [0..30, 0..9000] f64\ninput t: [0..30] f64\nvar x: [0..9000] f64\n[c in 0..9000] x = sum[r in 0..30](A[r, c] * t[r])",
    "looked up": "input t: [0..30] f64\nvar x: [0..9000] f64\n[c in 0..9000] x = t[c * c % 30]",
    "with ghosts": "input g: [0..41, 0..37] f64 border wrap\nlet x = g@(1, 0) * g@(0, -2)",
    "strided": "input g: [0..82 by 2, 5..42] f64\nlet x = g * 2",
    "small arrays": "input g: [0..41] f64[37]\nvar x: [0..41] f64\n[i in 0..41] x = g[i][i % 37]",
    "a vector as a grid": "input t: [0..5, 0..6] f64\nlet x = t + 1",
    "summed along lines": "input g: [0..41, 0..37] f64\nvar x: [0..37] f64\n[j in 0..37] x = max[i in 0..41](g[i, j])",
}


@pytest.mark.parametrize("thresholds", [{}, {"TESSEL_LOW_THRESHOLDS": "1"}], ids=["usual", "low"])
@pytest.mark.parametrize("use", USES)
def test_what_is_dealt_out_is_what_one_process_reads(tessel, served, use, thresholds):
    chance = np.random.default_rng(2)
    np.save(served / "t.npy", chance.random(30))
    np.save(served / "g.npy", chance.random((41, 37)))
    scipy.sparse.save_npz(served / "A.npz", scipy.sparse.random(30, 9000, 0.05, "csr", random_state=2))
    program = tessel.write(USES[use] + "\noutput x")
    for name, machines in ("one", ["-n", 1]), ("many", ["-n", 5, "--simulate-machines", 2]):
        tessel("run", program, "--input", served, "--tiles", 12, "--output", name, *machines, env=thresholds)
    assert (tessel.directory / "one/x.npy").read_bytes() == (tessel.directory / "many/x.npy").read_bytes()
