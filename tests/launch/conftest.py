import shutil
from pathlib import Path

import pytest
from held import Held

from support import files_in

PROGRAM = Path(__file__).with_name("persistent.tsl")


class Persistent:
    """A small program whose every run must print and write what an undisturbed one does."""

    def __init__(self, tessel):
        self.tessel, self.directory = tessel, tessel.directory
        self.events = self.directory / "events"
        shutil.copy(PROGRAM, self.directory)
        self.printed = tessel("run", PROGRAM.name, "-n", 1, "--tiles", 6, "--output", "expected").stdout

    def arguments(self, *options, pause=10000):
        """With the default pause, the run lasts at least four seconds."""
        files = ["--output", "out", "--events", "events"]
        return [PROGRAM.name, "--tiles", 6, *files, "--set", f"pause={pause}", *options]

    def command(self, *options, **pause):
        return ["run", *self.arguments("--job", "job", *options, **pause)]

    def start(self, *options):
        """Returns once a checkpoint is saved."""
        run = self.tessel.start(*self.command(*options))
        self.wait_for_checkpoint(run)
        return run

    def wait_for_checkpoint(self, run):
        run.wait_for_event(self.events, "saved", lambda event: event["iteration"] > 0)

    def check(self, result=None, job="job"):
        assert files_in(self.directory / "out") == files_in(self.directory / "expected")
        assert (self.directory / job / "log").read_text() == self.printed
        assert result is None or result.stdout == self.printed


@pytest.fixture
def persistent(tessel):
    return Persistent(tessel)


@pytest.fixture
def held(tessel):
    return Held(tessel)
