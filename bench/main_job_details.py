#!/usr/bin/python3
"""The main job's other comparisons, on fresh data, with every answer checked against MPI's.

    main_job_details.py petsc          the textbook form against PETSc
    main_job_details.py older TESSEL   against another build, such as bench/BASELINE's, with checkpoints
    main_job_details.py profile        where the time goes, the slowest iterations, and peak memory
"""

import argparse
import collections
import json
import os
import random
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
YARDSTICK = ROOT / "bench/yardstick"
sys.path.insert(0, str(YARDSTICK))
from versus import OPEN_MPI, run  # noqa: E402

TESSEL = ROOT / "build/bin/tessel"
EXAMPLE = ROOT / "examples/tomography.tsl"
TEXTBOOK = ROOT / "bench/tomography_textbook.tsl"
CHECKPOINTS = ["--simulate-machines", 2, "--checkpoint", "on"]
NO_CHECKPOINTS = ["--checkpoint", "off"]
PROFILE_ROW = re.compile(r" +([\d.]+) +[\d.]+ +[\d.]+ +(\d+)% .*? ([a-z]+) +(\d+) ")


class Shape:
    """One input, and MPI's answer for it."""

    def __init__(self, name, args, work):
        self.name, self.processes, self.work = name, args.n, work
        self.outer = 40 if name == "latency" else args.outer  # Its iterations are 50 times shorter.
        self.data, self.reference, self.output = work / name, work / "reference", work / "output"
        run(YARDSTICK / "generate.py", name, self.data, "--seed", args.seed)
        self.reference.mkdir(exist_ok=True)
        peaks = work / "peaks"
        peaks.unlink(missing_ok=True)
        self.mpi("tomography_mpi", self.reference, "/usr/bin/time", "-a", "-o", peaks, "-f", "%M")
        self.mpi_peak_bytes = 1024 * max(map(int, peaks.read_text().split()))

    def mpirun(self):
        return ["mpirun.openmpi", "-n", self.processes, "--use-hwthread-cpus", "--bind-to", "hwthread"]

    def mpi(self, solver, output, *wrapper):
        return run(*self.mpirun(), *wrapper, self.work / solver, self.data, output, "--outer", self.outer)

    def petsc(self):
        self.output.mkdir(exist_ok=True)
        return self.checked(self.mpi("tomography_petsc", self.output))

    def command(self, tessel, program, options):
        shutil.rmtree(self.work / "job", ignore_errors=True)
        shutil.rmtree(self.output, ignore_errors=True)
        return [tessel, "run", program, "-n", self.processes, "--input", self.data, "--output", self.output,
                "--params", self.data / "params.json", "--job", self.work / "job", *options]  # fmt: skip

    def tessel(self, tessel, program, options):
        """Returns the wall seconds, with the kernels already cached."""
        run(*self.command(tessel, program, options), "--set", "outer=1", "--set", "inner=1")
        return self.checked(run(*self.command(tessel, program, options), "--set", f"outer={self.outer}"))

    def checked(self, result):
        run(YARDSTICK / "check.py", self.data, self.output, "--outer", self.outer, "--reference", self.reference)
        return result


def alternate(shape, repeats, label, above, below):
    pairs = [(above(), below()) for _ in range(repeats)]
    ratios = [first / second for first, second in pairs]
    seconds = " ".join(f"{first:.2f}/{second:.2f}" for first, second in pairs)
    print(f"{shape.name}: {label} {statistics.median(ratios):.2f} ({min(ratios):.2f}-{max(ratios):.2f}): {seconds}")


def output_of(command):
    words = [str(word) for word in command]
    done = subprocess.run(words, env=os.environ | OPEN_MPI, capture_output=True, text=True, check=True)
    return done.stdout + done.stderr


def profile(shape):
    triad = output_of([*shape.mpirun(), shape.work / "reductions_mpi", 1_000_000, "--repeats", 3])
    print(f"{shape.name}: {next(line for line in triad.splitlines() if 'triad' in line)}")
    for label, options in ("off", NO_CHECKPOINTS), ("on", CHECKPOINTS):
        events = shape.work / "events"
        events.unlink(missing_ok=True)
        command = shape.command(TESSEL, EXAMPLE, options)
        table = shape.checked(output_of([*command, "--set", f"outer={shape.outer}", "--profile", "--events", events]))
        seconds = collections.Counter()
        for total, waiting, step, line in PROFILE_ROW.findall(table):
            seconds["waiting"] += float(total) * int(waiting) / 100
            seconds[f"{step} {line}"] += float(total) * (1 - int(waiting) / 100)
        shares = ", ".join(f"{name} {part / seconds.total():.0%}" for name, part in seconds.most_common(7))
        end = json.loads(events.read_text().splitlines()[-1])
        iterations = re.search(r"median\D*([\d.e+-]+ ms).*slowest 1%\D*([\d.e+-]+ ms)", table)
        print(f" {label}: solve {end['solve_s']:.2f} s, median {iterations[1]}, slowest 1% {iterations[2]},"
              f" peak {end['peak_memory_bytes'] / 1e6:.0f} MB (MPI {shape.mpi_peak_bytes / 1e6:.0f}); {shares}")  # fmt: skip


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=["petsc", "older", "profile"])
    parser.add_argument("older", nargs="?", type=Path, help="the other build's `tessel`")
    parser.add_argument("--shapes", nargs="+", default=["grid", "rays", "latency", "skew"])
    parser.add_argument("-n", type=int, default=len(os.sched_getaffinity(0)), help="processes")
    parser.add_argument("--outer", type=int, default=3, help="passes of 200 iterations; `latency` does all 40")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    args = parser.parse_args()
    if args.what == "older" and not args.older:
        parser.error("say which build")

    with tempfile.TemporaryDirectory() as folder:
        work = Path(folder)
        run("make", "-j3", "-C", YARDSTICK, f"OUT={work}", "all" if args.what == "petsc" else "mpi")
        for name in args.shapes:
            shape = Shape(name, args, work)
            if args.what == "profile":
                profile(shape)
            elif args.what == "petsc":
                alternate(shape, args.repeats, "PETSc over the textbook form", shape.petsc,
                          lambda: shape.tessel(TESSEL, TEXTBOOK, NO_CHECKPOINTS))  # fmt: skip
            else:
                # That build may not know this one's example.
                theirs = args.older.resolve().parents[2] / "examples/tomography.tsl"
                alternate(shape, args.repeats, "this build over the other",
                          lambda: shape.tessel(TESSEL, EXAMPLE, CHECKPOINTS),
                          lambda: shape.tessel(args.older, theirs, CHECKPOINTS))  # fmt: skip


if __name__ == "__main__":
    main()
