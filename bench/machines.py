#!/usr/bin/python3
"""Times Tessel and its MPI rivals on separate machines that share no file system.

Start the same command on every machine, by any launcher, changing only --index. Each machine then
goes through the same list of runs. Machine 0 submits the jobs and prints a JSON line for each run.
The others ask it only for the address that a run meets at, which is also the signal to start.

A run is SIDE:SHAPE:OUTER:INNER, where SIDE is `tessel` or `mpi`; or SIDE:reductions:VALUES:REPEATS.
Reductions are timed by printed lines, which arrive up to 0.1 s late, so repeat them for seconds.
Add :off for no checkpoints. Tessel's outputs are hashed, to compare with a checked run on one
machine with as many tiles. The rivals must be built for MPICH; see yardstick/README.md.
"""

import argparse
import hashlib
import json
import os
import shutil
import socket
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

HERE = Path(__file__).resolve().parent


def start(*words, **options):
    return subprocess.Popen([str(word) for word in words], text=True, **options)


class Meeting:
    """Machine 0 waits for all the others, and then tells them one address."""

    def __init__(self, args):
        self.args, self.guests = args, []
        if args.index == 0:
            self.server = socket.create_server((args.leader, args.port), backlog=args.machines)

    def gather(self):
        self.guests = [self.server.accept()[0] for _ in range(self.args.machines - 1)]

    def announce(self, address):
        for guest in self.guests:
            with guest:
                guest.sendall(address.encode())
        return address

    def attend(self):
        for _ in range(600):
            try:
                with socket.create_connection((self.args.leader, self.args.port)) as leader:
                    return leader.makefile().read()
            except OSError:
                time.sleep(0.2)
        sys.exit("machine 0 does not answer")


class Run:
    def __init__(self, args, number, text):
        self.args, self.text = args, text
        self.side, self.shape, self.first, self.second, *rest = text.split(":")
        self.saves = rest != ["off"] and self.shape != "reductions"
        self.home = args.work / f"{args.name}-{number}"
        self.inputs, self.outputs = args.inputs / self.shape, self.home / "out"
        self.processes = (args.machines - args.spares) * args.each
        self.outputs.mkdir(parents=True, exist_ok=True)

    def tessel_program(self):
        if self.shape == "reductions":
            settings = [f"n={int(self.first) * self.processes}", f"repeats={self.second}", "batches=3"]
            settings.append(f"histogram_repeats={self.second}")
            return [HERE / "reductions.tsl", *(f"--set={setting}" for setting in settings)]
        files = ["--input", self.inputs, "--params", self.inputs / "params.json"]
        counts = ["--set", f"outer={self.first}", "--set", f"inner={self.second}"]
        return [HERE.parent / "examples" / "tomography.tsl", *files, *counts]

    def tessel(self, meeting):
        args, job = self.args, self.home / "job"
        network = ["--interface", args.interface, "--ports", args.ports]
        address = job / "addresses" / "client"
        address.parent.mkdir(parents=True, exist_ok=True)
        address.unlink(missing_ok=True)
        shutil.copytree(args.keys, job / "keys", dirs_exist_ok=True)
        node = [args.tessel, "node", "--join", job, "--scratch", self.home / "scratch", *network]
        if args.index:
            address.write_text(meeting.attend())
            return start(*node).wait()

        events = args.results / f"{self.home.name}.events"
        client = start(
            *[args.tessel, "run", *self.tessel_program(), "-n", self.processes, "--job", job, *network],
            *["--machines", args.machines - args.spares, "--spares", args.spares, "--output", self.outputs],
            *["--checkpoint", "on" if self.saves else "off", "--events", events, *args.also.split()],
            stdout=subprocess.PIPE,
        )
        while not address.exists() and client.poll() is None:
            time.sleep(0.005)
        meeting.announce(address.read_text())
        own = start(*node)
        arrivals = defaultdict(list)
        for line in client.stdout:
            arrivals[line.split()[0]].append((time.monotonic(), line))
        figures = {"status": client.wait(), "ended": time.monotonic()}
        own.wait()
        figures |= json.loads(events.read_text().splitlines()[-1])
        figures["files"] = hashlib.sha256(b"".join(map(Path.read_bytes, sorted(self.outputs.iterdir())))).hexdigest()
        return figures | (self.reduction_times(arrivals) if self.shape == "reductions" else {})

    def reduction_times(self, arrivals):
        times = {}
        for name, lines in arrivals.items():
            gap = statistics.median(after[0] - before[0] for before, after in zip(lines, lines[1:]))
            times[name] = {"microseconds": round(1e6 * gap / int(self.second)), "result": lines[-1][1][:100]}
        return times

    def mpi(self, meeting):
        args = self.args
        if args.index:
            address = meeting.attend()
        else:
            server = [HERE / "yardstick" / "pmi_server.py", self.processes, "--bind", args.leader, "--port", args.port + 1]
            server = start(*server, stdout=subprocess.PIPE)
            address = meeting.announce(server.stdout.readline().strip().partition("=")[2])
        if self.shape == "reductions":
            words = [args.rivals / "reductions_mpi", self.first, "--repeats", self.second]
        else:
            words = [args.rivals / "tomography_mpi", self.inputs, self.outputs, "--outer", self.first, "--inner", self.second]
            words += ["--checkpoint", self.home / "scratch"] if self.saves else []
            (self.home / "scratch").mkdir(exist_ok=True)
        network = {"UCX_TLS": "tcp,self,sm", "UCX_NET_DEVICES": args.interface, "UCX_TCP_PORT_RANGE": args.ports}
        ranks = [
            start(*words, env=os.environ | network | {"PMI_PORT": address, "PMI_ID": str(rank)}, stdout=subprocess.PIPE)
            for rank in range(args.index * args.each, (args.index + 1) * args.each)
        ]
        printed = [rank.communicate()[0] for rank in ranks][0]
        figures = {"status": ranks[0].returncode, "ended": time.monotonic()}
        if args.index == 0:
            server.kill()
        return figures | {"printed": [json.loads(line) for line in printed.splitlines() if line.startswith("{")]}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("runs", nargs="+")
    for name in "index", "machines":
        parser.add_argument(f"--{name}", type=int, required=True)
    parser.add_argument("--spares", type=int, default=0, help="of the machines; only for Tessel's runs")
    parser.add_argument("--each", type=int, default=1, help="processes on a machine")
    parser.add_argument("--leader", required=True, help="machine 0's address")
    parser.add_argument("--port", type=int, default=11000, help="this and the next are machine 0's")
    parser.add_argument("--interface", required=True)
    parser.add_argument("--ports", default="12000-12999")
    parser.add_argument("--name", required=True, help="the same name resumes Tessel's jobs")
    parser.add_argument("--also", default="", help="more options for `tessel run`")
    parser.add_argument("--keys", type=Path, required=True, help="the same on all: keys/ of any job")
    parser.add_argument("--inputs", type=Path, required=True, help="has a folder for each shape")
    parser.add_argument("--rivals", type=Path, required=True, help="has the MPI programs")
    parser.add_argument("--work", type=Path, required=True, help="on a local disk")
    parser.add_argument("--results", type=Path, required=True, help="for Tessel's events")
    parser.add_argument("--tessel", default=HERE.parent / "build/bin/tessel")
    args = parser.parse_args()

    meeting = Meeting(args)
    for number, text in enumerate(args.runs):
        run = Run(args, number, text)
        if args.index == 0:
            meeting.gather()
        began = time.monotonic()
        figures = getattr(run, run.side)(meeting)
        if args.index == 0:
            wall = round(figures.pop("ended") - began, 2)
            print(json.dumps({"run": text, "processes": run.processes, "wall_s": wall} | figures), flush=True)


if __name__ == "__main__":
    main()
