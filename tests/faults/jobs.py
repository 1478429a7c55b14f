"""A job on simulated machines that the test starts, breaks and restarts through public commands."""

import json
import os
import shutil
import signal
import subprocess
from collections import Counter
from contextlib import contextmanager, suppress
from pathlib import Path

from faults.traces import MOST_LOST, losses, steps_in
from support import events_in, files_in, wait_until


def library(tessel, name, source):
    """Compiles C for LD_PRELOAD. HERE in it stands for the test's directory."""
    path, source = tessel.directory / name, source.replace("HERE", str(tessel.directory))
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", path], input=source, text=True, check=True)
    return str(path)


def stands_still(pid):
    """Whether each of its threads has stopped or ended. A thread finishes its system call after SIGSTOP is sent."""
    for thread in Path(f"/proc/{pid}/task").glob("*"):
        with suppress(FileNotFoundError, ProcessLookupError):
            if (thread / "stat").read_text().rpartition(") ")[2][0] not in "TtZX":
                return False
    return True


class Job:
    def __init__(self, tessel, program):
        self.tessel, self.program, self.directory = tessel, program, tessel.directory
        self.control = self.directory / "control"
        self.control.mkdir()
        for name in "slow", "trace":
            (self.control / name).touch()
        self.nodes, self.namespaces, self.client, self.seen = {}, None, None, 0
        self.node_environment = {}

    # Starting.

    def start(self, machines=2, spares=1, processes=4, *, until="saved", **how):
        self.invite(machines, spares, processes, **how)
        for number in range(machines + spares):
            self.start_node(f"m{number}")
        self.wait_for(until)
        return self

    def invite(self, machines, spares, processes, *, options=(), node_options=(), simulated=True, namespaces=None):
        """Runs the command, but starts no node."""
        self.namespaces, self.processes = namespaces, processes
        shared = ["--simulated"] if simulated else []
        self.options = ["--machines", machines, "--spares", spares, *shared, *options]
        # The temporary directory may be only memory.
        self.node_options = ["--allow-memory-scratch", *shared, *node_options]
        self.submit()

    def restart(self, *options):
        """Runs the command again, and all the nodes."""
        self.submit(*options)
        for name in list(self.nodes):
            self.start_node(name)

    def submit(self, *options):
        """Runs the job's command, and waits until nodes can join."""
        files = ["--job", "job", "--output", "out", "--events", "events"]
        words = [*self.program.arguments, *files, "-n", self.processes, *self.options, *options]
        self.client = self.tessel.start("run", *words, *self._interface(), prefix=self._prefix())
        address = self.directory / "job" / "addresses" / "client"
        wait_until(lambda: address.exists() or self.client.process.poll() is not None, "the client")

    def start_node(self, name):
        words = ["--join", "job", "--scratch", self.scratch(name), "--name", name, *self.node_options]
        environment = {"LD_PRELOAD": str(self.program.saboteur), "SABOTEUR": str(self.control), **self.node_environment}
        self.nodes[name] = self.tessel.start(
            "node", *words, *self._interface(), env=environment, prefix=self._prefix(name)
        )

    def _interface(self):
        return ["--interface", self.namespaces.SUBNET if self.namespaces else "127.0.0.1"]

    def _prefix(self, name=None):
        spaces = self.namespaces
        return spaces.enter(spaces.machine(name) if name else spaces.hub) if spaces else ()

    # Looking.

    def scratch(self, name):
        return self.directory / "scratch" / name

    def events(self, name=None):
        return events_in(self.directory / "events", name)

    def wait_for(self, name):
        """Returns the first such event after the last that was waited for."""

        def found():
            ended = self.client.process.poll() is not None
            for place, event in list(enumerate(self.events()))[self.seen :]:
                if event["event"] == name:
                    self.seen = place + 1
                    return event
            assert not ended, f"ended without the event `{name}`:\n{self.client.stderr}"

        return wait_until(found, f"the event `{name}`")

    def wait_for_recovery(self):
        """Returns once the job has resumed, and has got further."""
        self.wait_for("resumed")
        self.wait_for("saved")

    def status(self):
        return json.loads(self.tessel("status", "job", "--json", prefix=self._prefix()).stdout)

    def machines(self):
        return wait_until(lambda: (now := self.status())["state"] == "running" and now["machines"], "a running job")

    def coordinator(self):
        return next(machine["name"] for machine in self.machines() if machine["coordinator"])

    def working(self):
        """The names of the machines with workers, in the order of their ranks."""
        busy = [machine for machine in self.machines() if machine["workers"]]
        return [machine["name"] for machine in sorted(busy, key=lambda machine: machine["workers"][0]["rank"])]

    def followers(self):
        coordinator = self.coordinator()
        return [name for name in self.working() if name != coordinator]

    def worker(self, rank):
        return next(one["pid"] for machine in self.machines() for one in machine["workers"] if one["rank"] == rank)

    def verify(self, name):
        return json.loads(self.tessel("verify", self.scratch(name), "--json", prefix=self._prefix(name)).stdout)

    def living(self):
        return [name for name, node in self.nodes.items() if node.process.poll() is None]

    # Breaking.

    def kill(self, *names, erase=False):
        for name in names:
            self.nodes[name].signal(signal.SIGKILL)
        for name in names:
            self.nodes[name].wait(status=None)
            if erase:
                shutil.rmtree(self.scratch(name))

    def freeze(self, name):
        self.nodes[name].signal(signal.SIGSTOP)

    def thaw(self, name):
        with suppress(ProcessLookupError):
            self.nodes[name].signal(signal.SIGCONT)

    @contextmanager
    def standing_still(self):
        """Keep this short, or the machines are given up."""
        for name in self.living():
            self.freeze(name)
        wait_until(lambda: all(stands_still(self.nodes[name].pid) for name in self.living()), "the nodes to stop")
        yield
        for name in self.living():
            self.thaw(name)

    def kill_worker(self, rank):
        self.kill_process(self.worker(rank))

    def kill_process(self, pid):
        os.kill(pid, signal.SIGKILL)

    def kill_everything(self):
        """Stops all first, so that none can react to the death of another."""
        for pid in self.tessel.processes():
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGSTOP)
        self.tessel.kill_all()
        self.seen = len(self.events())
        (self.directory / "job" / "addresses" / "client").unlink()

    def set_trap(self, deed, call, part):
        (self.control / "new").write_text(f"{deed} {call} {part}")
        (self.control / "new").rename(self.control / "trap")

    def wait_for_trap(self):
        wait_until(lambda: not (self.control / "trap").exists(), "the trap to spring")

    def wait_for_freeze(self):
        """A trap is gone a moment before its machine stops. A thaw in that moment would come too soon."""
        self.wait_for_trap()
        wait_until(lambda: any(stands_still(self.nodes[name].pid) for name in self.living()), "the machine to freeze")

    def hurry(self):
        (self.control / "slow").unlink(missing_ok=True)

    # Judging.

    def assert_two_copies(self):
        """Two living machines have every tile of a checkpoint no earlier than the last announced."""
        with self.standing_still():
            saved = self.events("saved")[-1]["iteration"]
            copies = Counter(
                (held["iteration"], held["epoch"], tile)
                for name in self.living()
                for held in self.verify(name)["checkpoints"]
                for tile in held["tiles"]
            )
        tiles = range(self.events("started")[0]["tiles"])
        whole = [at for at, epoch, _ in copies if all(copies[at, epoch, tile] >= 2 for tile in tiles)]
        assert max(whole, default=-1) >= saved

    def finish(self, may_pause=False, goes_back=False, may_shrink=False):
        """Lets the job run to its end, and checks every promise against the record."""
        self.hurry()
        result = self.client.wait()
        self.assert_outputs()
        assert (self.directory / "job" / "log").read_text() == self.program.printed
        assert self.program.printed.endswith(result.stdout)
        assert may_pause or not self.events("paused")
        if not goes_back:
            self._check_events(may_shrink)
            self._check_trace()
        for name in self.living():
            self.thaw(name)
        self.wait_until_gone()
        self.assert_outputs()  # A machine that has only now woken must not have touched them.

    def assert_outputs(self):
        assert files_in(self.directory / "out") == self.program.files

    def wait_until_gone(self):
        """Of the job's processes. Namespaces are held open by `sleep`."""
        wait_until(lambda: set(self.tessel.processes().values()) <= {"sleep"}, "the job's processes to leave")

    def _check_events(self, may_shrink=False):
        saved, processes = 0, None
        for event in self.events():
            if event["event"] == "started":
                processes = event["processes"]
            elif event["event"] == "saved":
                assert event["iteration"] > saved
                saved = event["iteration"]
            elif event["event"] == "failed":
                assert event["iteration"] <= saved + MOST_LOST
            elif event["event"] == "resumed":
                assert event["iteration"] >= saved and (may_shrink or event["processes"] == processes)

    def _check_trace(self):
        """No worker starts more than 50 iterations behind the furthest that any had done."""
        assert max(losses(steps_in(self.control / "trace"))) <= MOST_LOST
