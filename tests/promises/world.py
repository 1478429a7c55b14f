"""One job on its machines, a patient operator who restarts what may be restarted, and a record of
all that can be seen from outside."""

import hashlib
import json
import os
import time
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple

from promises.census import Census
from promises.machines import CLIENT, Host, Machine, Network
from promises.programs import lay_out_inputs
from support import Tessel, events_in


class Sighting(NamedTuple):
    """A version of an output, when it was first seen."""

    time: float
    name: str
    digest: str


@dataclass
class Command:
    """One `tessel run`."""

    running: object
    processes: int
    began: float
    may_end_with: set
    followed: bool = False  # Another command was given while it ran.
    ended: float = float("inf")  # When that was first seen.

    def ended_wrongly(self):
        status = self.running.process.poll()
        superseded = status == 75 and "another command resumes it" in self.running.stderr and self.followed
        return status not in {None, *self.may_end_with} and not superseded


class World:
    def __init__(self, directory, setup, program):
        self.directory, self.setup, self.program = directory, setup, program
        self.notes, self.findings, self.commands, self.statuses = [], [], [], []
        self.cures, self.seen_files, self.sightings, self._file_stamps = [], set(), [], set()
        self.processes, self.extra_options, self.went_back = setup.processes, [], None
        if setup.weather == "meddled":  # It is about recoveries that read their inputs again.
            self.extra_options = ["--keep-inputs", "off"]
        self._next_restart, self.ignored_files = {}, set()
        self.excused = []  # Spans of time in which a job that may not pause was given a reason to.
        self.verified, self.most_lost = 0, 0  # Measured by the checks.
        lay_out_inputs(setup.program, directory)
        (directory / "trace").touch()
        self.leash = directory / "leash"
        if setup.leashed:
            self.leash.touch()
        self.holder = Tessel(directory)
        self.network = Network(self.holder)
        self.client = Host(self, CLIENT, directory / "job")
        self.machines = [Machine(self, f"m{number}") for number in range(setup.machines + setup.spares)]
        self.census = Census(self)
        for machine, lag in zip(self.machines, setup.lags):
            machine.lag = lag
            machine.set_dial("lag", lag)
            if setup.streamed:
                self.network.hide(machine.name, directory / "out")
            if setup.lent:
                self.network.hide(machine.name, directory / program.arguments[program.arguments.index("--input") + 1])

    def close(self):
        for host in [self.client, *self.machines]:
            host.kill()
        self.holder.kill_all()

    def note(self, kind, text):
        self.notes.append({"time": time.time(), "kind": kind, "text": text})
        if kind == "fault":
            self.leash.unlink(missing_ok=True)

    def find(self, claim, text):
        self.note("finding", f"{claim}: {text}")
        self.findings.append((claim, text))

    # What a user sends.

    def run(self, *options, processes=None):
        setup = self.setup
        words = [*self.program.arguments, "-n", processes or self.processes, "--threads", setup.threads]
        words += ["--machines", setup.machines, "--spares", setup.spares]
        words += ["--job", "job", "--output", "out", "--events", "events"]
        words += ["--save-period", setup.save_period] * bool(setup.save_period)
        words += ["--archive", "archive"] * (setup.weather == "preempted")
        self.note("sent", " ".join(map(str, ["run -n", processes or self.processes, *options])))
        return self.client.launch("run", *words, *options)

    def submit(self):
        began = time.time()
        for earlier in self.commands:
            earlier.followed |= earlier.running.process.poll() is None
        self.commands.append(Command(self.run(*self.extra_options), self.processes, began, {self.program.status}))

    def ask(self, *words):
        return self.holder.start(*words, prefix=self.client.prefix)

    def status(self):
        """Empty if there is no answer soon."""
        asked, asking = time.time(), self.ask("status", "job", "--json")
        if not self.wait(lambda: asking.process.poll() is not None, 3 * self.setup.slowness):
            asking.process.kill()
        if asking.process.wait() != 0:
            return {"state": "", "machines": []}
        return self.hear_status(asked, asking.stdout)

    def hear_status(self, asked, text):
        self.statuses.append(json.loads(text))
        self.census.hear(asked, self.statuses[-1])
        return self.statuses[-1]

    # What a user sees.

    @property
    def command(self):
        return self.commands[-1]

    def events(self, name=None):
        return events_in(self.directory / "events", name)

    def saved(self):
        events = [event for event in self.events() if event["event"] in ("saved", "resumed")]
        return events[-1]["iteration"] if events else 0

    def ended_unattended(self):
        """While no command was attached."""
        events = self.events()
        if self.program.status == 0:
            return bool(events) and events[-1]["event"] == "finished"
        return self.command.running.process.poll() is not None and not self.client.tessel.processes()

    def finished(self):
        return bool(self.commands) and self.command.running.process.poll() == self.program.status

    def went_wrong(self):
        return bool(self.findings) or any(command.ended_wrongly() for command in self.commands)

    def _look_at_outputs(self):
        for entry in os.scandir(self.directory / "out"):
            with suppress(FileNotFoundError):
                status = entry.stat()
                stamp = entry.name, status.st_ino, status.st_size, status.st_mtime_ns
                watched = entry.name[0] != "." and entry.is_file() and entry.name not in self.ignored_files
                if watched and stamp not in self._file_stamps:
                    self._file_stamps.add(stamp)
                    with open(entry.path, "rb") as file:
                        digest = hashlib.sha256(file.read()).hexdigest()
                    self.seen_files.add((entry.name, digest))
                    self.sightings.append(Sighting(time.time(), entry.name, digest))

    def _look_at_commands(self):
        for command in self.commands:
            if command.running.process.poll() is not None:
                command.ended = min(command.ended, time.time())

    # Time passes.

    def later(self, seconds, cure):
        self.cures.append((time.monotonic() + seconds, cure))

    def cure(self, due=float("inf")):
        while ready := [one for one in self.cures if one[0] <= due]:
            self.cures.remove(ready[0])
            ready[0][1]()

    def wait(self, condition, seconds):
        """Returns whether the condition came true in time."""
        deadline = time.monotonic() + seconds
        while True:
            self.cure(due=time.monotonic())
            self._look_at_commands()
            self._restart()
            self._look_at_outputs()
            if self.setup.weather == "hasty" and self.setup.racks and not self.finished():
                self.census.keep_asking()
            if condition():
                return True
            if time.monotonic() > deadline:
                return False
            time.sleep(0.02)

    def _may_restart(self, host):
        if host.held_down or time.monotonic() < self._next_restart.get(host, 0):
            return False
        self._next_restart[host] = time.monotonic() + 1
        return True

    def _nodes_may_join(self):
        if self.setup.weather == "bare":  # Each run has new keys.
            return "waiting for" in self.command.running.stderr
        return (self.directory / "job" / "addresses" / "client").exists()

    def _restart(self):
        if self.finished() or self.went_wrong():
            return
        if not self.commands or self.command.running.process.poll() not in (None, self.program.status):
            if self._may_restart(self.client):
                self.submit()
        if not self._nodes_may_join():
            return
        for machine in self.machines:
            if (not machine.node or machine.node.process.poll() is not None) and self._may_restart(machine):
                self.collect(machine)
                self.note("sent", f"node {machine.name}")
                self.census.miss(machine)()
                machine.start()

    def collect(self, machine):
        """Records how its last node ended."""
        if node := machine.node:
            status = node.process.poll()
            self.note("node", f"{machine.name} had status {status}: {node.stderr[-2000:]}")
            if status not in (None, 0, 75, -9, self.program.status):
                self.find("exit status", f"the node {machine.name} ended with {status}: {node.stderr[-300:]}")
            machine.kill()
