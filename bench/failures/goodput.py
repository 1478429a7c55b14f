#!/usr/bin/python3
"""The share of its speed that the main job keeps in the minute after each kind of failure.

    bench/failures/goodput.py [KIND ...] [--runs 3] [--jobs 4]

Each run has its own six working machines and three spares, in three racks. An iteration is mostly 30 ms of sleep, so a run needs about
one core. Speed is the rate of new iterations from the first fault to a minute later, over the rate in the 15 s before; `none` shows the noise.
A host whose load changes moves that ratio. So each run also gives the seconds in which the job stood or repeated: gaps of over five iterations.
The exit status is 0 if every run gives the bytes of one process, and every median meets its target. TESSEL names another build.
"""

import argparse
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

from paced_site import Machine, Site, Tessel, prepare

from support import files_in

Fault = Callable[[Site], None]
Deed = Callable[[Machine], None]
CALM_S = 15


class Kind(NamedTuple):
    target: float
    fault: Fault
    site: dict[str, Any] = {}


class Run(NamedTuple):
    speed: float
    restarts: int
    stood_s: float
    is_right: bool


def once(deed: Deed) -> Fault:
    return lambda site: deed(site.strike())


def spells(ill_s: float, well_s: float, fall_ill: Deed, get_well: Deed) -> Fault:
    def fault(site: Site) -> None:
        victim = site.strike()
        while site.is_in_minute():
            fall_ill(victim)
            time.sleep(ill_s)
            get_well(victim)
            time.sleep(well_s)

    return fault


def freeze(machine: Machine) -> None:
    machine.signal(signal.SIGSTOP)


def thaw(machine: Machine) -> None:
    machine.signal(signal.SIGCONT)


def freeze_disk(machine: Machine) -> None:
    machine.run(f"mountpoint -q {machine.disk} && fsfreeze -f {machine.disk}")


def thaw_disk(machine: Machine) -> None:
    machine.run(f"fsfreeze -u {machine.disk} || true")


def kill_every_five_seconds(site: Site) -> None:
    while site.is_in_minute():
        site.strike().kill()
        site.wait(5)


def cut_the_coordinators_power(site: Site) -> None:
    site.strike()
    site.roles()[0].cut_power()


def cut_a_racks_power(site: Site) -> None:
    rack = site.strike().rack
    for machine in site.machines:
        if machine.rack == rack:
            machine.cut_power()


def lose_a_spare_too(site: Site) -> None:
    spare = site.roles()[2][0]
    site.strike().cut_power()
    site.wait(4)
    spare.cut_power()


def switch_spares_off(site: Site) -> None:
    for spare in site.roles()[2][:3]:
        spare.cut_power()
    site.wait(40)
    site.strike()


def keep_killing_workers(site: Site) -> None:
    victim = site.strike()
    while site.is_in_minute():
        workers = victim.workers()
        site.wait(0.5)
        for pid in workers:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)


def die_whenever_at_work(site: Site) -> None:
    """Other machines are killed too, so that it has chances to be seated again."""
    lemon, next_kill = site.strike(), time.time() + 15
    while site.is_in_minute():
        if lemon.workers():
            site.wait(3 if site.events("failed") else 0)
            recoveries = len(site.events("resumed"))
            lemon.cut_power()
            site.wait(20, lambda before=recoveries: len(site.events("resumed")) > before)
            lemon.plug_in()
            lemon.away_until = 0
        elif time.time() > next_kill:
            site.strike().kill()
            next_kill = time.time() + 15
        site.wait(0.2)


def kill_while_the_server_hangs(site: Site) -> None:
    victim = site.strike()
    site.server.signal(signal.SIGSTOP)
    time.sleep(2)
    victim.kill(away_s=40)
    time.sleep(38)
    site.server.signal(signal.SIGCONT)


def unmount(site: Site) -> None:
    site.strike()
    for words in ["mount", "-t", "tmpfs", "-o", "ro", "none"], ["umount"]:
        for prefix in [site.hub] + [machine.prefix for machine in site.machines]:
            subprocess.run([*prefix, *words, site.share], check=True)
        site.wait(10)


KINDS = {
    "none": Kind(0.96, once(lambda _: None)),
    "kill": Kind(0.96, once(Machine.kill)),
    "power": Kind(0.96, once(Machine.cut_power)),
    "power-coordinator": Kind(0.96, cut_the_coordinators_power),
    "freeze": Kind(0.96, once(freeze)),
    "kill-5s": Kind(0.9, kill_every_five_seconds),
    "rack": Kind(0.9, cut_a_racks_power),
    "second-loss": Kind(0.9, lose_a_spare_too),
    "dead-spares": Kind(0.9, switch_spares_off, {"spares": 6}),
    "half-speed": Kind(0.9, spells(0.05, 0.05, freeze, thaw)),
    "tenth-speed": Kind(0.9, spells(0.09, 0.01, freeze, thaw)),
    "slow-memory": Kind(0.9, once(lambda machine: (machine.folder / "sluggish").touch())),
    "flap-freeze": Kind(0.9, spells(4, 8, freeze, thaw)),
    "flap-link": Kind(0.9, spells(2, 8, Machine.unplug, Machine.plug_in)),
    "narrow-link": Kind(0.9, once(lambda machine: machine.site.spaces.narrow(machine.name, 5))),
    "slow-disk": Kind(0.9, spells(1.8, 0.2, freeze_disk, thaw_disk), {"has_disks": True}),
    "stalling-disk": Kind(0.9, spells(5, 10, freeze_disk, thaw_disk), {"has_disks": True}),
    "hung-disk": Kind(0.9, once(freeze_disk), {"has_disks": True}),
    "oom-killer": Kind(0.9, keep_killing_workers),
    "file-server-kill": Kind(0.9, kill_while_the_server_hangs, {"has_server": True}),
    "unmount": Kind(0.9, unmount),
    "hung-worker": Kind(0.75, once(lambda machine: (machine.folder / "hung").touch())),
    "lemon": Kind(0.75, die_whenever_at_work),
    "no-spare-resize": Kind(0.6, once(lambda machine: machine.kill(away_s=30)), {"spares": 0, "options": ("--allow-resize",)}),
}


def measure(prepared: Path, name: str) -> Run:
    with tempfile.TemporaryDirectory(dir=prepared) as directory, Tessel(directory) as tessel:
        site = Site(tessel, prepared, **KINDS[name].site)
        try:
            site.wait(180, site.first_ends)
            site.wait(CALM_S + 1)
            KINDS[name].fault(site)
            site.wait(60, lambda: not site.is_in_minute())
            ends, restarts = site.first_ends(), len(site.events("resumed"))
            for machine in site.machines:
                (machine.folder / "hurried").touch()
            site.wait(300, (site.outputs / "model.npy").exists)
        finally:
            for machine in site.machines if site.has_disks else []:
                thaw_disk(machine)
        before = sum(site.struck - CALM_S < end <= site.struck for end in ends) / CALM_S
        after = sum(site.struck < end <= site.struck + 60 for end in ends) / 60
        is_done = site.command.wait(None).returncode == 0
        gaps = [end - start for start, end in pairwise(ends) if site.struck < end <= site.struck + 60]
        return Run(after / before, restarts, sum(gap for gap in gaps if gap > 5 / before), is_done and files_in(site.outputs) == files_in(prepared / "expected"))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("kinds", nargs="*", metavar="KIND", help=f"by default all: {', '.join(KINDS)}")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=4, help="runs at once")
    args = parser.parse_args()
    if unknown := set(args.kinds) - set(KINDS):
        parser.error(f"no such kind: {', '.join(sorted(unknown))}")
    has_failed = False
    with tempfile.TemporaryDirectory() as prepared, Tessel(prepared) as tessel, ProcessPoolExecutor(args.jobs) as pool:
        prepare(tessel)
        coming = {name: [pool.submit(measure, Path(prepared), name) for _ in range(args.runs)] for name in args.kinds or KINDS}
        print("| Failure | Target | Median | Each run, with its restarts and seconds stood | Bytes |\n|---|--:|--:|---|---|")
        for name, futures in coming.items():
            runs = [future.result() for future in futures]
            median, is_right = statistics.median(run.speed for run in runs), all(run.is_right for run in runs)
            has_failed |= median < KINDS[name].target or not is_right
            each = ", ".join(f"{run.speed:.0%} ({run.restarts}, {run.stood_s:.1f})" for run in runs)
            print(f"| {name} | {KINDS[name].target:.0%} | {median:.0%} | {each} | {'equal' if is_right else 'WRONG OR MISSING'} |", flush=True)
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
