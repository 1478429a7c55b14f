"""What can go wrong. A fault strikes when it is called, and returns its cure, if it has one."""

import errno
import signal
import time
from contextlib import suppress
from subprocess import CalledProcessError

from promises.machines import CLIENT, signal_process
from promises.programs import GRAPH


class Faults:
    def __init__(self, world, random):
        self.world, self.random, self._drained = world, random, []

    def _strike(self, text):
        self.world.note("fault", text)

    def _victim(self):
        """The coordinator more often than the others."""
        machines = self.world.machines
        victim = self.random.choice(machines)
        if self.random.random() < 0.35:
            leaders = [one["name"] for one in self.world.status()["machines"] if one["coordinator"]]
            victim = next((machine for machine in machines if machine.name in leaders), victim)
        return victim

    def _worker(self, place):
        """Its id, or None. The job's own word is not enough reason to signal a process."""
        listed = [one["pid"] for machine in self.world.status()["machines"] for one in machine["workers"]]
        pid = listed[int(place * len(listed))] if listed else None
        return pid if any(pid in machine.tessel.processes() for machine in self.world.machines) else None

    def hold_down(self, *hosts):
        are_back = self.world.census.miss(*hosts)
        for host in hosts:
            host.held_down += 1
            if host is self.world.client:
                for command in self.world.commands:
                    if command.running.process.poll() is None:
                        command.may_end_with.add(-signal.SIGKILL)
            elif host.node:
                host.signal_group(signal.SIGSTOP)
        for host in hosts:
            host.kill()

        def release():
            are_back()
            for host in hosts:
                host.held_down -= 1

        return release

    # Processes.

    def kill_worker(self):
        if pid := self._worker(self.random.random()):
            self._strike(f"kill_worker {pid}")
            signal_process(pid, signal.SIGKILL)

    def freeze_worker(self):
        if pid := self._worker(self.random.random()):
            self._strike(f"freeze_worker {pid}")
            signal_process(pid, signal.SIGSTOP)
            return lambda: [signal_process(pid, signal.SIGCONT) for machine in self.world.machines
                            if pid in machine.tessel.processes()]

    def kill_node_only(self):
        """Its workers are left to notice."""
        victim = self._victim()
        if victim.node and victim.node.process.poll() is None:
            self._strike(f"kill_node_only {victim.name}")
            victim.held_down += 1
            victim.node.process.kill()
            return lambda: setattr(victim, "held_down", victim.held_down - 1)

    # Machines.

    def kill_machine(self):
        victim = self._victim()
        self._strike(f"kill_machine {victim.name}")
        return self.hold_down(victim)

    def freeze_machine(self):
        victim = self._victim()
        self._strike(f"freeze_machine {victim.name}")
        victim.signal_group(signal.SIGSTOP)
        return lambda: victim.signal_group(signal.SIGCONT)

    def drain(self, victim=None):
        """As a shutdown does. If several machines are told, the job may stop."""
        world, victim = self.world, victim or self._victim()
        if not victim.node or victim.node.process.poll() is not None:
            return None
        self._strike(f"drain {victim.name}")
        if any(node.process.poll() is None for node in self._drained):
            for command in world.commands:
                if command.running.process.poll() is None:
                    command.may_end_with.add(75)
        self._drained.append(victim.node)
        is_back = world.census.miss(victim)
        victim.held_down += 1
        victim.signal_group(signal.SIGTERM)
        return lambda: [is_back(), setattr(victim, "held_down", victim.held_down - 1)]

    def lose(self, victim):
        """At once, for the moment matters."""
        how = self.random.choice(["kill", "freeze", "cut"])
        self._strike(f"lose {how} {victim.name}")
        if how == "freeze":
            victim.signal_group(signal.SIGSTOP)
            return lambda: victim.signal_group(signal.SIGCONT)
        return self.hold_down(victim) if how == "kill" else self.world.network.cut_off(victim.name)

    def stutter(self):
        """Stalls a machine again and again, each time too briefly to be given up."""
        victim, stall = self._victim(), self.random.uniform(0.05, 0.6)
        self._strike(f"stutter {victim.name} {stall:.2f}")
        for beat in range(5):
            self.world.later(beat * (stall + 0.1), lambda: victim.signal_group(signal.SIGSTOP))
            self.world.later(beat * (stall + 0.1) + stall, lambda: victim.signal_group(signal.SIGCONT))

    def ambush(self):
        """Kills or freezes whichever of a few machines first reaches a delicate moment."""
        calls = ["write", "sync", "synced", "reduction", "reduction"]
        writes = self.world.setup.program.startswith(("writing", "rereading", "replacing", GRAPH))
        calls += ["output", "rename", "renamed"] * 2 * writes
        return self.ambush_at(self.random.choice(calls), [self._victim()])

    def ambush_adoption(self):
        """Strikes a machine that has just taken an old copy into a new epoch."""
        victim = self._victim()
        victim.set_dial("ambush-linked", self.random.choice([signal.SIGKILL, signal.SIGSTOP]))
        self.kill_worker()
        trap = victim.dials / "ambush-linked"
        self.world.wait(lambda: self.world.finished() or not trap.exists(), 5)
        try:
            trap.unlink()
            return None
        except FileNotFoundError:
            self._strike(f"ambush_adoption {victim.name}")
            return self._cut_power([victim]) if self.random.random() < 0.5 else lambda: victim.signal_group(signal.SIGCONT)

    def ambush_publisher(self, seconds=2):
        """Kills the submitter, or cuts its power, just before or after it gives an output its name."""
        world = self.world
        faults = len(world.notes)
        self.ambush_at(self.random.choice(["rename", "renamed"]), [world.client], seconds, signal.SIGSTOP)
        if any(note["text"].startswith(f"ambush {CLIENT}") for note in world.notes[faults:]):
            return self.random.choice([self.kill_submitter, self.submitter_power_cut])()
        return None

    def ambush_at(self, call, machines, seconds=2, number=None):
        number = number or self.random.choice([signal.SIGKILL, signal.SIGSTOP])
        traps = {machine: machine.dials / f"ambush-{call}" for machine in machines}
        for machine, trap in traps.items():
            machine.set_dial(trap.name, number)
        self.world.wait(lambda: self.world.finished() or not all(trap.exists() for trap in traps.values()), seconds)
        for machine, trap in list(traps.items()):
            with suppress(FileNotFoundError):
                trap.unlink()
                del traps[machine]
        for machine in traps:
            self._strike(f"ambush {machine.name} {call} {number.name}")
        return lambda: [machine.signal_group(signal.SIGCONT) for machine in traps]

    def _cut_power(self, hosts):
        """No goodbye is sent, and what was not synced is lost or torn."""
        mends = [self.world.network.cut_off(host.name) for host in hosts if len(hosts) == 1]
        release = self.hold_down(*hosts)
        for host in hosts:
            host.disk.lose_unsynced(self.random)
        return lambda: [cure() for cure in (*mends, release)]

    def power_cut(self):
        victim = self._victim()
        self._strike(f"power_cut {victim.name}")
        return self._cut_power([victim])

    def blackout(self):
        with_client = self.random.random() < 0.5
        self._strike(f"blackout{' and the client' * with_client}")
        return self._cut_power(self.world.machines + [self.world.client] * with_client)

    def lose_rack(self):
        """A labelled rack, or else a contiguous third, all at once and in one way."""
        world, racks, third = self.world, self.world.setup.racks, len(self.world.machines) // 3
        if racks:
            lost = self.random.choice(racks)
            victims = [machine for machine, rack in zip(world.machines, racks) if rack == lost]
        else:
            first = self.random.randint(0, len(world.machines) - third)
            victims = world.machines[first : first + third]
        names, how = [victim.name for victim in victims], self.random.choice(["spoil", "spoil", "power", "cut", "freeze"])
        self._strike(f"lose_rack {how} {names}")
        are_back, cure = world.census.miss(*victims), self._lose_together(victims, how)
        return lambda: [cure(), are_back()]

    def _lose_together(self, victims, how):
        world, names = self.world, [victim.name for victim in victims]
        if how == "cut":
            others = [host.name for host in [world.client, *world.machines] if host not in victims]
            return world.network.cut([link for one in names for other in others for link in [(one, other), (other, one)]])
        if how == "freeze":
            for victim in victims:
                victim.signal_group(signal.SIGSTOP)
            return lambda: [victim.signal_group(signal.SIGCONT) for victim in victims]
        cures = [self._cut_power(victims), *map(self.spoil_disk, victims * (how == "spoil"))]
        return lambda: [cure() for cure in cures]

    def shortage(self):
        """One more machine is lost than there are spares. The job must say so, and stand still."""
        world = self.world
        victims = self.random.sample(world.machines, world.setup.spares + 1)
        self._strike(f"shortage {' '.join(victim.name for victim in victims)}")
        release = self.hold_down(*victims)

        def told():
            return world.finished() or (world.status()["state"] == "paused" and world.events("paused"))

        if not world.wait(told, 60 * world.setup.slowness):
            world.find("promise 4", "with too few machines, the job did not say that it was paused")
        return release

    # Disks.

    def spoil_disk(self, victim=None):
        harms = ["erase", "roll_back", "rot"] + ["erase_second"] * 2 * self.world.setup.two_disks
        victim, harm = victim or self._victim(), self.random.choice(harms)
        self._strike(f"{harm} {victim.name}")
        release = self.hold_down(victim)
        getattr(victim.disk, harm)() if harm.startswith("erase") else getattr(victim.disk, harm)(self.random)
        return release

    def clean(self, victims):
        """As a cleaner of old files does, under nodes that run."""
        pattern = self.random.choice(["*", "*", "**/*.copy", "*/pledge.*", "*/*"])
        self._strike(f"clean {pattern} {[victim.name for victim in victims]}")
        for victim in victims:
            victim.signal_group(signal.SIGSTOP)
        time.sleep(0.1)  # For calls that are under way.
        for victim in victims:
            victim.disk.clean(pattern)
        for victim in victims:
            victim.signal_group(signal.SIGCONT)

    def ruin(self):
        """More disks are spoiled at once than the promises allow for."""
        victims = self.random.sample(self.world.machines, self.random.randint(2, len(self.world.machines)))
        releases = [self.hold_down(*victims), *map(self.spoil_disk, victims)]
        return lambda: [release() for release in releases]

    def failing_disk(self):
        victim, error = self._victim(), self.random.choice([errno.ENOSPC, errno.EIO])
        self._strike(f"failing_disk {victim.name} {errno.errorcode[error]}")
        victim.set_dial("error", error)
        return lambda: victim.set_dial("error", 0)

    def slow_disk(self):
        victim, lag = self._victim(), self.random.choice([0.1, 0.3, 1])
        self._strike(f"slow_disk {victim.name} {lag}")
        victim.set_dial("lag", lag * 1e6)
        return lambda: victim.set_dial("lag", victim.lag)

    def straggle(self):
        """Slow enough to be named and replaced."""
        victim, resource = self._victim(), self.random.choice(["disk", "network"])
        self._strike(f"straggle {victim.name} {resource}")
        if resource == "network":
            return self.world.network.cut([(victim.name, None)], 10)
        victim.set_dial("lag", 2e6)
        return lambda: victim.set_dial("lag", victim.lag)

    def full_output(self):
        hosts = [self.world.client, *self.world.machines]
        self._strike("full_output")
        for host in hosts:
            host.set_dial("output-error", errno.ENOSPC)
        return lambda: [host.set_dial("output-error", 0) for host in hosts]

    # The network.

    def _cut(self, name, links, percent=100):
        self._strike(f"{name} {links}")
        return self.world.network.cut(links, percent)

    def cut_machine(self):
        name = self._victim().name
        mute, deaf = (name, None), (None, name)
        return self._cut("cut_machine", self.random.choice([[mute], [deaf], [mute, deaf]]))

    def cut_pair(self):
        one, other = (machine.name for machine in self.random.sample(self.world.machines, 2))
        return self._cut("cut_pair", [(one, other), (other, one)][: self.random.randint(1, 2)])

    def partition(self):
        names = [CLIENT, *(machine.name for machine in self.world.machines)]
        side = self.random.sample(names, len(names) // 2)
        links = [(one, other) for one in names for other in names if (one in side) != (other in side)]
        self._strike(f"partition {side}")
        return self.world.network.cut(links)

    def lose_packets(self):
        return self._cut("lose_packets", [(None, self._victim().name)], self.random.choice([2, 10, 30]))

    def mute_workers(self):
        """For good. Only the ports on which nodes listen stay open, and the submitter's."""
        network, how = self.world.network, self.random.choice(["drop", "reject with tcp reset"])
        name = self._victim().name
        nodes = {machine.name: machine.node.pid for machine in self.world.machines}
        try:
            network.mute_workers(name, nodes, f"ip saddr != {network.addresses[CLIENT]} {how}")
            self._strike(f"mute_workers {name} {how}")
        except CalledProcessError:  # No node listens, which is right only if the job has just ended.
            if not self.world.wait(self.world.finished, 30):
                raise

    # The submitter.

    def kill_command(self):
        self._strike("kill_command")
        client, command = self.world.client, self.world.command
        client.held_down += 1
        command.may_end_with.add(-signal.SIGKILL)
        command.running.process.kill()
        return lambda: setattr(client, "held_down", client.held_down - 1)

    def kill_submitter(self):
        self._strike("kill_submitter")
        return self.hold_down(self.world.client)

    def submitter_power_cut(self):
        self._strike("submitter_power_cut")
        return self._cut_power([self.world.client])

    def second_command(self):
        """Attaches beside the first. If it finds no machine, it takes over, and the first ends."""
        if self.world.command.running.process.poll() is None and not self.world.client.held_down:
            self._strike("second_command")
            self.world.submit()

    def freeze_submitter(self):
        self._strike("freeze_submitter")
        self.world.client.signal_all(signal.SIGSTOP)
        return lambda: self.world.client.signal_all(signal.SIGCONT)

    def cut_submitter(self):
        return self._cut("cut_submitter", [(CLIENT, None), (None, CLIENT)])
