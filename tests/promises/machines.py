"""Machines, each with a network namespace, a disk and a node, and the network between them."""

import os
import signal
from contextlib import suppress

from faults.namespaces import Namespaces
from promises.disks import SECOND_DISK, Disk
from promises.programs import LOW_THRESHOLDS
from support import Tessel

CLIENT = "client"


class Network(Namespaces):
    """Cuts that overlap, and are mended one by one. The client is a machine like any other."""

    def __init__(self, tessel):
        super().__init__(tessel)
        self.cuts = 0

    def prefix(self, name):
        return self.enter(self.machine(name))

    def cut(self, links, percent=100):
        """Drops packets on each (sender, receiver), where None is anyone. Returns the cure."""
        self.cuts += 1
        table, rules = f"cut{self.cuts}", {}
        chance = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        for sender, receiver in links:
            for name in [receiver] if receiver else [name for name in self.machines if name != sender]:
                source = f"ip saddr {self.addresses[sender]}" if sender else ""
                rules.setdefault(name, []).append(f"iifname wire {source} {chance} drop;")
        for name, drops in rules.items():
            chain = f"chain in {{ type filter hook input priority 1; {' '.join(drops)} }}"
            self._run(self.machines[name], f"nft 'table ip {table} {{ {chain}; }}'")
        return lambda: [self._run(self.machines[name], f"nft delete table ip {table}") for name in rules]

    def cut_off(self, name):
        return self.cut([(name, None), (None, name)])

    def hide(self, name, directory):
        self._run(self.machine(name), f"mount -t tmpfs none {directory}")


class Host:
    """The processes and the disk of one machine. The submitter's disk holds the job's directory."""

    def __init__(self, world, name, scratch):
        self.world, self.name, self.tessel = world, name, Tessel(world.directory)
        self.prefix = world.network.prefix(name)
        self.disk, self.dials = Disk(world.directory / name, scratch), world.directory / name / "dials"
        self.dials.mkdir()
        self.held_down = 0  # How many faults keep it from being restarted.

    def launch(self, *words):
        probe = {
            "LD_PRELOAD": self.world.program.probe,
            "PROBE_TRACE": self.world.directory / "trace",
            "PROBE_PACE": self.world.setup.pace,
            "PROBE_LEASH": self.world.leash,
            "PROBE_LAST": self.world.program.traced,
            "PROBE_SCRATCH": self.disk.scratch,
            "PROBE_HISTORY": self.disk.histories[-1].directory,
            "PROBE_DIALS": self.dials,
        }
        probe |= LOW_THRESHOLDS if self.world.setup.low_thresholds else {}
        environment = {name: str(value) for name, value in probe.items()}
        words = [*words, "--interface", Network.SUBNET, "--simulated"]
        return self.tessel.start(*words, env=environment, prefix=self.prefix)

    def set_dial(self, name, number):
        (self.dials / "new").write_text(str(int(number)))
        (self.dials / "new").rename(self.dials / name)

    def signal_all(self, number):
        for pid in self.tessel.processes():
            signal_process(pid, number)

    def signal_group(self, number):
        self.signal_all(number)

    def kill(self):
        self.signal_all(signal.SIGSTOP)  # So that none reacts to the death of another.
        self.tessel.kill_all()


class Machine(Host):
    def __init__(self, world, name):
        super().__init__(world, name, world.directory / name / "scratch")
        self.node, self.lag = None, 0

    def start(self):
        options = ["--scratch", self.disk.scratch, "--name", self.name, "--allow-memory-scratch"]
        setup = self.world.setup
        options += ["--scratch", self.disk.scratch / SECOND_DISK] * setup.two_disks
        if setup.racks:
            options += ["--failure-domain", setup.racks[self.world.machines.index(self)]]
        self.node = self.launch("node", "--join", "job", *options)

    def signal_group(self, number):
        """Quicker than `signal_all`, and all at one instant."""
        if self.node and self.node.process.returncode is None:
            with suppress(ProcessLookupError):
                self.node.signal(number)

    def kill(self):
        self.signal_group(signal.SIGKILL)
        self.tessel.kill_all()


def signal_process(pid, number):
    with suppress(ProcessLookupError):
        os.kill(pid, number)
