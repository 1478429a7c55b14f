#!/usr/bin/python3
"""Times the parts of a whole inversion against their OpenMP twins, in turn, and checks every answer.

Run it after scripts/build. A time is a whole command's, with Tessel's kernels already cached.
"""

import argparse
import json
import math
import os
import random
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
# The program, its shots for each process, its other settings, and the tolerance of its answer.
TWINNED = {
    "eikonal": ("rays", 32, {"solves": 5}, 1e-9),
    "eikonal_3d": ("eikonal_3d", 4, {}, 1e-4),
    "rays": ("rays", 32, {"solves": 1, "traces": 8}, 1e-6),
    "gradient": ("gradient", 4, {}, 1e-4),
}
CASES = [*TWINNED, "inversion", "members", "sides"]


class Run(NamedTuple):
    seconds: float
    printed: str

    def numbers(self) -> list[float]:
        return [float(word) for word in self.printed.split()]


def run(*command: object) -> Run:
    start = time.monotonic()
    printed = subprocess.check_output([str(word) for word in command], text=True)
    return Run(time.monotonic() - start, printed)


def check(ours: Run, theirs: Run, tolerance: float) -> None:
    if not all(math.isclose(a, b, rel_tol=tolerance) for a, b in zip(ours.numbers(), theirs.numbers(), strict=True)):
        sys.exit(f"wrong answer: {ours.numbers()}, and not {theirs.numbers()}")


class Bench:
    def __init__(self, args: argparse.Namespace, work: Path) -> None:
        self.args, self.work = args, work
        flags = "-std=c++20 -O3 -march=native -fopenmp -fno-math-errno -fno-trapping-math".split()
        run("g++", *flags, HERE / "twins.cpp", "-o", work / "twin")

    def tessel(self, program: Path, settings: dict[str, int], *options: object) -> Run:
        words = [f"--set={name}={value}" for name, value in settings.items()]
        return run(self.args.tessel, "run", program, "-q", "-n", self.args.n, *words, *options)

    def cost_of_checkpoints(self, program: Path, settings: dict[str, int], *options: object) -> float:
        runs = []
        for saving in "off", "on":
            machines = ["--simulate-machines", 2, "--job", self.work / "job", "--checkpoint", saving]
            runs.append(self.tessel(program, settings, *options, *machines))
            shutil.rmtree(self.work / "job")
        if runs[0].printed != runs[1].printed:
            sys.exit(f"checkpoints changed the answer: {runs}")
        return runs[1].seconds / runs[0].seconds

    def twinned(self, case: str, seed: int) -> dict[str, float]:
        name, shots, own, tolerance = TWINNED[case]
        settings = own | {"shots": shots * self.args.n, "seed": seed}
        twin = ["env", f"OMP_NUM_THREADS={self.args.n}", "OMP_PROC_BIND=spread", self.work / "twin", name]
        theirs = run(*twin, *(f"{key}={value}" for key, value in settings.items()))
        ours = self.tessel(HERE / f"{name}.tsl", settings)
        check(ours, theirs, tolerance)
        figures = {"twin's seconds": theirs.seconds, "over twin": ours.seconds / theirs.seconds}
        if self.args.checkpoints:
            figures["checkpoints"] = self.cost_of_checkpoints(HERE / f"{name}.tsl", settings)
        return figures

    def inversion(self, _: str, seed: int) -> dict[str, float]:
        """All of examples/travel_times.tsl, on 128 stations that are each a source for the others."""
        sources = np.random.default_rng(seed).uniform(2, 28, (128, 2))
        source_of, station = np.nonzero(np.linalg.norm(sources[:, None] - sources, axis=2) > 3)
        span = sources[station] - sources[source_of]
        path = sources[source_of, None] + span[:, None] * np.linspace(0.01, 0.99, 50)[:, None]
        picks = (1 + 0.1 * np.sin(path[..., 0] / 3) * np.cos(path[..., 1] / 4)).mean(1) * np.linalg.norm(span, axis=1)
        for name, array in dict(sources=sources, source_of=source_of, receivers=sources[station], picks=picks).items():
            np.save(self.work / name, array)
        program = ROOT / "examples/travel_times.tsl"
        return {"checkpoints": self.cost_of_checkpoints(program, {"n": 256}, "--input", self.work, "--output", self.work)}

    def members(self, _: str, seed: int) -> dict[str, float]:
        events = self.work / "events"
        ran, slept = self.tessel(HERE / "members.tsl", {"seed": seed}, "--events", events).numbers()
        if ran != 256:
            sys.exit(f"{ran} members ran")
        return {"busy": slept / self.args.n / json.loads(events.read_text().splitlines()[-1])["solve_s"]}

    def sides(self, _: str, seed: int) -> dict[str, float]:
        """Takes the difference of a long and a short solve, which leaves out making the operator."""
        short, long = (
            [self.tessel(HERE / "sides.tsl", {"seed": seed, "sides": sides, "steps": steps}) for sides in (1, 16)]
            for steps in (5, 305)
        )
        check(short[1], short[0], 1e-9)
        check(long[1], long[0], 1e-2)  # LSQR magnifies rounding.
        one, sixteen = (after.seconds - before.seconds for before, after in zip(short, long))
        return {"one side's ms": one / 0.3, "each of 16 over one": sixteen / 16 / one}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=CASES, help=f"of {', '.join(CASES)}; by default all")
    parser.add_argument("-n", type=int, default=len(os.sched_getaffinity(0)), help="processes, and threads")
    parser.add_argument("--checkpoints", action="store_true", help="also time each twinned case with them, over without")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--warm", action="store_true", help="the kernels are cached, so leave out the untimed round")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--tessel", default=ROOT / "build/bin/tessel")
    args = parser.parse_args()
    if unknown := set(args.cases) - set(CASES):
        parser.error(f"there is no case {', '.join(sorted(unknown))}")

    print(f"{args.n} processes, seed {args.seed}")
    with tempfile.TemporaryDirectory() as folder:
        bench = Bench(args, Path(folder))
        for case in args.cases:
            measure: Callable[[str, int], dict[str, float]] = getattr(bench, case, bench.twinned)
            if not args.warm:
                measure(case, args.seed)
            rounds = [measure(case, args.seed + 1000 * k) for k in range(args.repeats)]
            cells = []
            for name in rounds[0]:
                each = [figures[name] for figures in rounds]
                extent = f" ({min(each):.2f}-{max(each):.2f})" * (len(each) > 1)
                cells.append(f"{name} {statistics.median(each):.2f}{extent}")
            print(f"{case}: {', '.join(cells)}", flush=True)


if __name__ == "__main__":
    main()
