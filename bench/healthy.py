#!/usr/bin/python3
"""Shows that healthy jobs keep their machines: crowded ones, and ones whose work is uneven.

    bench/healthy.py INPUT_DIRECTORY [-n 1000] [--machines 15] [--seconds 60]

The input is the main job's. Each job has a spare, and runs twice: with all the machines on all the
cores, and with cores of their own, which is when their processors are compared. It prints the worst
that any gauge read above the median machine's, and fails if a machine was named or replaced.
"""

import argparse
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
from support import Tessel, events_in, wait_until, yardstick

# The first machine's tiles take nearly all the time, and only theirs change from save to save.
UNEVEN = """param machines = 1
let size = 4000000
var a: [0..size * machines] f64
[i in 0..size * machines] a = i
iterate k in 0..1000000 {
  [i in 0..size] a = sin(a + k) + cos(a)
  assert sum[0..size * machines](a) != 0.5
}
"""


def watch(tessel, command, machines, processes, own_cores, seconds):
    cores = sorted(os.sched_getaffinity(0))
    each = max(1, len(cores) // (machines + 1))
    here = ["--simulated", "--interface", "127.0.0.1"]
    layout = ["-n", processes, "--machines", machines, "--spares", 1]
    run = tessel.start(*command, *layout, *here, "--job", "job", "--events", "events")
    wait_until((tessel.directory / "job/addresses/client").exists, "the client")
    for number in range(machines + 1):
        share = ",".join(str(cores[(number * each + i) % len(cores)]) for i in range(each))
        words = ["--join", "job", "--name", f"m{number}", "--scratch", f"scratch/m{number}", *here]
        tessel.start("node", *words, prefix=["taskset", "-c", share] if own_cores else ())
    run.wait_for_event(tessel.directory / "events", "started", timeout=300)
    worst = {}
    for _ in range(seconds):
        time.sleep(1)
        status = tessel.status("job")
        readings = [machine["gauges"] for machine in status["machines"] if machine["workers"] and machine["gauges"]]
        for gauge in readings[0] if readings else ():
            values = [reading[gauge] for reading in readings]
            worst[gauge] = max(worst.get(gauge, 0), max(values) - statistics.median_low(values))
    tessel("stop", "job")
    alarms = [event for event in events_in(tessel.directory / "events") if event["event"] in ("straggler", "failed", "resumed")]
    print(f"  {status['iteration']} iterations;", ", ".join(f"{gauge} +{value:.2g}" for gauge, value in worst.items()))
    print(f"  alarms: {alarms or 'none'}", flush=True)
    return not alarms


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("input", type=lambda name: Path(name).resolve())
    parser.add_argument("-n", type=int, default=1000, help="processes of the main job")
    parser.add_argument("--machines", type=int, default=15)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--work", help="a directory on the disk that is to hold the checkpoints")
    args = parser.parse_args()
    healthy = True
    for job in "main", "uneven":
        for own_cores in False, True:
            with tempfile.TemporaryDirectory(dir=args.work) as directory, Tessel(directory) as tessel:
                uneven = ["run", tessel.write(UNEVEN), "--set", f"machines={args.machines}"]
                command = yardstick.command(args.input, "out", outer=10_000) if job == "main" else uneven
                processes = args.n if job == "main" else 4 * args.machines
                print(f"{job} job, {processes} processes, {'own' if own_cores else 'shared'} cores", flush=True)
                healthy &= watch(tessel, command, args.machines, processes, own_cores, args.seconds)
    sys.exit(not healthy)


if __name__ == "__main__":
    main()
