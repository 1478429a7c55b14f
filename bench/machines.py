#!/usr/bin/python3
"""Times Tessel and its MPI rivals on separate machines that share no file system.

Start the same command on every machine, by any launcher, changing only --index. Each machine then
goes through the same list of runs. Machine 0 submits the jobs, and prints a JSON line for each run
and then one for each answer that it has checked. The others ask it only for the address that a run
meets at, which is also the signal to start, and send it their pieces of the rival's outputs.

A run is SIDE:SHAPE:OUTER:INNER, where SIDE is `tessel` or `mpi`; or SIDE:reductions:VALUES:REPEATS;
or tessel:planning:N:1, for the bytes and memory of planning.tsl; or tessel:real:WIDTH:INNER,
for the job of real_size/, whose printed lines separate_machines.py checks afterwards;
or links:faces:BYTES:REPEATS, for the time that the network alone needs for a halo; or probes:all:BYTES:1,
for each machine's speeds, as whole_job/predict.py takes them.
Reductions are timed by printed lines, which arrive up to 0.1 s late, so repeat them for seconds.
Add :off for no checkpoints. Tessel is timed to its exit, and the rival only to its last line,
because MPICH may hang after that. The rivals must be built for MPICH; see yardstick/README.md.
"""

import argparse
import hashlib
import io
import json
import os
import shutil
import socket
import statistics
import subprocess
import sys
import threading
import time
from collections import defaultdict
from pathlib import Path

import numpy as np

import links
from real_size import rays
from reductions import NUMBER, agree, in_twins_order
from whole_job import probes

HERE = Path(__file__).resolve().parent


def start(*words, **options):
    return subprocess.Popen([str(word) for word in words], text=True, **options)


class Meeting:
    """Machine 0 waits for all the others, takes what they bring, and then tells them one address."""

    def __init__(self, args):
        self.args, self.guests = args, []
        if args.index == 0:
            self.server = socket.create_server((args.leader, args.port), backlog=args.machines)

    def gather(self):
        self.guests = [self.server.accept()[0] for _ in range(self.args.machines - 1)]
        return [guest.makefile("rb").read() for guest in self.guests]

    def announce(self, address=""):
        for guest in self.guests:
            with guest:
                guest.sendall(address.encode())
        return address

    def share(self, value):
        """Every machine's value, in their order."""
        own = json.dumps([self.args.index, value]).encode()
        told = self.attend(own) if self.args.index else self.announce(json.dumps(sorted(map(json.loads, [own, *self.gather()]))))
        return [value for _, value in json.loads(told)]

    def attend(self, brought=b""):
        for _ in range(600):
            try:
                with socket.create_connection((self.args.leader, self.args.port)) as leader:
                    leader.sendall(brought)
                    leader.shutdown(socket.SHUT_WR)
                    return leader.makefile().read()
            except OSError:
                time.sleep(0.2)
        sys.exit("machine 0 does not answer")


def pack_pieces(directory):
    """What this machine's ranks have written of each file: the words that are not zero."""
    pieces = {}
    for path in directory.iterdir():
        words = np.fromfile(path, np.uint64)
        pieces[path.name] = np.stack([np.flatnonzero(words).astype(np.uint64), words[words != 0]])
    np.savez(packed := io.BytesIO(), **pieces)
    return packed.getvalue()


def merge_pieces(directory, packs):
    for pack in packs:
        for name, (places, words) in np.load(io.BytesIO(pack)).items():
            np.memmap(directory / name, np.uint64, "r+")[places] = words


class Run:
    def __init__(self, args, number, text):
        self.args, self.text = args, text
        self.side, self.shape, self.first, self.second, *rest = text.split(":")
        self.saves = rest != ["off"] and self.shape != "reductions"
        self.problem = self.shape, self.first, self.shape == "reductions" or self.second
        self.home = args.work / f"{args.name}-{number}"
        self.inputs, self.outputs = args.inputs / self.shape, self.home / "out"
        self.processes = (args.machines - args.spares) * args.each
        self.reductions = {}  # The microseconds and the result of each.
        self.outputs.mkdir(parents=True, exist_ok=True)

    def tessel_program(self):
        if self.shape == "reductions":
            settings = [f"n={int(self.first) * self.processes}", f"repeats={self.second}", "batches=4"]
            settings.append(f"histogram_repeats={self.second}")
            return [HERE / "reductions.tsl", *(f"--set={setting}" for setting in settings)]
        if self.shape == "planning":
            return [HERE / "planning.tsl", f"--set=n={self.first}"]
        if self.shape == "real":
            (self.home / "real.tsl").write_text(rays.program())
            return [self.home / "real.tsl", *rays.Survey.typical(int(self.first)).settings(int(self.second)), "--profile"]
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
        node = [args.tessel, "node", "--join", job, "--scratch", self.home / "scratch", *network, *["--simulated"] * args.simulated]
        if args.index:
            address.write_text(meeting.attend())
            return start(*node).wait()

        events = args.results / f"{self.home.name}.events"
        meeting.gather()
        began = time.monotonic()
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
        if self.shape == "real" and self.saves:
            threading.Thread(target=self.note_progress, args=(client, job, events.with_suffix(".progress")), daemon=True).start()
        lines = [(time.monotonic(), line) for line in client.stdout]
        figures = {"status": client.wait(), "wall_s": time.monotonic() - began}
        own.wait()
        self.printed = "".join(line for _, line in lines)
        if self.shape == "reductions":
            self.time_reductions(lines)
        if self.shape == "real" and figures["status"] == 0:
            summary = json.loads((job / "summary.json").read_text())
            figures |= {"printed": self.printed, "median_iteration_s": summary["median_iteration_s"]}
        if (job / "summary.json").exists():
            shutil.copy(job / "summary.json", events.with_suffix(".summary"))
        return figures | json.loads(events.read_text().splitlines()[-1])

    def note_progress(self, client, job, path):
        """The events tell when a save ended, and this when it began."""
        while client.poll() is None:
            if status := subprocess.run([self.args.tessel, "status", job, "--json"], capture_output=True).stdout:
                with path.open("a") as notes:
                    print(time.time(), *map(json.loads(status).get, ("state", "iteration", "saved")), file=notes)
            time.sleep(0.5)

    def links(self, meeting):
        return {"median_iteration_s": self.swap_s(meeting, links.neighbours, int(self.first), int(self.second))}

    def probes(self, meeting):
        args, size = self.args, int(self.first)
        speeds = {"latency_us": 1e6 * self.swap_s(meeting, links.neighbours, 8, 200),
                  "link_gb_s": size / 20 / 1e9 / self.swap_s(meeting, links.partner, size // 20, 20)}
        meeting.share(None)
        speeds["memory_gb_s"] = probes.memory_gb_s(args.each, size // 4)
        meeting.share(None)
        machines = meeting.share(speeds | probes.disk(self.home, 2 * size))
        return {"slowest": probes.slowest(machines), "each": machines}

    def swap_s(self, meeting, others_of, size, repeats):
        args = self.args
        with socket.socket(type=socket.SOCK_DGRAM) as route:
            route.connect((args.leader, args.port))
            address = route.getsockname()[0], args.port + 2 + args.index
        with socket.create_server(address) as listener:
            addresses = list(map(tuple, meeting.share(address)))
            return links.median_swap_s(listener, addresses, others_of(args.index, args.machines), args.index, size, repeats)

    def time_reductions(self, lines):
        arrivals = defaultdict(list)
        for arrived, line in lines:
            name, result = line.split(" ", 1)
            arrivals[name].append((arrived, result))
        for name, batches in arrivals.items():
            gap = statistics.median(after[0] - before[0] for before, after in zip(batches, batches[1:]))
            numbers = [float(number) for number in NUMBER.findall(batches[-1][1])]
            self.reductions[name] = 1e6 * gap / int(self.second), in_twins_order(name, numbers)

    def start_ranks(self, address):
        args = self.args
        if self.shape == "reductions":
            words = [args.rivals / "reductions_mpi", self.first, "--repeats", self.second]
        else:
            words = [args.rivals / "tomography_mpi", self.inputs, self.outputs, "--outer", self.first, "--inner", self.second]
            words += ["--checkpoint", self.home / "scratch"] if self.saves else []
            (self.home / "scratch").mkdir(exist_ok=True)
        network = {"UCX_TLS": "tcp,self,sm", "UCX_NET_DEVICES": args.interface, "UCX_TCP_PORT_RANGE": args.ports}
        return [
            start("stdbuf", "-oL", *words, env=os.environ | network | {"PMI_PORT": address, "PMI_ID": str(rank)}, stdout=subprocess.PIPE)
            for rank in range(args.index * args.each, (args.index + 1) * args.each)
        ]

    def mpi(self, meeting):
        args = self.args
        if args.index:
            ranks = self.start_ranks(meeting.attend())
            meeting.attend()
            end(ranks)
            return meeting.attend(pack_pieces(self.outputs))

        meeting.gather()
        began = time.monotonic()
        server = [HERE / "yardstick" / "pmi_server.py", self.processes, "--bind", args.leader, "--port", args.port + 1]
        server = start(*server, stdout=subprocess.PIPE)
        ranks = self.start_ranks(meeting.announce(server.stdout.readline().strip().partition("=")[2]))
        meeting.gather()
        figures = self.read_rival(ranks[0].stdout) | {"wall_s": time.monotonic() - began}
        meeting.announce()
        end([*ranks, server])
        merge_pieces(self.outputs, meeting.gather())
        meeting.announce()
        return figures

    def read_rival(self, lines):
        for figures in (json.loads(line) for line in lines if line.startswith("{")):
            if self.shape != "reductions":
                return figures
            self.reductions[figures["name"]] = figures["microseconds"], figures["result"]
            if figures["name"] == "histogram_few":
                return {}
        return {"status": "the rival ended too soon"}

    def digest(self):
        return hashlib.sha256(b"".join(map(Path.read_bytes, sorted(self.outputs.iterdir())))).hexdigest()[:16]

    def check(self, other):
        """Where check.py cannot afford to replay the job, the other side's answer is its reference."""
        if self.shape == "reductions":
            same = other and all(agree(self.reductions[name][1], theirs[1]) for name, theirs in other.reductions.items() if name != "triad")
            return "PASS" if same else "FAIL" if other else "nothing to compare with"
        if self.shape == "real":
            return "left for separate_machines.py"
        if self.shape == "planning":
            expected = subprocess.check_output([self.args.tessel, "run", *self.tessel_program(), "--interpret"], text=True)
            return "PASS" if self.printed == expected else "FAIL"
        words = [HERE / "yardstick" / "check.py", self.inputs, self.outputs, "--outer", self.first, "--inner", self.second]
        words += ["--reference", other.outputs] if other else []
        lines = start(*words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT).communicate()[0].splitlines()
        return "; ".join(line for line in lines if not line.startswith("ok"))


def traffic(interface):
    """The packets and bytes that this machine has sent. A short message is one packet, and so may its acknowledgement be."""
    counts = Path("/sys/class/net", interface, "statistics")
    return np.array([int((counts / name).read_text()) for name in ("tx_packets", "tx_bytes")])


def traffic_of_all(meeting, own):
    if meeting.args.index:
        return meeting.attend(own.tobytes())
    packets, sent = own + sum(np.frombuffer(theirs, own.dtype) for theirs in meeting.gather())
    meeting.announce()
    return {"packets": int(packets), "network_bytes": int(sent)}


def end(processes):
    for process in processes:
        process.kill()
        process.communicate()


def check_all(runs):
    answers = {(run.problem, run.side, run.digest(), str([result for _, result in run.reductions.values()])): run for run in runs}
    for (problem, side, digest, _), run in answers.items():
        other = next((one for one in runs if one.problem == problem and one.side != side), None)
        print(json.dumps({"checked": run.text, "files": digest, "verdict": run.check(other)}), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("runs", nargs="+")
    for name in "index", "machines":
        parser.add_argument(f"--{name}", type=int, required=True)
    parser.add_argument("--spares", type=int, default=0, help="of the machines; only for Tessel's runs")
    parser.add_argument("--each", type=int, default=1, help="processes on a machine")
    parser.add_argument("--leader", required=True, help="machine 0's address")
    parser.add_argument("--port", type=int, default=11000, help="this and the next are machine 0's; `links` takes one more for each machine")
    parser.add_argument("--interface", required=True)
    parser.add_argument("--ports", default="12000-12999")
    parser.add_argument("--name", required=True, help="the same name resumes Tessel's jobs")
    parser.add_argument("--also", default="", help="more options for `tessel run`")
    parser.add_argument("--simulated", action="store_true", help="the machines are processes on one host")
    parser.add_argument("--keys", type=Path, required=True, help="the same on all: job.pem and job.key from keys/ of any job")
    parser.add_argument("--inputs", type=Path, required=True, help="has a folder for each shape")
    parser.add_argument("--rivals", type=Path, required=True, help="has the MPI programs")
    parser.add_argument("--work", type=Path, required=True, help="on a local disk")
    parser.add_argument("--results", type=Path, required=True, help="for Tessel's events")
    parser.add_argument("--tessel", default=HERE.parent / "build/bin/tessel")
    args = parser.parse_args()

    meeting = Meeting(args)
    runs = [Run(args, number, text) for number, text in enumerate(args.runs)]
    for run in runs:
        before = traffic(args.interface)
        figures = getattr(run, run.side)(meeting)
        sent = {} if args.spares else traffic_of_all(meeting, traffic(args.interface) - before)  # A machine may be gone.
        if args.index == 0:
            figures |= sent
            figures |= {"microseconds": {name: round(time) for name, (time, _) in run.reductions.items()}}
            about = {"run": run.text, "processes": run.processes, "machines": args.machines - args.spares}
            print(json.dumps(about | figures | {"files": run.digest()}), flush=True)
    if args.index == 0:
        check_all([run for run in runs if run.side in ("tessel", "mpi")])


if __name__ == "__main__":
    main()
