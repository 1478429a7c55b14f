#!/usr/bin/python3
"""Compares compiled random programs with the interpreter.

    tests/random/compare.py 1000 2000          try the seeds 1000 to 1999
    tests/random/compare.py 1234 --keep DIR    replay one; shrink it and leave it in DIR if it fails
    tests/random/compare.py 0 100 --as-large   with the statements of hazards.py, and low thresholds
    tests/random/compare.py 0 100 --each       with the statements inside an `each`
    tests/random/compare.py 0 100 --recurring  with loops that carry a dependence
    tests/random/compare.py 0 100 --apart      with one run of each pair on several simulated machines
"""

import argparse
import concurrent.futures
import dataclasses
import itertools
import os
import random as randomness
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import scipy.sparse

from programs import FEATURES, generate
from solvers import generate_solver
from sparse_programs import generate_sparse

DTYPES = {"int": "i8", "i32": "i4", "f64": "f8", "f32": "f4", "bool": "?", "c128": "c16"}
LOW_THRESHOLDS = "TESSEL_LOW_THRESHOLDS"  # Small programs then take the paths of large ones.
QUICK_COMPILER = str(Path(__file__).resolve().parent / "quick-g++")


@dataclasses.dataclass
class Trial:
    """Sizes, and two ways to run with one tile count, which must give the same bits."""

    sizes: dict
    options: list
    other_options: list

    def settings(self):
        return [word for name, size in self.sizes.items() for word in ("--set", f"{name}={size}")]


@dataclasses.dataclass
class Outcome:
    status: int
    printed: str
    message: str
    files: dict


def draw_trials(seed, program, apart=False):
    random = randomness.Random(f"trials {seed}")
    for trial in range(3):
        sizes = {name: random.choice([1, 2, 3, 4, 5, 7, 9]) for name in ("nx", "ny", "nz")}
        if program.sizes == "small":
            sizes = {name: min(size, 4) for name, size in sizes.items()}
        elif trial == 1:  # Long enough for several blocks, if the interpreter can afford it.
            nested = re.search(r"in \W*\[[^\]]*X.*in \W*\[[^\]]*X", program.text)
            sizes = {name: min(size, 3) for name, size in sizes.items()}
            sizes["nx"] = random.randint(10, 40) if nested else random.choice([33, 130, 1100, 5000])
            if program.sizes == "wide" and random.random() < 0.7:
                sizes = {name: random.randint(8, 40 if name == "nx" else 14) for name in sizes}
            if program.sizes == "middling":
                sizes = {name: random.randint(4, 6 if name == "nz" else 14) for name in sizes}
        if trial == 2 and random.random() < 0.3:
            sizes[random.choice(list(sizes))] = 0
        tiles = random.choice([1, 2, 3, 4, 5, 6, 7, 8, 12, 16, 30, 97])
        processes = [min(tiles, random.choice([1, 2, 2, 3, 5])) for _ in range(2)]
        options = [["--tiles", str(tiles), "-n", str(n)] for n in processes]
        options[1] += ["--no-fusion"] if trial == seed // 4 % 2 else ["--threads", "2"]
        if apart and tiles > 1:
            many = min(tiles, random.choice([2, 4, 5, 7]))
            options[0] = f"--tiles {tiles} -n {many} --simulate-machines {random.randint(2, min(many, 3))} --checkpoint off".split()
        yield Trial(sizes, *options)


def write_inputs(program, trial, directory):
    generator = np.random.default_rng(0)
    for array in program.inputs:
        shape = [trial.sizes[axis.count] for axis in array.axes]
        values = generator.integers(-20, 20, shape) / (4 if array.type[0] in "fc" else 1)
        if array.sparse:
            share = 0.2 if sum(shape) % 3 == 0 else 0.05
            values = np.where(generator.random(shape) < share, np.trunc(values), 0)
        for stale in directory.glob(f"{array.name}.*"):
            stale.unlink()
        if array.sparse and len(shape) == 2 and all(shape) and sum(shape) % 2:
            matrix = scipy.sparse.coo_matrix(values.astype(DTYPES[array.type]))
            scipy.sparse.save_npz(
                directory / array.name, matrix.asformat(["csr", "csc", "coo"][shape[0] % 3])
            )
            continue
        np.save(directory / f"{array.name}.npy", values.astype(DTYPES[array.type]))


def run(tessel, directory, options):
    output = directory / "out"
    shutil.rmtree(output, ignore_errors=True)
    command = [tessel, "run", "program.tsl", "--input", ".", "--output", "out", *options]
    environment = os.environ | ({"TESSEL_CXX": QUICK_COMPILER} if "--no-fusion" in options else {})
    try:
        done = subprocess.run(
            command, cwd=directory, env=environment, capture_output=True, text=True, timeout=300
        )
    except subprocess.TimeoutExpired:
        return Outcome(-1, "", "it hung", {})
    files = {path.stem: np.load(path) for path in output.glob("*.npy")}
    return Outcome(done.returncode, done.stdout, done.stderr, files)


def place_of_error(outcome):
    return re.findall(r"program.tsl:\d+|at index .*", outcome.message)


def members_blamed(outcome):
    return re.findall(r"in the member .*", outcome.message)


def is_placed_alike(meant, got):
    """A subscript is computed once for the indices on which its look-up depends, and its error names only those."""
    wanted, found = place_of_error(meant), place_of_error(got)
    is_subscript = "error[run]: division by zero" in got.message and re.search(r"% n[xyz]\b", underlined(got))
    return found == wanted or (is_subscript and found in (wanted[:1], wanted[:1] + [place_of_look_up(meant)]))


def place_of_look_up(meant):
    """The interpreter's "at index", with only the indices that are named within the brackets around the failing subscript."""
    found = re.search(r"^(.*)\n( *\| *)\^", meant.message, re.M)
    line, at = found[1], len(found[2])
    depths = list(itertools.accumulate((letter == "[") - (letter == "]") for letter in line))
    outside = [place for place, depth in enumerate(depths) if depth < depths[at - 1]]
    look_up = line[max((place for place in outside if place < at), default=0) : min((place for place in outside if place > at), default=0)]
    names = re.findall(r"i_\d+", "".join(re.findall(r"\(([\w, ]+)\) in ", line[:at])))
    values = re.findall(r"-?\d+", "".join(place_of_error(meant)[1:]))
    kept = [value for name, value in zip(names, values) if len(names) == len(values) and re.search(rf"\b{name}\b", look_up)]
    return "at index " + (kept[0] if len(kept) == 1 else f"({', '.join(kept)})")


def underlined(outcome):
    found = re.search(r"^(.*)\n( *\| *)(\^+)", outcome.message, re.M)
    return found[1][len(found[2]) :][: len(found[3])] if found else ""


def differs_from_meaning(meant, got):
    if got.status != meant.status:
        return f"status {got.status} for {meant.status}: {got.message[-1500:]}{meant.message}"
    if got.printed != meant.printed:
        return f"printed:\n{got.printed}instead of\n{meant.printed}"
    if not is_placed_alike(meant, got) or members_blamed(meant) != members_blamed(got):
        return f"error: {got.message}instead of\n{meant.message}"
    if got.files.keys() != meant.files.keys():
        return f"wrote: {sorted(got.files)} instead of {sorted(meant.files)}"
    for name, wanted in meant.files.items():
        found, tolerance = got.files[name], 1e-11 if name.startswith("rounded") else 0
        alike = (found.shape, found.dtype) == (wanted.shape, wanted.dtype)
        if tolerance and alike and np.allclose(found, wanted, tolerance, 0, equal_nan=True):
            continue
        if not alike or not np.array_equal(found, wanted, equal_nan=True):
            return f"values: {name} is\n{found}\ninstead of\n{wanted}"


def differs_in_bits(one, other):
    def bits(outcome):
        return outcome.status, outcome.printed, {k: v.tobytes() for k, v in outcome.files.items()}

    if bits(one) != bits(other):
        return differs_from_meaning(one, other) or "bits: they differ at one tile count"


def find_difference(tessel, program, trial, directory):
    (directory / "program.tsl").write_text(program.text)
    write_inputs(program, trial, directory)
    meant = run(tessel, directory, ["--interpret", *trial.settings()])
    if meant.status != 0 and "error[run]" not in meant.message:
        return f"refused: {meant.message[:1500]}"
    if meant.status != 0 and all(trial.sizes.values()) and not program.may_fail:
        return f"failed: {meant.message}"
    got = run(tessel, directory, trial.options + trial.settings())
    other = run(tessel, directory, trial.other_options + trial.settings())
    difference = differs_from_meaning(meant, got) or differs_in_bits(got, other)
    if difference and has_two_errors(tessel, program, trial, directory, [meant, got, other]):
        return None
    if difference and may_skip_the_error(tessel, program, trial, directory, meant, got):
        return differs_in_bits(got, other)
    return difference


def may_skip_the_error(tessel, program, trial, directory, meant, got):
    """An error at a zero that its statement skips need not be reported. The run must be right until then."""
    place = re.search(r"error\[run\].*\n.*program.tsl:(\d+)", meant.message)
    if not place or not got.printed.startswith(meant.printed) or not (got.status == 0 or "error[run]" in got.message):
        return False
    # Unless an axis is empty, the error was planted. Only one that is added can lie at a zero; the others store nonzeros.
    if all(trial.sizes.values()) and " += " not in program.text.splitlines()[int(place[1]) - 1]:
        return False
    plan = subprocess.run([tessel, "explain", "program.tsl", *trial.settings()], cwd=directory, capture_output=True, text=True)
    return re.search(rf"line {place[1]} .*visiting where", plan.stdout) is not None


def has_two_errors(tessel, program, trial, directory, outcomes):
    """Of two statements that both fail, fusion may run the later first. Then the runs differ in nothing but the
    error's place, and each statement must fail alike in every way of running once the others are taken out."""
    places = [re.search(r"error\[run\].*\n.*program.tsl:(\d+)", outcome.message) for outcome in outcomes]
    first = outcomes[0]
    if not all(places) or any((o.status, o.printed, o.files.keys()) != (1, first.printed, first.files.keys()) for o in outcomes):
        return False
    blamed = [int(place[1]) for place in places]
    lines = program.text.splitlines(keepends=True)
    if len(set(blamed)) == 1 or min(blamed) != blamed[0]:
        return False
    for kept in sorted(set(blamed)):
        text = "".join("\n" if n in blamed and n != kept else line for n, line in enumerate(lines, 1))
        alone = dataclasses.replace(program, text=text, may_fail=True)
        with tempfile.TemporaryDirectory(dir=directory) as apart:
            if find_difference(tessel, alone, trial, Path(apart)):
                return False
            meant = run(tessel, Path(apart), ["--interpret", *trial.settings()])
        if not is_placed_alike(meant, outcomes[blamed.index(kept)]):
            return False
    return True


def pieces_to_delete(lines):
    """Each line, or if it opens a block, the whole block; the last first."""
    for first in reversed(range(len(lines))):
        depth, end = 0, first
        while end < len(lines) and (end == first or depth > 0):
            depth += lines[end].count("{") - lines[end].count("}")
            end += 1
        if depth == 0:
            yield first, end


def shrink(tessel, program, trial, directory, difference):
    """Deletes lines for as long as the same kind of difference remains."""
    kind, lines = difference.split(":")[0], program.text.splitlines(keepends=True)
    protected = next(i for i, line in enumerate(lines) if line.startswith("param"))
    first = len(lines)
    while piece := next((p for p in pieces_to_delete(lines) if p[0] < first), None):
        first, end = piece
        if first < protected and lines[first].startswith((" ", "}")):
            continue
        shorter = dataclasses.replace(program, text="".join(lines[:first] + lines[end:]))
        found = find_difference(tessel, shorter, trial, directory)
        if found and found.split(":")[0] == kind:
            program, difference, lines = shorter, found, lines[:first] + lines[end:]
    (directory / "program.tsl").write_text(program.text)
    return difference


def program_for(seed, without=(), looped=False, hazardous=False):
    """Half are over the whole language; the rest aim at the optimiser and at sparse arrays."""
    if seed % 4 < 2:
        return generate(seed, without, looped, hazardous)
    return generate_solver(seed) if seed % 4 == 2 else generate_sparse(seed, looped)


def try_seed(tessel, seed, directory, without=(), shrinking=False, each=False, recurring=False, apart=False):
    """Gives None if all is well, and otherwise what went wrong."""
    hazardous = LOW_THRESHOLDS in os.environ
    if each or recurring:
        program = generate(seed, without, hazardous=hazardous, each=each, recurring=recurring)
    else:
        program = program_for(seed, without, hazardous=hazardous)
    for trial in draw_trials(seed, program, apart):
        if difference := find_difference(tessel, program, trial, directory):
            if shrinking and not difference.startswith("refused"):
                difference = shrink(tessel, program, trial, directory, difference)
            options = " ".join(trial.settings() + trial.options)
            return f"seed {seed}, {options} (then {' '.join(trial.other_options)}): {difference}"


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("first", type=int)
    parser.add_argument("end", type=int, nargs="?")
    parser.add_argument("--step", type=int, default=1, help="4 keeps to one kind of program")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--keep", type=Path, help="where to leave failing programs")
    parser.add_argument("--quick", action="store_true", help="optimise one program in five")
    parser.add_argument("--as-large", action="store_true")
    parser.add_argument("--each", action="store_true")
    parser.add_argument("--teams", dest="each", action="store_const", const="teams", help="the same, `on K tiles`")
    parser.add_argument("--recurring", action="store_true")
    parser.add_argument("--apart", action="store_true")
    parser.add_argument("--no-shrink", action="store_true")
    parser.add_argument("--without", nargs="*", default=[], choices=FEATURES)
    parser.add_argument(
        "--tessel", type=Path, default=Path(__file__).parents[2] / "build/bin/tessel"
    )
    arguments = parser.parse_args()
    seeds = range(arguments.first, arguments.end or arguments.first + 1, arguments.step)
    failures = 0
    with concurrent.futures.ProcessPoolExecutor(arguments.jobs) as pool:
        for count, failure in enumerate(pool.map(attempt, [arguments] * len(seeds), seeds), 1):
            failures += failure is not None
            if failure:
                print(failure, flush=True)
            if count % 100 == 0 or count == len(seeds):
                print(f"{count} programs, {failures} failed", flush=True)
    return failures > 0


def attempt(arguments, seed):
    with tempfile.TemporaryDirectory() as directory:
        os.environ["TESSEL_CACHE"] = f"{directory}/cache"
        os.environ["TESSEL_PIN"] = "0"
        if arguments.as_large:
            os.environ[LOW_THRESHOLDS] = "1"
        os.environ["TESSEL_CXX"] = QUICK_COMPILER if arguments.quick and seed % 5 else "g++"
        shrinking = arguments.keep and not arguments.no_shrink
        failure = try_seed(
            arguments.tessel.resolve(), seed, Path(directory), arguments.without, shrinking, arguments.each, arguments.recurring,
            arguments.apart,
        )
        if failure and arguments.keep:
            Path(directory, "failure.txt").write_text(failure)
            shutil.copytree(directory, arguments.keep / str(seed), dirs_exist_ok=True)
        return failure


if __name__ == "__main__":
    sys.exit(main())
