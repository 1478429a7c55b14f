"""The programs under test, and what an undisturbed run of each gives."""

import json
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

from faults.traces import steps_in
from support import Tessel, events_in, files_in, locked, yardstick

HERE = Path(__file__).parent
EXACT_PROGRAMS = ["ordered", "scattered", "querying", "nested", "writing", "rereading", "stateful", "bulky", "mistaken"]
LATER_PROGRAMS = ["querying", "bulky"]
TOO_LARGE_TO_INTERPRET = ["scattered", "bulky"]
PROGRAMS = [*EXACT_PROGRAMS, "main", "main-traced"]  # `main` is the main job, untouched.
# `main-swept` takes the main job's one-sweep loop, and `in-pieces` is `patching` with `--pieces`.
WIDER_PROGRAMS = ["solving", "patching", "in-pieces", "looping", "replacing", "main-swept"]
NEWEST_PROGRAMS = ["routing"]
GROWN_PROGRAMS = ["crowding", "deferring", "sharing"]
KEEPING_PROGRAMS = ["keeping", "members", "predicting"]
LOW_THRESHOLDS = {"TESSEL_LOW_THRESHOLDS": "1"}  # Small arrays take the paths of large ones, and memory is short.
GRAPH = "graph-"  # And a seed: a random call graph, which rewrites the files that it reads.
GRAPH_PARAMETERS = "param n = 700\nparam salt = 1\nparam warm_up = 7\nparam length = 600\n"


@dataclass
class Program:
    arguments: list
    probe: Path
    files: dict
    printed: str
    iterations: int
    status: int
    traced: int  # The last number in the trace. Call graphs, `members`, `teams` and `splitting` have more iterations, which they do not trace.


def _call_graphs():
    sys.path.append(str(HERE.parent / "random"))
    import call_graphs  # Not on separate machines.

    return call_graphs


def _source(name):
    if name.startswith(GRAPH):
        text = _call_graphs().generate(int(name.removeprefix(GRAPH))).replace("STRIKE", "PROBE")
        return text.replace(" beat(", " trace(").replace("param n, salt, warm_up, length: int\n", GRAPH_PARAMETERS)
    if name == "recurring-small":  # Its loops are private with low thresholds too.
        return _source("recurring").replace("0..30", "0..5").replace("29, 29", "4, 4")
    if not name.startswith("main"):
        return "".join((HERE / "programs" / f"{part}.tsl").read_text() for part in ("common", name))
    text, last_line = yardstick.PROGRAM.read_text(), "    gamma = rr\n"
    if name == "main":
        return text
    assert text.count(last_line) == 2  # The program has two forms of its loop, and runs one.
    declaration = 'extern fn trace(iteration: int) -> int from "PROBE"\n'
    text = text.replace(last_line, last_line + "    assert trace(pass * inner + k + 1) == 0\n")
    return declaration + text + "assert grid_outweighs_rays\n" * (name == "main-swept")


def lay_out_inputs(name, directory, variant=0):
    """`replacing` and the call graphs find their inputs among their outputs. A `variant` of `hoarding` has other values."""
    import numpy as np  # Not on separate machines.

    (directory / "out").mkdir(parents=True, exist_ok=True)
    if name == "replacing":
        np.save(directory / "out" / "latest.npy", np.arange(2500) ** 2)
        np.save(directory / "out" / "fixed.npy", np.arange(2500) % 77)
    if name == "sharing":
        import h5py

        (directory / "in").mkdir(exist_ok=True)
        np.save(directory / "in" / "start.npy", np.arange(2500) ** 2)
        with h5py.File(directory / "in" / "survey.h5", "w") as file:
            file["weights"] = np.arange(2500) % 77
    if name == "keeping":
        from scipy import io, sparse

        (directory / "in").mkdir(exist_ok=True)
        np.save(directory / "in" / "weights.npy", np.arange(2500) % 77)
        io.mmwrite(directory / "in" / "A.mtx", sparse.random(900, 2500, 0.005, random_state=1))
    if name == "hoarding":
        from scipy import sparse

        (directory / "in").mkdir(exist_ok=True)
        np.save(directory / "in" / "samples.npy", np.random.default_rng(variant).integers(2**62, size=(2500, 200)))
        sparse.save_npz(directory / "in" / "A.npz", sparse.random(900, 2500, 0.05, "csr", random_state=1) * (1 + variant))
    if name.startswith(GRAPH):
        for number in range(_call_graphs().FILES):
            np.save(directory / "out" / f"state{number}.npy", np.arange(700) * (number + 2))


def _run_in_peace(name, arguments, directory, environment):
    """One process, no checkpoints. Exact results are confirmed by the interpreter."""
    status = int(name == "mistaken")
    lay_out_inputs(name, directory)
    (trace := directory / "trace").touch()
    with Tessel(directory) as tessel:
        options = ["-n", 1, "--output", "out", "--events", "events"]
        printed = tessel("run", *arguments, *options, status=status, env=environment | {"PROBE_TRACE": str(trace)}).stdout
        files = files_in(directory / "out")
        if name in [*EXACT_PROGRAMS, *NEWEST_PROGRAMS, "looping"] and name not in TOO_LARGE_TO_INTERPRET:
            interpreted = tessel("run", arguments[0], "--interpret", "--output", "interpreted", status=status)
            assert interpreted.stdout == printed
            assert files_in(directory / "interpreted") == files
        if name == "splitting":  # Only a job that keeps its state is split, and only its count is taken.
            tessel("run", *arguments, *options, "--job", "job", env=environment)
    iterations = printed.count("\n") - 1 if status else events_in(directory / "events", "finished")[-1]["iterations"]
    traced = steps_in(trace)[-1].iteration if name.startswith(GRAPH) or name in ("members", "teams", "splitting") else iterations
    return [files, printed, iterations, status, traced]


def prepare(shelf, name, tiles, low_thresholds=False):
    """What all runs share is kept in the directory `shelf`."""
    shelf.mkdir(parents=True, exist_ok=True)
    shape, size = ("latency", [24]) if name == "main-swept" else ("tiny", [])
    probe, inputs, source = shelf / "probe.so", shelf / shape, shelf / f"{name}.tsl"
    with locked(shelf / "lock"):
        if not probe.exists():
            subprocess.run(["cc", "-O1", "-shared", "-fPIC", HERE / "probe.c", "-o", probe], check=True)
        if name.startswith("main") and not inputs.exists():
            yardstick.generate(shape, inputs, size)
        if not source.exists():
            source.write_text(_source(name.replace("in-pieces", "patching")).replace("PROBE", str(probe)))

    arguments = [source, "--tiles", tiles, *{"in-pieces": ["--pieces"], "replacing": ["--input", "out"]}.get(name, [])]
    arguments += ["--input", "out"] * name.startswith(GRAPH) + ["--input", "in"] * (name in ("sharing", "keeping", "hoarding"))
    arguments += ["--save-period", 0] * (name == "splitting")
    if name.startswith("main"):
        lengths = ["--set", "outer=3", "--set", f"inner={210 if tiles < 1000 else 70}"]
        arguments += ["--input", inputs, "--params", inputs / "params.json", *lengths]
    directory = shelf / f"{name}-{tiles}{'-low' * low_thresholds}"
    directory.mkdir(exist_ok=True)
    with locked(directory / "lock"):
        expected = directory / "expected.json"
        if not expected.exists():
            expected.write_text(json.dumps(_run_in_peace(name, arguments, directory, LOW_THRESHOLDS if low_thresholds else {})))
        return Program(arguments, probe, *json.loads(expected.read_text()))
