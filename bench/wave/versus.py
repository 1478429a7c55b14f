#!/usr/bin/python3
"""Times examples/wave.tsl against its hand-written twin, alternately, and compares their answers.

Each time covers making the earth and stepping, but neither starting processes nor writing files.
"""

import argparse
import json
import math
import os
import re
import statistics
import subprocess
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
PLACEMENT = ["--use-hwthread-cpus", "--bind-to", "hwthread"]  # As in bench/yardstick/versus.py.


def output_of(*command):
    return subprocess.run(
        list(map(str, command)), check=True, stdout=subprocess.PIPE, text=True
    ).stdout


def figure(name, text):
    return float(re.search(rf"{name} (\S+)", text)[1])


def run_twin(work, processes, size, steps):
    printed = output_of(
        "mpirun.openmpi", "-n", processes, *PLACEMENT, work / "wave_mpi", size, size, size, steps
    )
    return figure("solve_s", printed), figure("energy", printed)


def run_tessel(tessel, work, processes, size, steps):
    settings = [f"--set={name}={size}" for name in ("nx", "ny", "nz")] + [f"--set=steps={steps}"]
    options = ["-n", processes, "--output", work, "--events", work / "events"]
    printed = output_of(tessel, "run", ROOT / "examples/wave.tsl", *options, *settings)
    finished = json.loads((work / "events").read_text().splitlines()[-1])
    return finished["solve_s"], figure("energy", printed)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("-n", "--processes", type=int, nargs="+", default=[1, 32])
    parser.add_argument("--size", type=int, default=256, help="cells a side")
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--tessel", default=ROOT / "build/bin/tessel")
    arguments = parser.parse_args()
    os.environ.update(OMPI_ALLOW_RUN_AS_ROOT="1", OMPI_ALLOW_RUN_AS_ROOT_CONFIRM="1")
    with tempfile.TemporaryDirectory() as directory:
        work = Path(directory)
        flags = ["-std=c++20", "-O3", "-march=native", "-fopenmp-simd"]
        output_of("mpicxx.openmpi", *flags, HERE / "wave_mpi.cpp", "-o", work / "wave_mpi")
        for processes in arguments.processes:
            job, times = (work, processes, arguments.size, arguments.steps), []
            for _ in range(arguments.repeats):
                (ours, energy), (theirs, wanted) = run_tessel(arguments.tessel, *job), run_twin(
                    *job
                )
                assert math.isclose(energy, wanted, rel_tol=1e-3), f"energy {energy}, not {wanted}"
                times.append((ours, theirs, ours / theirs))
            ours, theirs, ratios = zip(*times)
            print(
                f"{processes} processes: Tessel {statistics.median(ours):.3f} s, "
                f"MPI {statistics.median(theirs):.3f} s, ratio {statistics.median(ratios):.2f} "
                f"({min(ratios):.2f} to {max(ratios):.2f})"
            )


if __name__ == "__main__":
    main()
