#!/usr/bin/python3
"""Runs random programs on uneven machines under kills and stops, and compares them with undisturbed runs.

    tests/random/interrupt.py 1000 2000 --runs 20 --jobs 8     20 runs of each of the programs 1000 to 1999
    tests/random/interrupt.py 1234 --runs 20 --keep DIR        leaves a run that fails in DIR

Each run of a program has its own parameters, machines and faults. The kernels are built once.
"""

import argparse
import concurrent.futures
import random as randomness
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent))

import numpy as np

import call_graphs
from support import Tessel, events_in, files_in

UNEVEN = [(3, 2), (3, 2), (3, 2), (4, 3), (5, 3), (5, 2)]  # Processes and machines.
MOST_LOST = 50


@dataclass
class Run:
    parameters: dict
    tiles: int
    processes: int
    machines: int
    strikes: list  # Of (beat, kind, microseconds); see strike.c.

    @staticmethod
    def draw(seed, number):
        random = randomness.Random(f"run {seed} {number}")
        processes, machines = random.choice(UNEVEN)
        parameters = {"n": random.choice([3, 10, 40, 700]), "salt": random.randrange(10**6),
                      "warm_up": random.randrange(25), "length": 220}  # fmt: skip
        beats = [random.randint(55, 100), random.randint(130, 180)]
        kinds = random.choice(["ww", "ww", "ww", "wm", "mw", "ws", "sw"])
        strikes = [(beat, kind, random.choice([0, random.randrange(3000)])) for beat, kind in zip(beats, kinds)]
        return Run(parameters, processes + random.choice([0, 0, 1, 4]), processes, machines, strikes)

    def command(self, program, folder):
        """Inputs and outputs share a folder, so that a program rewrites the files that it reads."""
        folder.mkdir()
        for number in range(call_graphs.FILES):
            np.save(folder / f"state{number}.npy", np.arange(self.parameters["n"]) * (number + 2))
        settings = [f"--set={name}={value}" for name, value in self.parameters.items()]
        return ["run", program, *settings, "--tiles", self.tiles, "--input", folder, "--output", folder]


def check_events(run, events):
    """Every fault struck, and cost no more than it may."""
    resumed = [event["iteration"] for event in events if event["event"] == "resumed"]
    assert resumed, "no fault struck"
    assert resumed[-1] >= run.strikes[-1][0] - 1 - MOST_LOST, f"resumed from {resumed}"
    return len(resumed)


def try_run(program, run, directory, environment):
    """Raises an AssertionError at any difference. Returns how often the job resumed."""
    directory.mkdir()
    with Tessel(directory) as tessel:
        calm = tessel(*run.command(program, directory / "calm"), "-n", 1, env=environment)
        command = run.command(program, directory / "struck")
        spares = sum(kind == "m" for _, kind, _ in run.strikes)
        command += ["-n", run.processes, "--simulate-machines", run.machines, "--spares", spares]
        command += ["--job", "job", "--events", "events"]
        strikes = {"STRIKES": " ".join(":".join(map(str, strike)) for strike in run.strikes), "STRUCK": str(directory)}
        struck = tessel(*command, env=environment | strikes, status=None)
        if "the job was stopped" in struck.stderr and any(kind == "s" for _, kind, _ in run.strikes):
            struck = tessel(*command, env=environment | strikes, status=None)
    assert struck.returncode == 0, f"exit status {struck.returncode}: {struck.stderr}"
    assert struck.stdout == calm.stdout, "it printed something else"
    assert files_in(directory / "struck") == files_in(directory / "calm"), "it left other files"
    return check_events(run, events_in(directory / "events"))


def try_seed(seed, runs, directory):
    """Returns what was done, and what went wrong. Only a run that fails leaves its folder."""
    library, program = directory / "strike.so", directory / "program.tsl"
    subprocess.run(["cc", "-shared", "-fPIC", HERE / "strike.c", "-o", library], check=True)
    program.write_text(call_graphs.generate(seed).replace("STRIKE", str(library)))
    environment = {"TESSEL_CXX": str(HERE / "quick-g++"), "TESSEL_CACHE": str(directory / "cache"), "TESSEL_PIN": "0"}
    counts, failures = Counter(programs=1), []
    for number in range(runs):
        run = Run.draw(seed, number)
        # The check of lockstep slows the workers, so most runs go without it.
        lockstep = {"TESSEL_LOCKSTEP": "1"} if number % 5 == 0 else {}
        counts["runs"] += 1
        try:
            counts["recoveries"] += try_run(program, run, directory / str(number), environment | lockstep)
            shutil.rmtree(directory / str(number))
        except AssertionError as error:
            failures.append(f"program {seed}, run {number}, {run}: {error}")
            break
    return counts, failures


def try_in_temporary_folder(seed, runs, keep):
    with tempfile.TemporaryDirectory() as folder:
        counts, failures = try_seed(seed, runs, Path(folder))
        if failures and keep:
            shutil.copytree(folder, keep / str(seed), dirs_exist_ok=True)
    return counts + Counter(failures=len(failures)), failures


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("first", type=int)
    parser.add_argument("end", type=int, nargs="?")
    parser.add_argument("--runs", type=int, default=10)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--keep", type=Path)
    options = parser.parse_args()
    seeds, total = range(options.first, options.end or options.first + 1), Counter()
    with concurrent.futures.ProcessPoolExecutor(options.jobs) as pool:
        tasks = [pool.submit(try_in_temporary_folder, seed, options.runs, options.keep) for seed in seeds]
        for task in concurrent.futures.as_completed(tasks):
            counts, failures = task.result()
            total += counts
            print(*failures, dict(total), sep="\n", flush=True)
    return total["failures"] > 0


if __name__ == "__main__":
    sys.exit(main())
