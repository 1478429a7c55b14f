#!/usr/bin/python3
"""Runs the whole main job with 1,000 processes as 20 machines on this host, and kills one midway.

    bench/thousand.py INPUT_DIRECTORY [--outer 40]

It prints the time to a first statement, the workers' proportional memory, and the time from the kill
to computing again. The files must be byte for byte those of a run with a process for each core, and
pass check.py. With the `latency` shape it takes about five minutes on 32 cores.
"""

import argparse
import os
import re
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
from support import Tessel, events_in, files_in, wait_until, yardstick

PROCESSES = 1000
LAYOUT = ["-n", PROCESSES, "--simulate-machines", 20, "--spares", 1]


def time_first_statement(tessel, job):
    began = time.monotonic()
    run = tessel.start("run", tessel.write('print("here");'), *LAYOUT, "--job", job)
    wait_until(lambda: run.stdout, "the first line")
    seconds = time.monotonic() - began
    run.wait()
    return seconds


def proportional_megabytes(pid):
    return int(re.search(r"Pss:\s+(\d+)", Path(f"/proc/{pid}/smaps_rollup").read_text())[1]) * 1024 / 1e6


def run_with_a_kill(tessel, args):
    events = tessel.directory / "events"
    run = tessel.start(*yardstick.command(args.input, "out", args.outer), *LAYOUT, "--job", "job", "--events", events)
    run.wait_for_event(events, "saved", lambda event: event["iteration"] >= 100 * args.outer, timeout=3600)
    machines = [machine for machine in tessel.status("job")["machines"] if machine["workers"]]
    memory = [proportional_megabytes(worker["pid"]) for machine in machines for worker in machine["workers"]]
    print(f"proportional memory, data included: mean {statistics.mean(memory):.1f} MB, most {max(memory):.1f} MB")

    killed = time.time()
    os.killpg(machines[len(machines) // 2]["pid"], signal.SIGKILL)
    resumed = run.wait_for_event(events, "resumed")
    print(f"computing again from iteration {resumed['iteration']} after {resumed['time'] - killed:.2f} s", flush=True)
    run.wait(timeout=3600)
    (failed,), (finished,) = events_in(events, "failed"), events_in(events, "finished")
    print(f"one failure: {failed['what']}\n{200 * args.outer} iterations in {finished['total_s']:.1f} s", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("input", type=lambda name: Path(name).resolve())
    parser.add_argument("--outer", type=int, default=40)
    parser.add_argument("--work", help="a directory on the disk that is to hold the checkpoints")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=args.work) as directory, Tessel(directory) as tessel:
        first, *cached = (time_first_statement(tessel, f"start-{number}") for number in range(4))
        print(f"first statement: {statistics.median(cached):.2f} s ({min(cached):.2f}-{max(cached):.2f}); {first:.2f} s the first time")
        run_with_a_kill(tessel, args)
        tessel(*yardstick.command(args.input, "expected", args.outer), "--tiles", PROCESSES, timeout=3600)
        assert files_in(tessel.directory / "out") == files_in(tessel.directory / "expected")
        yardstick.check(args.input, tessel.directory / "out", args.outer, replay=True)
        print("the files are those of an undisturbed run, and pass check.py against its own replay of the job")


if __name__ == "__main__":
    main()
