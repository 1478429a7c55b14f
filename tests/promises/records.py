"""The record of jobs on separate machines: packed where it was made, and read back for `checks.py`.

  SEED/submitter/   events, commands, stdout-*, stderr-*, statuses, files, and at last out/ and job/log
  SEED/mN.BIRTH/    history-*/ as in disks.py, trace, nodes, stderr; a replacement has another BIRTH

All times in it are by the submitter's clock.
"""

import io
import tarfile
from bisect import bisect
from itertools import groupby
from pathlib import Path
from types import SimpleNamespace

from promises.census import RecordedCensus
from promises.disks import Disk
from promises.programs import Program
from promises.weather import Setup
from promises.witnesses import notes_in
from promises.world import Command
from support import events_in


def pack_submitter(options, archive):
    """The outputs and the log are taken only now, so they must have outlasted every power cut."""
    for record in options.record.glob("[0-9]*"):
        archive.add(record, f"{record.name}/submitter")
        for name in "out", "job/log":
            if (path := options.work / record.name / name).exists():
                archive.add(path, f"{record.name}/submitter/{name}")


def submitters_clock(readings):
    """Returns what moves a time, in nanoseconds, to the submitter's clock. Clocks drift by a millisecond
    in 40 s, so it follows the quickest reading of every ten seconds, along straight lines that keep times in order."""
    limit = 2 * min(one["took"] for one in readings)
    spans = groupby((one for one in readings if one["took"] <= limit), lambda one: one["time"] // 10)
    best = [min(span, key=lambda one: one["took"]) for _, span in spans]
    times = [one["time"] for one in best]

    def move(nanoseconds):
        at = bisect(times, nanoseconds / 1e9)
        before, after = best[max(at - 1, 0)], best[min(at, len(best) - 1)]
        share = 0 if before is after else (nanoseconds / 1e9 - before["time"]) / (after["time"] - before["time"])
        return nanoseconds + round(1e9 * (before["ahead"] + share * (after["ahead"] - before["ahead"])))

    return move


def pack_machine(options, archive):
    readings = notes_in(options.record / "clock")
    move = submitters_clock(readings)
    for record in options.record.glob("[0-9]*"):
        home = f"{record.name}/m{options.index}.{readings[0]['time']:.0f}"
        for path in sorted(record.glob("history-*/[!.]*"), key=lambda path: path.name.split(" ")[2:]):
            began, ended, rest = path.name.split(" ", 2)
            archive.add(path, f"{home}/{path.parent.name}/{move(int(began))} {move(int(ended))} {rest}")
        for path in [*record.glob("history-*"), *record.glob("nodes"), *record.glob("stderr")]:
            archive.add(path, f"{home}/{path.name}", recursive=False)
        trace = "".join(f"{pid} {done} {move(time)}\n" for pid, done, time in _read_trace(record)).encode()
        entry = tarfile.TarInfo(f"{home}/trace")
        entry.size = len(trace)
        archive.addfile(entry, io.BytesIO(trace))


def _read_trace(directory):
    return [tuple(map(int, line.split()[:3])) for line in (directory / "trace").read_text().split("\n")[:-1]]


class Record:
    """Answers the checks as a `World` does."""

    went_back = None

    def __init__(self, directory, job):
        self.directory = directory / "submitter"
        self.setup, self.program = Setup(**job["setup"]), Program(**job["program"])
        self.verified, self.most_lost = 0, 0
        self.homes = sorted(directory.glob("m*"))
        self.machines = [SimpleNamespace(name=home.stem, disk=Disk(home, home / "none")) for home in self.homes]
        if racks := self.setup.racks:
            self.setup.racks = "".join(racks[job["machines"].index(int(home.stem[1:]))] for home in self.homes)
        self.statuses = notes_in(self.directory / "statuses")
        self.seen_files = {(note["name"], note["digest"]) for note in notes_in(self.directory / "files")}
        notes = notes_in(self.directory / "commands")
        ends = zip(notes, [*notes[1:], {"time": float("inf")}])  # One command is given at a time.
        self.commands = [self._command(note, end) for note, end in ends if "status" not in note]
        self.census = RecordedCensus(self)
        steps = sorted((time, number << 32 | pid, done)
                       for number, home in enumerate(self.homes) for pid, done, time in _read_trace(home))
        (self.directory / "trace").write_text("".join(f"{pid} {done} {time}\n" for time, pid, done in steps))

    def _command(self, note, end):
        """It has no status if it died with its machine."""
        texts = {name: Path(self.directory, f"{name}-{note['name']}").read_text() for name in ("stdout", "stderr")}
        running = SimpleNamespace(process=SimpleNamespace(poll=lambda: end.get("status")), **texts)
        return Command(running, self.setup.processes, note["time"], {self.program.status, -9}, ended=end["time"])

    def events(self, name=None):
        return events_in(self.directory / "events", name)

    def finished(self):
        return self.commands[-1].running.process.poll() == self.program.status


def goes_on(record):
    if not record.finished():
        yield f"the job did not finish: {record.events()[-1:]}"


def nodes_end_well(record):
    for home in record.homes:
        for note in notes_in(home / "nodes"):
            if note["status"] not in (0, 75, -9, record.program.status):
                yield f"the node {home.name} ended with {note['status']}: {(home / 'stderr').read_text()[-300:]}"
