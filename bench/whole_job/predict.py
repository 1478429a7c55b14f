#!/usr/bin/python3
"""Predicts the main job's whole command on any number of machines, term by term, each beside its limit.

    bench/whole_job/predict.py                                   the typical job, on 2,000 machines
    bench/whole_job/predict.py --counts FILE --machines 96 --link-gb-s 12 --latency-us 2

It counts what the build at hand does in small jobs (counts.py), and replays an iteration from the layout at the full size
(iteration.py). The options are all that is assumed. A limit is what the same hardware would allow a perfect system.
It needs strace, and build/tests/count_balance. The kernels are taken to be cached.
"""

from __future__ import annotations

import argparse
import dataclasses
import json
import math
import sys
import tempfile
from pathlib import Path
from typing import Any, NamedTuple

sys.path.extend(str(Path(__file__).resolve().parents[2] / folder) for folder in ("bench", "bench/real_size", "tests"))
import noise
from counts import count_control, count_files, count_saves
from iteration import INSTALMENTS, Machine, Noise, Replay, lay_out
from rays import NONZEROS_A_CELL, Survey
from recovery_counts import MACHINES, count_recovery, time_recall
from support import Tessel

BYTES_A_NONZERO = 12  # In the file.
SENT_BYTES_A_NONZERO = 16  # To place it: bench/real_size/run.py.
FULLEST = 5  # The nonzeros of the fullest tile or machine, over the mean: docs/scaling.md.
MOST_STREAMS = 512  # Writers of a file, unless there are more machines: `streams_for` in data/dense/file_order.cpp.
MOST_LOST = 50  # Iterations, by promise 3. A histogram is made as often.
MOST_SILENCE_S = 5  # Accounts::patience_s
PASSES, FAN_OUT = 11, 32  # A recovery's orders and reports, each of which passes along the tree of machines.


@dataclasses.dataclass
class Assumed:
    machines: int = 2000
    workers: int = 32  # On each.
    cells_a_machine: float = 1e7
    iterations: int = 8000
    swept_bytes_a_cell: float = 64
    memory_gb_s: float = 170
    link_gb_s: float = 3
    latency_us: float = 50
    clock_spread_ms: float = 10
    disk_gb_s: float = 2
    sync_ms: float = 1
    files_gb_s: float = 50  # Of the shared file system, if a file is striped over all its servers.
    requests_a_s: float = 50_000
    launch_s: float = 1  # Until the launcher has started the nodes.
    restart_s: float = 0.3  # For a machine to start its workers, and for those to connect.
    handling_us: float = 50  # Of one message, by the process that gets it.
    loaded_gb_s: float = 0.65  # By one worker, from a checkpoint: journal/survivors-keep-their-processes.md.
    placed_nonzeros_a_s: float = 1e7  # By one worker: docs/scaling.md.
    histogram_ms: float = 6

    def survey(self, machines: int) -> Survey:
        return Survey.typical(round((self.cells_a_machine * machines) ** (1 / 3)))

    @property
    def sweep_s(self) -> float:
        return self.cells_a_machine * self.swept_bytes_a_cell / (1e9 * self.memory_gb_s)

    def replay(self, machines: list[Machine], counts: dict[str, Any]) -> float:
        stray = Noise(len(counts["stray_stretches_s"]) / noise.SECONDS, counts["stray_stretches_s"])
        seconds = Replay(machines, self.sweep_s, 1e9 * self.link_gb_s, self.latency_us / 1e6, stray).seconds_an_iteration()
        # What the nodes do in step holds up each iteration that meets it on any machine.
        return seconds + counts["node_s_in_step_a_s"] * (seconds + self.clock_spread_ms / 1e3)


class Term(NamedTuple):
    name: str
    seconds: float
    limit: float
    why: str


def with_saves(iteration_s: float, save_s: float) -> float:
    """An iteration, if a disk needs `save_s` for a save: journal/the-disk.md. At the end of a pass only the model is saved."""
    trips, share_at_the_end = 200, 54.7 / 130.5

    def held_s(*intervals: int) -> float:
        """If these follow one another throughout a pass."""
        leads = [MOST_LOST - interval for interval in intervals] * (trips // sum(intervals))
        lengths_s = [save_s] * (len(leads) - 1) + [share_at_the_end * save_s]
        return sum(max(0, length_s - lead * iteration_s) for length_s, lead in zip(lengths_s, leads))

    alternating = (held_s(MOST_LOST - longer, longer) for longer in range(MOST_LOST // 2, MOST_LOST))  # Pacer::cheapest_interval
    return iteration_s + min(held_s(MOST_LOST), *alternating) / trips


class Model:
    def __init__(self, site: Assumed, counts: dict[str, Any], machines: list[Machine]) -> None:
        self.site, self.counts = site, counts
        self.cells = site.cells_a_machine * site.machines
        self.iteration_s = site.replay(machines, counts)
        self.saved_bytes = counts["saved_bytes_a_cell"] * max(machine.cells for machine in machines)
        # Half of what a machine writes comes over its link.
        self.save_s = self.saved_bytes / (1e9 * min(site.disk_gb_s, 2 * site.link_gb_s)) + counts["syncs_a_save"] * site.sync_ms / 1e3

    def requests(self, place: str) -> float:
        name = f"requests_for_{place}"
        workers, each = self.site.machines * self.site.workers, self.counts[f"{name}_a_worker"]
        if place == "outputs":  # In the small jobs each further worker is a further writer.
            workers, each = min(workers, max(self.site.machines, MOST_STREAMS)), each + self.counts["probes_a_writer"]
        return workers * each + self.site.machines * self.counts[f"{name}_a_machine"]

    def reading(self) -> Term:
        site, nonzeros, readings = self.site, NONZEROS_A_CELL * self.cells, self.counts["input_readings"]
        once_s = BYTES_A_NONZERO * nonzeros / (1e9 * site.files_gb_s)
        fullest = FULLEST * nonzeros / site.machines
        placing_s = fullest / site.workers / site.placed_nonzeros_a_s + fullest * SENT_BYTES_A_NONZERO / (1e9 * site.link_gb_s)
        return Term("reading", readings * once_s + placing_s, once_s,
                    f"{BYTES_A_NONZERO * nonzeros / 1e9:.3g} GB, {readings:.2f} times; placing takes {placing_s:.1f} s")

    def command(self) -> list[Term]:
        site, counts = self.site, self.counts
        requests = self.requests("inputs") + self.requests("outputs")
        joining_s = counts["start_s_a_machine"] + counts["requests_of_a_starting_node"] / site.requests_a_s
        written_s = 8 * self.cells / (1e9 * site.files_gb_s)
        histograms_s = site.iterations / MOST_LOST * site.histogram_ms / 1e3
        return [
            Term("start", site.launch_s + site.restart_s + site.machines * joining_s, site.launch_s,
                 f"{1e3 * counts['start_s_a_machine']:.2f} ms of the coordinator and {counts['requests_of_a_starting_node']:.0f} requests for each machine"),
            Term("opens", requests / site.requests_a_s, 0, f"{requests / site.machines:.3g} requests for each machine"),
            self.reading(),
            Term("iterations", site.iterations * self.iteration_s + histograms_s, site.iterations * site.sweep_s,
                 f"{1e3 * self.iteration_s:.2f} ms each, and {histograms_s:.1f} s of histograms"),
            Term("saves", site.iterations * (with_saves(self.iteration_s, self.save_s) - self.iteration_s), 0,
                 f"{self.saved_bytes / 1e6:.0f} MB and {counts['syncs_a_save']:.2g} syncs on the fullest machine, in {1e3 * self.save_s:.0f} ms"),
            Term("writing", (1 + counts["output_readings"]) * written_s, written_s,
                 f"{8 * self.cells / 1e9:.3g} GB, of which {counts['output_readings']:.0%} is read back"),
        ]

    def recovery(self) -> list[Term]:
        """From a machine that falls silent. The job has kept its operator by then."""
        site, counts = self.site, self.counts
        link, disk = 1e9 * site.link_gb_s, 1e9 * site.disk_gb_s
        hops = counts["hops_a_recovery"] * math.log(site.machines * site.workers, MACHINES) + PASSES * math.ceil(math.log(site.machines, FAN_OUT))
        # Survivors read as much as the spare stores, to check their copies.
        copies, operator = counts["saves_to_a_spare"] * self.saved_bytes, FULLEST * BYTES_A_NONZERO * NONZEROS_A_CELL * site.cells_a_machine
        loading_s = (copies / 2 + operator) / (1e9 * site.workers * site.loaded_gb_s)
        return [
            Term("noticing", min(MOST_SILENCE_S, max(counts["silence_s"], self.reading().seconds / 4)), 0.3, "as timed here, or a quarter of the set-up"),
            Term("regrouping", site.machines * counts["recovery_s_a_machine"], 0,
                 f"{1e3 * counts['recovery_s_a_machine']:.2f} ms of the coordinator for each machine"),
            Term("recalling", site.workers * counts["recall_s_a_worker"], 0, f"{1e3 * counts['recall_s_a_worker']:.1f} ms for each of a machine's workers, as timed here"),
            Term("waiting", hops * (site.latency_us + site.handling_us) / 1e6 + counts["syncs_a_recovery"] * site.sync_ms / 1e3, 0,
                 f"{hops:.0f} hops and {counts['syncs_a_recovery']:.0f} syncs"),
            Term("restoring", (copies + operator) / min(link, disk) + loading_s, self.saved_bytes / 2 / link,
                 f"{copies / 1e6:.0f} MB of copies and {operator / 1e6:.0f} MB of the fullest operator go to the spare"),
            Term("repeating", MOST_LOST * 3 / 4 * with_saves(self.iteration_s, self.save_s), 0, "three quarters of the most that may be lost"),
        ]


def show(title: str, terms: list[Term]) -> float:
    total = Term("in all", sum(term.seconds for term in terms), sum(term.limit for term in terms), "")
    print(f"\n{title:24}{'seconds':>9}{'limit':>9}")
    for term in [*terms, total]:
        print(f"  {term.name:22}{term.seconds:9.1f}{term.limit:9.1f}   {term.why}")
    return total.seconds


def counts_of_build(kept: Path | None) -> dict[str, Any]:
    if kept and kept.exists():
        return json.loads(kept.read_text())
    with tempfile.TemporaryDirectory() as directory, Tessel(directory) as tessel:
        counts = count_files(tessel) | count_saves(tessel) | count_control(tessel) | count_recovery(tessel) | time_recall(tessel) | noise.count_noise(tessel)
    if kept:
        kept.write_text(json.dumps(counts, indent=1))
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--counts", type=Path, help="keeps the build's counts in this file, or takes them from it")
    for field in dataclasses.fields(Assumed):
        kind = int if field.type == "int" else float
        parser.add_argument("--" + field.name.replace("_", "-"), type=kind, default=field.default, metavar=f"{field.default:g}")
    options = vars(parser.parse_args())
    counts = counts_of_build(options.pop("counts"))
    site = Assumed(**options)
    machines = lay_out(site.survey(site.machines), site.machines, site.workers)
    model = Model(site, counts, machines)

    show("The whole command", model.command())
    lost_s = show("A recovery", model.recovery())
    halo = sum(machine.bytes_sent("halo") for machine in machines)
    late = sum(size for machine in machines for _, size in machine.sends.get(("halo", INSTALMENTS - 1), ()))
    few = site.replay(lay_out(site.survey(4), 4, site.workers), counts)
    print(f"\nWith a machine lost each minute, the job keeps {max(0, 1 - lost_s / 60):.0%} of its speed.")
    print(f"Losing the coordinator takes {site.machines * (counts['takeover_s_a_machine'] - counts['recovery_s_a_machine']):.1f} s more.")
    print(f"Without saves, {site.machines} machines have {few / model.iteration_s:.0%} of the efficiency of 4.")
    if halo:
        print(f"{1 - late / halo:.0%} of the halo leaves while the sweep runs.")


if __name__ == "__main__":
    main()
