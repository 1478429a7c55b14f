"""The main job on simulated machines, with a note of the time at which each worker ends each iteration."""

import json
import os
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, NamedTuple

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests"))
from support import TESSEL, Tessel, events_in, files_in, wait_until, yardstick

__all__ = ["TESSEL", "Mark", "MarkedJob", "Tessel", "files_in", "wait_until"]

Json = dict[str, Any]


class Mark(NamedTuple):
    time: float
    pid: int
    what: str
    step: int


class MarkedJob:
    def __init__(self, tessel: Tessel, build: Path, inputs: Path, outer: int, *options: object) -> None:
        self.tessel, self.build, directory = tessel, build, tessel.directory
        library = directory / "marks.so"
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", Path(__file__).with_name("marks.c"), "-o", library], check=True)
        last_line = "    gamma = rr\n"
        text = yardstick.PROGRAM.read_text().replace(last_line, last_line + "assert mark(pass * inner + k + 1) == 0\n")
        first_line = "for pass in 0..outer {\n"
        text = text.replace(first_line, first_line + "if is_over(pass) != 0 { break }\n")
        program = tessel.write("".join(f'extern fn {name}(n: int) -> int from "{library}"\n' for name in ("mark", "is_over")) + text)
        self._path, self._bytes_read = tessel.write("", "marks"), 0
        self._marks: list[Mark] = []
        self._furthest = 0
        words = ["run", program, *yardstick.command(inputs.resolve(), "out", outer)[2:], *options]
        environment = {"MARKS": str(self._path), "LD_PRELOAD": str(library)}
        self.command = tessel.start_other(build, *words, "--job", "job", "--events", "events", env=environment)

    def marks(self) -> list[Mark]:
        with open(self._path) as file:
            file.seek(self._bytes_read)
            lines = file.read().split("\n")[:-1]
        for line in lines:
            when, pid, what, step = line.split()
            self._marks.append(Mark(float(when), int(pid), what, int(step)))
            self._furthest = max(self._furthest, int(step))
            self._bytes_read += len(line) + 1
        return self._marks

    def furthest(self) -> int:
        self.marks()
        return self._furthest

    def end_before_pass(self, number: int) -> None:
        """No worker may have come to it yet."""
        Path(f"{self._path}.end-{number}").touch()

    def has_ended(self) -> bool:
        return self.command.process.poll() is not None

    def wait_for_step(self, step: int) -> None:
        wait_until(lambda: self.furthest() >= step or self.has_ended(), f"iteration {step}", 600)
        assert not self.has_ended(), self.command.stderr

    def events(self, kind: str) -> list[Json]:
        return events_in(self.tessel.directory / "events", kind)

    def ask(self, *words: object) -> Json:
        return json.loads(self.tessel.start_other(self.build, *words, "--json").wait(None).stdout)

    def working_machines(self) -> list[Json]:
        """Waits until the job is computing. None if it has ended."""
        while not self.has_ended():
            status = self.ask("status", "job")
            working = [machine for machine in status.get("machines", []) if machine["workers"]]
            pids = [worker["pid"] for machine in working for worker in machine["workers"]]
            if status["state"] == "running" and pids and all(os.path.exists(f"/proc/{pid}") for pid in pids):
                return working
            time.sleep(0.02)
        return []
