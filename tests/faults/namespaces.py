"""Machines with networks and disks of their own, which need no privilege outside."""

import os
import subprocess
from pathlib import Path

from support import wait_until

AS_ROOT = os.geteuid() == 0
UNSHARE = ["unshare", *([] if AS_ROOT else ["--user", "--map-root-user"])]
SYSTEM_PATH = os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}


class Namespaces:
    """A bridge, on which the client is, and a network namespace for each machine."""

    SUBNET = "10.201.0.0/24"

    def __init__(self, tessel):
        self.tessel, self.machines, self.addresses = tessel, {}, {}
        self.hub = self._hold(UNSHARE)
        self._run(self.hub, "ip link add hub type bridge; ip addr add 10.201.0.1/24 dev hub; ip link set hub up")

    @staticmethod
    def allowed():
        return subprocess.run([*UNSHARE, "--net", "--mount", "true"], capture_output=True).returncode == 0

    @staticmethod
    def enter(pid):
        """Words that run a command in the namespaces of this process."""
        user = [] if AS_ROOT else ["--user", "--preserve-credentials"]
        return ["nsenter", "--target", str(pid), *user, "--net", "--mount", "--wd"]

    def _hold(self, unshare):
        pid = self.tessel.start_other(*unshare, "--net", "--mount", "sleep", "infinity").pid
        wait_until(lambda: Path(f"/proc/{pid}/comm").read_text() == "sleep\n", "a namespace")
        self._run(pid, "ip link set lo up; mount -t sysfs none /sys")  # UCX looks for devices there.
        return pid

    def _run(self, pid, script):
        subprocess.run([*self.enter(pid), "sh", "-ec", script], check=True, env=SYSTEM_PATH)

    def machine(self, name):
        """Returns the process that holds its namespaces."""
        if name not in self.machines:
            pid = self.machines[name] = self._hold([*self.enter(self.hub), "unshare"])
            address = self.addresses[name] = f"10.201.0.{len(self.machines) + 1}"
            self._run(self.hub, f"ip link add to-{name} type veth peer name wire netns {pid}")
            self._run(self.hub, f"ip link set to-{name} master hub up")
            self._run(pid, f"ip addr add {address}/24 dev wire; ip link set wire up")
            self._run(pid, "nft 'add table ip cuts; add chain ip cuts in { type filter hook input priority 0; }'")
        return self.machines[name]

    def deafen(self, name, to=None):
        """Drops what reaches a machine from another, or from anywhere."""
        source = f"ip saddr {self.addresses[to]}" if to else "iifname wire"
        self._run(self.machines[name], f"nft add rule ip cuts in {source} drop")

    def drop_large_packets(self, name):
        """That reach a machine, as with a wrong MTU."""
        self._run(self.machines[name], "nft 'add rule ip cuts in iifname wire meta length > 1200 drop'")

    def refuse_calls(self, name):
        """Drops new connections to a machine, as a firewall does."""
        self._run(self.machines[name], "nft add rule ip cuts in iifname wire tcp flags == syn drop")

    def lose_packets(self, name, percent):
        """Of those that this machine sends to the others."""
        for pid in self.machines.values():
            self._run(pid, f"nft 'add rule ip cuts in ip saddr {self.addresses[name]} numgen random mod 100 < {percent} drop'")

    def lose_incoming_packets(self, name, percent):
        self._run(self.machines[name], f"nft 'add rule ip cuts in iifname wire numgen random mod 100 < {percent} drop'")

    def narrow(self, name, megabits):
        """What this machine can send in a second."""
        self._run(self.machine(name), f"tc qdisc add dev wire root tbf rate {megabits}mbit burst 32k latency 100ms")

    def mute_workers(self, name, nodes, how):
        """Cuts a machine off from the others, but for the ports on which `nodes` (pids by name) listen."""
        ports = set()
        for machine, pid in nodes.items():
            words = [*self.enter(self.machines[machine]), "ss", "-Hltnp"]
            for line in subprocess.check_output(words, text=True, env=SYSTEM_PATH).splitlines():
                if f"pid={pid}," in line:
                    ports.add(line.split()[3].rpartition(":")[2])
        others = f"!= {{ {', '.join(ports)} }}"
        rule = f"iifname wire ip saddr != 10.201.0.1 tcp sport {others} tcp dport {others} {how}"
        self._run(self.machines[name], f"nft 'add rule ip cuts in {rule}'")

    def isolate(self, name):
        self._run(self.hub, f"ip link set to-{name} nomaster")

    def forget(self, name):
        """Its hardware address, as the others would within a minute of its silence."""
        for pid in self.machines.values():
            self._run(pid, f"ip neigh flush to {self.addresses[name]}")

    def mend(self):
        for name, pid in self.machines.items():
            self._run(pid, "nft flush chain ip cuts in")
            self._run(self.hub, f"ip link set to-{name} master hub")

    def hide(self, name, directory):
        """This machine sees an empty directory there."""
        self._run(self.machine(name), f"mount -t tmpfs none {directory}")

    def small_disk(self, name, directory, megabytes):
        """Mounts one for this machine alone, and returns the path by which the test reaches it."""
        directory.mkdir(parents=True, exist_ok=True)
        self._run(self.machine(name), f"mount -t tmpfs -o size={megabytes}m none {directory}")
        return Path(f"/proc/{self.machines[name]}/root{directory}")
