"""Counts what one lost machine costs the main job: the bytes that a spare stores, and a survivor's syncs and messages."""

from __future__ import annotations

import os
import re
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "failures"))
from marked_job import MarkedJob

from support import TESSEL, Tessel, wait_until, yardstick

MACHINES = 8


class Trace:
    def __init__(self, tessel: Tessel, pid: int, calls: str) -> None:
        self.log = tessel.directory / f"calls-of-{pid}"
        self.tracer = tessel.start_other("strace", "-f", "-ttt", "-s", "0", "-o", self.log, "-e", f"trace={calls}", "-p", pid)
        wait_until(lambda: "attached" in self.tracer.stderr)

    def results(self, call: str, since: float, until: float) -> list[int]:
        """It ends the trace."""
        self.tracer.process.terminate()
        self.tracer.wait(None)
        found = re.findall(rf"^\d+ +([\d.]+) (?:<\.\.\. )?\w*{call}.*= (\d+)$", self.log.read_text(), re.M)
        return [int(result) for moment, result in found if since < float(moment) <= until]


def count_recovery(tessel: Tessel) -> dict[str, float]:
    """A spare's bytes are given in saves: all that a machine writes for one. Each message that a worker sends to another machine
    until its first iteration ends is counted as a hop, although many overlap."""
    tessel.environment["MARKS_SLEEP_MS"] = "20"
    inputs = yardstick.generate("grid", tessel.directory / "recovery-inputs", [48])
    job = MarkedJob(tessel, TESSEL, inputs, 1000, "-n", MACHINES, "--simulate-machines", MACHINES, "--spares", 2)
    job.wait_for_step(110)
    survivor, victim, *_ = (one for one in job.working_machines() if not one["coordinator"])
    spares = [Trace(tessel, one["pid"], "pwritev") for one in job.ask("status", "job")["machines"] if not one["workers"]]
    node, worker = Trace(tessel, survivor["pid"], "fsync,fdatasync,pwritev"), Trace(tessel, survivor["workers"][0]["pid"], "sendmsg")
    earlier = len(job.events("saved"))
    saves = wait_until(lambda: len(since := job.events("saved")[earlier:]) > 4 and since)
    struck = time.time()
    os.killpg(victim["pid"], signal.SIGKILL)
    resumed, failed = (wait_until(lambda kind=kind: [one for one in job.events(kind) if one["time"] > struck])[0] for kind in ("resumed", "failed"))
    first = wait_until(lambda: [mark for mark in job.marks() if mark.what == "step" and mark.time > resumed["time"]])[0]
    a_save = sum(node.results("pwritev", saves[0]["time"], saves[-1]["time"])) / (len(saves) - 1)
    counts = {"saves_to_a_spare": max(sum(spare.results("pwritev", struck, resumed["time"])) for spare in spares) / a_save,
              "syncs_a_recovery": len(node.results("sync", failed["time"], resumed["time"])),
              "hops_a_recovery": len(worker.results("sendmsg", failed["time"], first.time))}
    tessel.kill_all()
    return counts
