"""Runs the `tessel` command."""

import json
import os
import select
import signal
import subprocess
import tempfile
import time
import uuid
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from .observing import events_in, wait_until

ROOT = Path(__file__).resolve().parents[2]
TESSEL = Path(os.environ.get("TESSEL", ROOT / "build" / "bin" / "tessel")).resolve()
SANITIZED = "TESSEL_SANITIZED" in os.environ  # Then most of a process's memory is the sanitizer's.


@dataclass
class Result:
    returncode: int
    stdout: str
    stderr: str


class Running:
    """A command in the background, leading a process group as it would in a shell."""

    def __init__(self, words, directory, environment):
        self.words = [str(word) for word in words]
        self._outputs = [tempfile.TemporaryFile(mode="ab+") for _ in range(2)]
        self.process = subprocess.Popen(
            self.words,
            cwd=directory,
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=self._outputs[0],
            stderr=self._outputs[1],
            start_new_session=True,
        )
        self.pid = self.process.pid

    def _read(self, file):
        return os.pread(file.fileno(), os.fstat(file.fileno()).st_size, 0).decode(errors="replace")

    @property
    def stdout(self):
        return self._read(self._outputs[0])

    @property
    def stderr(self):
        return self._read(self._outputs[1])

    def signal(self, number):
        """To the whole group, as a terminal sends it."""
        os.killpg(self.pid, number)

    def wait(self, status=0, timeout=300):
        """Asserts the exit status, unless `status` is None."""
        with suppress(subprocess.TimeoutExpired):
            self.process.wait(timeout)
        result = Result(self.process.returncode, self.stdout, self.stderr)
        story = f"{' '.join(self.words)}\n{result.stdout[-2000:]}{result.stderr[-4000:]}"
        assert result.returncode is not None, f"still running after {timeout} s: {story}"
        assert status in (None, result.returncode), f"exit status {result.returncode}, not {status}: {story}"
        return result

    def wait_for_event(self, path, name, condition=lambda event: True, timeout=120):
        """Returns the first such event, and fails at once if the command ends without one."""

        def found():
            ended = self.process.poll() is not None
            event = next(filter(condition, events_in(path, name)), None)
            assert event or not ended, f"ended without the event `{name}`:\n{self.stderr}"
            return event

        return wait_until(found, f"the event `{name}`", timeout)


class Tessel:
    """Runs `tessel` in one directory. A mark in the environment tells which processes came of it.
    `environment` is a copy, so a test changes that: `monkeypatch.setenv` would come too late."""

    def __init__(self, directory):
        self.directory = Path(directory)
        self.environment = os.environ | {"TESSEL_TEST_MARK": uuid.uuid4().hex}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill_all()

    def __call__(self, *arguments, status=0, timeout=300, **options):
        """Runs a command to its end and asserts its exit status, unless `status` is None."""
        return self.start(*arguments, **options).wait(status, timeout)

    def start(self, *arguments, env=None, prefix=()):
        """`prefix` goes before the command, such as ["ip", "netns", "exec", "a"]."""
        if SANITIZED and "strace" in prefix:  # The search for leaks must trace the process itself.
            env = (env or {}) | {"LSAN_OPTIONS": "detect_leaks=0"}
        return self.start_other(*prefix, TESSEL, *arguments, env=env)

    def start_other(self, *words, env=None):
        return Running(words, self.directory, self.environment | (env or {}))

    def write(self, text, name="program.tsl"):
        (self.directory / name).write_text(text)
        return self.directory / name

    def status(self, job):
        return json.loads(self("status", job, "--json").stdout)

    def processes(self):
        """The name of each living process that came of these commands, by its id."""
        mark, found = self.environment["TESSEL_TEST_MARK"].encode(), {}
        for path in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                name = (path / "comm").read_text().strip()
                if mark in (path / "environ").read_bytes() or (name == "slurmstepd" and self._has_open(path)):
                    found[int(path.name)] = name
        return found

    def _has_open(self, process):
        """Slurm's step daemon writes its title over its environment, but keeps its log open here."""
        return any(Path(os.readlink(fd)).is_relative_to(self.directory) for fd in (process / "fd").iterdir())

    def kill_all(self):
        """A dying process loses its mark before its locks, so this waits until all its threads have gone."""
        killed = set()
        while living := self.processes():
            killed |= set(living)
            for pid in living:
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
        deadline = time.monotonic() + 10  # One may hang on a disk that the test has frozen.
        for pid in killed:
            with suppress(OSError), open(os.pidfd_open(pid), "rb", buffering=0) as process:
                exited = select.poll()
                exited.register(process, select.POLLIN)
                exited.poll(max(0, deadline - time.monotonic()) * 1000)
