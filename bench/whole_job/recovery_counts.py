"""Counts what one lost machine costs the main job: the bytes that a spare stores, and a survivor's syncs and messages."""

from __future__ import annotations

import os
import re
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "failures"))
from marked_job import MarkedJob

from support import TESSEL, Tessel, wait_until, yardstick

MACHINES = 8


class Call(NamedTuple):
    name: str
    file: str
    result: int


class Trace:
    def __init__(self, tessel: Tessel, pid: int, calls: str) -> None:
        self.log = tessel.directory / f"calls-of-{pid}"
        self.tracer = tessel.start_other("strace", "-f", "-ttt", "-y", "-z", "-s", "0", "-o", self.log, "-e", f"trace={calls}", "-p", pid)
        wait_until(lambda: "attached" in self.tracer.stderr)

    def calls(self, since: float, until: float) -> list[Call]:
        """It ends the trace."""
        self.tracer.process.terminate()
        self.tracer.wait(None)
        found = re.findall(r"^\d+ +([\d.]+) (\w+)\(\d+<([^>]*)>.*= (\d+)$", self.log.read_text(), re.M)
        return [Call(name, file, int(result)) for moment, name, file, result in found if since < float(moment) <= until]


def bytes_before_a_sync(calls: list[Call]) -> int:
    """Optional parts come after a file's first sync, and nothing waits for them."""
    synced, total = set(), 0
    for call in calls:
        if "sync" in call.name:
            synced.add(call.file)
        elif call.file not in synced:
            total += call.result
    return total


def count_recovery(tessel: Tessel) -> dict[str, float]:
    """A spare's bytes are given in saves: all that the lost machine wrote for one. Each message that a worker sends to another machine
    until its first iteration ends is counted as a hop, although many overlap."""
    tessel.environment["MARKS_SLEEP_MS"] = "20"
    inputs = yardstick.generate("grid", tessel.directory / "recovery-inputs", [80])
    job = MarkedJob(tessel, TESSEL, inputs, 1000, "-n", MACHINES, "--simulate-machines", MACHINES, "--spares", 2)
    job.wait_for_step(110)
    survivor, victim, *_ = (one for one in job.working_machines() if not one["coordinator"])
    spares = [Trace(tessel, one["pid"], "pwritev,fdatasync") for one in job.ask("status", "job")["machines"] if not one["workers"]]
    node, worker = Trace(tessel, survivor["pid"], "fsync,fdatasync"), Trace(tessel, survivor["workers"][0]["pid"], "sendmsg")
    lost = Trace(tessel, victim["pid"], "pwritev")
    earlier = len(job.events("saved"))
    saves = wait_until(lambda: len(since := job.events("saved")[earlier:]) > 4 and since)
    struck = time.time()
    os.killpg(victim["pid"], signal.SIGKILL)
    resumed, failed = (wait_until(lambda kind=kind: [one for one in job.events(kind) if one["time"] > struck])[0] for kind in ("resumed", "failed"))
    first = wait_until(lambda: [mark for mark in job.marks() if mark.what == "step" and mark.time > resumed["time"]])[0]
    a_save = sum(call.result for call in lost.calls(saves[0]["time"], saves[-1]["time"])) / (len(saves) - 1)
    counts = {"saves_to_a_spare": max(bytes_before_a_sync(spare.calls(struck, resumed["time"])) for spare in spares) / a_save,
              "syncs_a_recovery": len(node.calls(failed["time"], resumed["time"])),
              "hops_a_recovery": len(worker.calls(failed["time"], first.time))}
    tessel.kill_all()
    return counts


def time_recall(tessel: Tessel) -> dict[str, float]:
    """From a loss until the first iteration has ended again, in a job with next to no data: the calling of workers that stand by, and their
    sealing and planning. It has two machines, with a core for each worker, and the median of five losses is shared out among a machine's workers.
    That overstates larger machines, since part of it is the same for any number. It needs a quiet host."""
    workers = min(32, max(1, (len(os.sched_getaffinity(0)) - 4) // 2))
    tessel.environment.pop("MARKS_SLEEP_MS", None)
    inputs = yardstick.generate("rays", tessel.directory / "recall-inputs", [12])
    with Tessel(Path(tempfile.mkdtemp(dir=tessel.directory))) as own:
        job, times_s = MarkedJob(own, TESSEL, inputs, 100_000, "-n", 2 * workers, "--simulate-machines", 2, "--spares", 5), []
        for _ in range(5):
            job.wait_for_step(job.furthest() + 200)
            victim = next(one for one in job.working_machines() if not one["coordinator"])
            struck = time.time()
            os.killpg(victim["pid"], signal.SIGKILL)
            resumed = wait_until(lambda since=struck: [one for one in job.events("resumed") if one["time"] > since])[0]["time"]
            first = wait_until(lambda since=resumed: [mark for mark in job.marks() if mark.what == "step" and mark.time > since])[0]
            times_s.append(first.time - struck)
    return {"recall_s_a_worker": statistics.median(times_s) / workers}
