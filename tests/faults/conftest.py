import subprocess
from dataclasses import dataclass
from pathlib import Path

import pytest

from faults.jobs import Job
from faults.namespaces import Namespaces
from support import Tessel, files_in, locked, yardstick

HERE = Path(__file__).parent
TILES = 12


@dataclass
class Program:
    """A program under the saboteur's control, and what an undisturbed run of it gives."""

    arguments: list
    saboteur: Path
    files: dict
    printed: str


def build_saboteur(directory):
    library = directory / "saboteur.so"
    with locked(directory / "saboteur.lock"):
        if not library.exists():
            subprocess.run(["cc", "-O1", "-shared", "-fPIC", HERE / "saboteur.c", "-o", library], check=True)
    return library


def prepare(directory, name, text, options):
    saboteur = build_saboteur(directory)
    source, expected, printed = (directory / f"faults-{name}{end}" for end in (".tsl", "-expected", ".txt"))
    arguments = [source, "--tiles", TILES, *options]
    with locked(directory / f"faults-{name}.lock"):
        if not printed.exists():
            source.write_text(text.replace("SABOTEUR", str(saboteur)))
            with Tessel(directory) as tessel:
                printed.write_text(tessel("run", *arguments, "-n", 1, "--output", expected).stdout)
    return Program(arguments, saboteur, files_in(expected), printed.read_text())


@pytest.fixture(scope="session")
def integers(shared_directory):
    return prepare(shared_directory, "integers", (HERE / "integers.tsl").read_text(), [])


def main_job_on(directory, name, inputs, outer):
    """The main job, with one call to the saboteur at the end of each iteration."""
    text, last_line = yardstick.PROGRAM.read_text(), "    gamma = rr\n"
    assert text.count(last_line) == 2  # The program has two forms of its loop, and runs one.
    text = text.replace(last_line, last_line + "    assert pace(pass * inner + k + 1, outer * inner) == 0\n")
    text = 'extern fn pace(iteration: int, last: int) -> int from "SABOTEUR"\n' + text
    options = ["--input", inputs, "--params", inputs / "params.json", "--set", f"outer={outer}"]
    return prepare(directory, name, text, options)


@pytest.fixture(scope="session")
def main_job(shared_directory, tiny):
    return main_job_on(shared_directory, "main", tiny, outer=8)


@pytest.fixture(params=["integers", "main_job"])
def job(request, tessel):
    """A job that is not yet started. The test is run with each program."""
    return Job(tessel, request.getfixturevalue(request.param))


@pytest.fixture
def integer_job(tessel, integers):
    return Job(tessel, integers)


@pytest.fixture
def namespaces(tessel):
    if not Namespaces.allowed():
        pytest.skip("this user may not make namespaces")
    return Namespaces(tessel)
