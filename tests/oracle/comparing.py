"""Runs a program in Tessel, in several ways, and compares each run with NumPy's."""

import os
import random as randomness
import shutil
import subprocess
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
import scipy.sparse
from numpy.lib.recfunctions import structured_to_unstructured

from .cases import Case
from .model import Array, Rounded, Unspecified

QUICK_COMPILER = str(Path(__file__).resolve().parents[1] / "random" / "quick-g++")
AVX2_COMPILER = str(Path(__file__).resolve().parent / "avx2-g++")


@dataclass
class Trial:
    """A case, and ways to run it. The compiled runs have one tile count, so must agree in every bit."""

    case: tuple
    runs: list


@dataclass
class Outcome:
    status: int
    printed: str
    message: str
    files: dict

    def bits(self):
        return self.printed, {name: values.tobytes() for name, values in self.files.items()}


def draw_compiler(seed, program):
    """Optimising takes several times as long. It is done more often for complex numbers, which GCC has miscompiled."""
    if seed % (2 if "c128" in program.tessel() else 6):
        return QUICK_COMPILER
    return "g++" if seed % 4 else AVX2_COMPILER


def draw_trials(seed, program):
    random = randomness.Random(f"trials {seed}")
    unfused = random.randrange(len(program.cases) * 3)  # It needs kernels of its own, so is rare.
    for number, case in enumerate(program.cases):
        tiles = random.choice([1, 2, 3, 4, 5, 6, 7, 8, 12, 16, 30])
        layouts = [["--tiles", str(tiles), "-n", str(min(tiles, random.choice([1, 2, 2, 3, 4])))] for _ in range(2)]
        runs = [["--interpret"]] * (number == 0) + layouts[:1]
        if number == unfused:
            runs.append(layouts[1] + ["--no-fusion"])
        elif random.random() < 0.25:
            runs.append(layouts[1] + ["--threads", "2"])
        yield Trial(case, runs)


def write_inputs(case, directory):
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir()
    for name, values in case.inputs.items():
        negative_zeros = any(np.signbit(part[values == 0]).any() for part in (values.real, values.imag))
        if (
            values.ndim == 2
            and not (negative_zeros or case.flushes)
            and np.count_nonzero(values) % (2 if name in case.mostly_zero else 16) == 0
        ):
            matrix = scipy.sparse.coo_matrix(values).asformat(["csr", "csc", "coo"][case.seed % 3])
            scipy.sparse.save_npz(directory / name, matrix, compressed=False)
        else:
            np.save(directory / name, values)


def current_core():
    return Path("/proc/self/stat").read_text().rpartition(")")[2].split()[36]


@dataclass
class Runner:
    tessel: Path
    directory: Path
    compiler: str

    def run(self, options):
        output = self.directory / "out"
        shutil.rmtree(output, ignore_errors=True)
        command = [self.tessel, "run", "program.tsl", "--input", "in", "--output", "out", *options]
        environment = os.environ | {
            "TESSEL_PIN": "0",
            "TESSEL_LOCKSTEP": "1",
            "TESSEL_CACHE": str(self.directory / "cache"),
        }
        environment["TESSEL_CXX"] = self.compiler
        if self.compiler == QUICK_COMPILER:
            command = ["taskset", "-c", current_core(), *command]  # Given more, it starts more compilers.
        try:
            done = subprocess.run(
                command, cwd=self.directory, env=environment, capture_output=True, text=True, timeout=900
            )
        except subprocess.TimeoutExpired:
            return Outcome(-1, "", "it hung", {})
        return Outcome(
            done.returncode, done.stdout, done.stderr, {path.stem: np.load(path) for path in output.glob("*.npy")}
        )

    def find_difference(self, program, trial):
        """Gives None, or a text whose first word is the kind of difference."""
        case = Case(*trial.case)
        case.run(program.statements)
        (self.directory / "program.tsl").write_text(program.tessel())
        (self.directory / "program.py").write_text(program.numpy())
        write_inputs(case, self.directory / "in")
        settings = [word for name, size in case.sizes.items() for word in ("--set", f"{name}={size}")]
        compiled = None
        for options in trial.runs:
            outcome = self.run(settings + options)
            if is_rightly_refused(case, outcome):
                break
            difference = differs(case, outcome)
            if not difference and compiled and outcome.bits() != compiled.bits():
                difference = f"bits: differ from those of {' '.join(trial.runs[-2])}"
            if difference:
                return f"{difference}\n  tessel run program.tsl --input in --output out {' '.join(settings + options)}"
            compiled = None if "--interpret" in options else outcome

    def shrink(self, program, trial, difference):
        """Deletes statements for as long as the same kind of difference remains."""
        kind, place = difference.split(":")[0], 0
        while place < len(candidates := list(without_one(program.statements))):
            shorter = replace(program, statements=candidates[place])
            try:
                found = self.find_difference(shorter, trial)
            except (Unspecified, NameError):
                found = None
            if found and found.split(":")[0] == kind:
                program = shorter
            else:
                place += 1
        return self.find_difference(program, trial) or difference


def without_one(statements):
    """Every way to delete one statement, at any depth; the last first."""
    for place, statement in reversed(list(enumerate(statements))):
        before, after = statements[:place], statements[place + 1 :]
        if not statement.essential:
            yield before + after
        for part in "otherwise", "body":
            for shorter in without_one(getattr(statement, part) or []):
                yield before + [replace(statement, **{part: shorter})] + after


def is_rightly_refused(case, outcome):
    """The manual lets a product in a loop stop the program, if it meets a NaN or an infinity too late to allow for it."""
    arrays = [array for array in case.names.values() if isinstance(array, Array)]
    excused = "would spread through the zeros of" in outcome.message or "put them in parentheses" in outcome.message
    return outcome.status == 1 and excused and not all(array.was_always_finite for array in arrays)


def differs(case, outcome):
    if outcome.status != 0:
        return f"status {outcome.status} {outcome.message[:24].split(':')[0].strip()}: {outcome.message[:1500]}"
    lines = outcome.printed.split()
    if len(lines) != len(case.printed):
        return f"lines: {len(lines)} were printed, not {len(case.printed)}"
    for number, (line, wanted) in enumerate(zip(lines, case.printed), 1):
        value, slack = (wanted.value, wanted.slack) if isinstance(wanted, Rounded) else (wanted, None)
        exact = np.asarray(value).dtype.kind == "i" and line.lstrip("-").isdigit()
        if wrong(np.array(int(line) if exact else float(line)), np.asarray(value), slack):
            return f"printed: {line} on line {number}, where NumPy has {value}"
    if outcome.files.keys() != case.outputs.keys():
        return f"files: {sorted(outcome.files)} were written, not {sorted(case.outputs)}"
    for name, array in case.outputs.items():
        found, wanted = outcome.files[name], array.values
        found = structured_to_unstructured(found) if found.dtype.names else found
        if (found.size, found.dtype) != (wanted.size, wanted.dtype):
            return f"type: {name} is {found.dtype}{found.shape}, not {wanted.dtype}{wanted.shape}"
        found = found.reshape(wanted.shape)
        places = np.argwhere(wrong(found, wanted, array.slack))
        if len(places):
            first = tuple(places[0])
            return f"values: {len(places)} of {name} differ; at position {first} it is {found[first]!r}, and NumPy has {wanted[first]!r}"


def wrong(found, wanted, slack):
    if wanted.dtype.kind == "c":
        return wrong(found.real, wanted.real, slack) | wrong(found.imag, wanted.imag, slack)
    if wanted.dtype.kind != "f":
        return found != wanted
    equal = (found == wanted) | (np.isnan(found) & np.isnan(wanted))
    if slack is not None:
        with np.errstate(all="ignore"):
            return ~(equal | (np.isfinite(wanted) & (np.abs(found.astype(np.float64) - wanted) <= slack)))
    return ~equal | ((wanted == 0) & (np.signbit(found) != np.signbit(wanted)))
