"""On separate machines: the submitter and the machines that run a plan's jobs, and keep the record.

Each has a `work` directory, on the disk that faults may harm, and a `record`, which must outlast
them. Either may be killed at any moment, and goes on when it is started again. Machines ask the
submitter only for its clock and for the addresses of the jobs that are running.
"""

import hashlib
import json
import os
import shutil
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from promises.disks import SECOND_DISK, Disk
from support import TESSEL

PORTS_EACH = 100


def notes_in(path):
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]] if path.exists() else []


class Part:
    """What one machine, or the submitter, has to do with one job."""

    def __init__(self, options, job):
        self.options, self.job, self.seed = options, job, str(job["seed"])
        self.work, self.record = options.work / self.seed, options.record / self.seed
        self.keys = options.plan / "keys" / self.seed
        for directory in self.work, self.record:
            directory.mkdir(parents=True, exist_ok=True)

    def note(self, about, **fields):
        with open(self.record / about, "a") as file:
            print(json.dumps({"time": time.time(), **fields}), file=file)

    def launch(self, *words, environment=(), **streams):
        first = self.options.port + 1 + PORTS_EACH * self.job["number"]
        words = [TESSEL, *words, "--interface", self.options.interface, "--ports", f"{first}-{first + PORTS_EACH - 1}"]
        environment = {name: str(value) for name, value in (os.environ | dict(environment)).items()}
        return subprocess.Popen(list(map(str, words)), cwd=self.work, env=environment, **streams)


class Submission(Part):
    def address(self):
        with suppress(OSError):
            return (self.work / "job" / "addresses" / "client").read_text()

    def is_over(self):
        """Only status 75, or a signal, calls for the command to be given again."""
        return any(note.get("status") in (0, 1, 70) for note in notes_in(self.record / "commands"))

    def see_through(self):
        if not (self.record / "commands").exists():
            shutil.copytree(self.keys, self.work / "job" / "keys", dirs_exist_ok=True)
            for path in [*self.work.rglob("*"), self.work]:
                os.fsync(descriptor := os.open(path, os.O_RDONLY))
                os.close(descriptor)
        while not self.is_over():
            self._run_the_command()
            time.sleep(1)

    def _run_the_command(self):
        setup, name = self.job["setup"], time.time_ns()
        words = [*self.job["program"]["arguments"], "-n", setup["processes"], "--threads", setup["threads"]]
        words += ["--machines", setup["machines"], "--spares", setup["spares"]]
        words += ["--job", "job", "--output", "out", "--events", self.record / "events"]
        self.note("commands", name=name)
        with open(self.record / f"stdout-{name}", "w") as out, open(self.record / f"stderr-{name}", "w") as errors:
            command = self.launch("run", *words, stdout=out, stderr=errors)
        seen, looks = set(), 0
        while command.poll() is None:
            self._look_at_outputs(seen)
            if (looks := looks + 1) % 50 == 0:
                self._ask_for_status()
            time.sleep(0.02)
        self.note("commands", name=name, status=command.returncode)

    def _look_at_outputs(self, seen):
        for path in self.work.glob("out/[!.]*"):
            with suppress(FileNotFoundError):
                status = path.stat()
                if (stamp := (path.name, status.st_ino, status.st_size, status.st_mtime_ns)) not in seen:
                    seen.add(stamp)
                    self.note("files", name=path.name, digest=hashlib.sha256(path.read_bytes()).hexdigest())

    def _ask_for_status(self):
        with suppress(subprocess.SubprocessError):
            asked, words = time.time(), [TESSEL, "status", self.work / "job", "--json"]
            answer = subprocess.run(words, capture_output=True, check=True, timeout=2).stdout
            self.note("statuses", asked=asked, **json.loads(answer))


def submit(options, jobs):
    running = {}

    def answer():
        with socket.socket(type=socket.SOCK_DGRAM) as server:
            server.bind(("", options.port))
            while True:
                asked, sender = server.recvfrom(100)
                addresses = {seed: one.address() for seed, one in running.copy().items()}
                with suppress(OSError):
                    server.sendto(json.dumps([float(asked), time.time(), addresses]).encode(), sender)

    def see_through(job):
        if time.time() < options.until or (options.record / str(job["seed"])).exists():
            one = running[job["seed"]] = Submission(options, job)
            one.see_through()
            del running[job["seed"]]

    threading.Thread(target=answer, daemon=True).start()
    with ThreadPoolExecutor(options.jobs) as pool:
        list(pool.map(see_through, jobs))


class Loan(Part):
    """A machine, lent to one job."""

    def __init__(self, options, job):
        super().__init__(options, job)
        self.disk, self.node, self.started = Disk(self.record, self.work / "scratch"), None, 0
        shutil.copytree(self.keys, self.record / "job" / "keys", dirs_exist_ok=True)
        (self.record / "job" / "addresses").mkdir(exist_ok=True)
        (self.record / "trace").touch()

    def notice_end(self):
        if self.node and self.node.poll() is not None:
            self.note("nodes", status=self.node.returncode)
            self.node = None

    def keep_running(self, address):
        if self.node or time.monotonic() < self.started + 1:
            return
        (self.record / "job" / "addresses" / "client").write_text(address)
        probe = {
            "LD_PRELOAD": self.job["program"]["probe"],
            "PROBE_TRACE": self.record / "trace",
            "PROBE_PACE": self.job["setup"]["pace"],
            "PROBE_SCRATCH": self.disk.scratch,
            "PROBE_HISTORY": self.disk.histories[-1].directory,
        }
        words = ["node", "--join", self.record / "job", "--scratch", self.disk.scratch, "--name", f"m{self.options.index}"]
        words += ["--scratch", self.disk.scratch / SECOND_DISK] * self.job["setup"]["two_disks"]
        if racks := self.job["setup"]["racks"]:
            words += ["--failure-domain", racks[self.job["machines"].index(self.options.index)]]
        with open(self.record / "stderr", "a") as errors:
            self.node, self.started = self.launch(*words, environment=probe, stderr=errors), time.monotonic()


def _ask_the_submitter(options, line):
    """Notes how far its clock is ahead, and how long the answer took, which bounds the error."""
    with suppress(OSError):
        line.sendto(str(time.time()).encode(), (options.submitter, options.port))
        while True:
            asked, theirs, addresses = json.loads(line.recv(1 << 16))
            now = time.time()
            with open(options.record / "clock", "a") as file:
                print(json.dumps({"time": now, "took": now - asked, "ahead": theirs - (asked + now) / 2}), file=file)
            (options.record / "running").write_text(json.dumps(addresses))


def serve(options, jobs):
    mine, loans = {str(job["seed"]): job for job in jobs if options.index in job["machines"]}, {}
    with socket.socket(type=socket.SOCK_DGRAM) as line:
        line.settimeout(0.2)
        while True:
            _ask_the_submitter(options, line)
            for loan in loans.values():
                loan.notice_end()
            for seed, address in _running(options).items():
                if address and seed in mine:
                    loans[seed] = loans.get(seed) or Loan(options, mine[seed])
                    loans[seed].keep_running(address)


def _running(options):
    """As last heard, so that a machine can restart while the submitter is down."""
    with suppress(OSError, ValueError):
        return json.loads((options.record / "running").read_text())
    return {}


def spoil(options, random):
    for seed in _running(options):
        if Path(options.record, seed).exists():
            disk = Disk(options.record / seed, options.work / seed / "scratch")
            getattr(disk, options.harm)(*[] if options.harm.startswith("erase") else [random])
