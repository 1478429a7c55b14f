#!/usr/bin/python3
"""Times the main job's recovery: from a fault to the `resumed` event, when it computes again.

    bench/recovery.py INPUT_DIRECTORY [-n 32] [--machines 2] [--repeats 3] [FAULT...]

The input comes from bench/yardstick/generate.py. Each fault strikes a fresh job with one spare, once
it has saved twice. A machine that is cut off looks to the others like one that is frozen.
"""

import argparse
import os
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
from support import Tessel, events_in, wait_until, yardstick


def machine(machines, coordinator):
    return next(one for one in machines if one["coordinator"] == coordinator and (coordinator or one["workers"]))


def a_worker(machines):
    return machine(machines, coordinator=False)["workers"][0]["pid"]


FAULTS = {
    "killed-worker": lambda machines: os.kill(a_worker(machines), signal.SIGKILL),
    "killed-machine": lambda machines: os.killpg(machine(machines, False)["pid"], signal.SIGKILL),
    "killed-coordinator": lambda machines: os.killpg(machine(machines, True)["pid"], signal.SIGKILL),
    "frozen-worker": lambda machines: os.kill(a_worker(machines), signal.SIGSTOP),
    "frozen-machine": lambda machines: os.killpg(machine(machines, False)["pid"], signal.SIGSTOP),
    "frozen-coordinator": lambda machines: os.killpg(machine(machines, True)["pid"], signal.SIGSTOP),
}


def time_recovery(args, fault):
    with tempfile.TemporaryDirectory(dir=args.work) as directory, Tessel(directory) as tessel:
        events = Path(directory, "events")
        layout = ["-n", args.n, "--simulate-machines", args.machines, "--spares", 1]
        command = yardstick.command(args.input.resolve(), "out", outer=400)
        run = tessel.start(*command, *layout, "--job", "job", "--events", events)
        wait_until(lambda: len(events_in(events, "saved")) >= 2, "two saves")
        machines = tessel.status("job")["machines"]
        assert not events_in(events, "failed"), "a false alarm"
        struck = time.time()
        FAULTS[fault](machines)
        return run.wait_for_event(events, "resumed")["time"] - struck


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("input", type=Path)
    parser.add_argument("faults", nargs="*", default=list(FAULTS))
    parser.add_argument("-n", type=int, default=32, help="processes")
    parser.add_argument("--machines", type=int, default=2)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--work", help="a directory on the disk that is to hold the checkpoints")
    args = parser.parse_intermixed_args()
    for fault in args.faults:
        times = [time_recovery(args, fault) for _ in range(args.repeats)]
        print(f"{fault}: {statistics.median(times):.2f} s ({min(times):.2f}-{max(times):.2f})", flush=True)


if __name__ == "__main__":
    main()
