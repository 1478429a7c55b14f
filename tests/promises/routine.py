"""The weathers of a shared cluster's daily routine. The job may pause only when every machine is gone.

drained    One node after another gets SIGTERM. It must leave, and no failure may be reported.
preempted  Every node gets SIGTERM, and SIGKILL 30 s later. The job must resume from its archive, on other disks.
cleaned    Files vanish from any number of disks. One machine fails at once, or all do when the copies are back.
meddled    Others add to an input's file, and replace an input that the job has done with. A changed value is refused.
sick       One machine's workers always crash.
published  The submitter dies again and again as it gives outputs their names, up to the last.
harried    No worker lives for 50 iterations.
"""

import signal
import time
from contextlib import suppress

from promises import stopping
from promises.programs import GROWN_PROGRAMS
from promises.publishing import NUMBERED
from promises.weather import Weather
from support import files_in

FIRST_GROWN_SEED = 710_000
WEATHERS = ["drained", "preempted", "preempted", "cleaned", "cleaned", "meddled", "sick", "harried", "published", "published"]
OF_ONE_MACHINE = ["kill_worker", "kill_machine", "freeze_machine", "power_cut", "cut_machine", "drain"]
KILL_WAIT = 30  # Slurm's default, in seconds.


def grow(setup, random):
    setup.more_faults, setup.low_thresholds = ("drain", "drain", "ambush_adoption"), random.random() < 0.35
    if random.random() < 0.2:
        setup.program = random.choice(GROWN_PROGRAMS)
    if random.random() < 0.25 and setup.machines <= 4:  # Several on each machine, whose messages may travel together.
        setup.processes, setup.tiles = random.randint(2 * setup.machines, 13), 13
    if random.random() < 0.35 and setup.weather not in ("racks", "hasty"):
        setup.weather, setup.spares = random.choice(WEATHERS), max(setup.spares, 1)
        setup.lags = [random.choice(setup.lags) for _ in range(setup.machines + setup.spares)]
        if setup.weather == "meddled" or setup.program == "main":  # The probe has no hold on `main`.
            setup.program = "sharing"
        if setup.weather == "published":
            setup.program = random.choice(NUMBERED)
            setup.streamed &= setup.program == "writing"


class Routine(Weather):
    def _rounds(self):
        """Each begins in a job that runs, with every machine there."""
        going = self._await_iteration(self.random.randint(1, 150))
        while going and self._await(self._all_present, "every machine") and not self.world.ended_unattended() \
                and self._linger(self.random.uniform(0, 0.1)):
            yield
            going = not self._is_over()

    def _lose_one(self):
        return getattr(self.faults, self.random.choice(OF_ONE_MACHINE))()

    def _get_past(self, cure):
        self._await_fresh_save("the job to get past one fault unaided")
        if cure:
            cure()

    def _dial_all(self, name, number):
        for machine in self.world.machines:
            machine.set_dial(name, number)

    def drained(self):
        world = self.world
        for _ in self._rounds():
            victim, failures = self.random.choice(world.machines), len(world.events("failed"))
            cure = self.faults.drain(victim)
            self._await(lambda: victim.node.process.poll() is not None, "the drained node to leave")
            self._await_fresh_save("the job to go on without the drained machine")
            for event in world.events("failed")[failures:]:
                world.find("notice", f"a drained machine gave {event}")
            if cure:
                cure()

    def preempted(self):
        world, random = self.world, self.random
        for _ in self._rounds():
            if random.random() < 0.3:
                self.faults.kill_worker()
                self._linger(random.choice([0, 0.05, 0.3]))
            hosts = world.machines + [world.client] * (random.random() < 0.6)
            spread = random.choice([0, 0, 0.1])
            world.note("fault", f"preempt {[host.name for host in hosts]}, {spread} s apart")
            stopping.hold(world)
            if world.client in hosts:
                world.command.may_end_with.add(-signal.SIGTERM)
            for host in random.sample(hosts, len(hosts)):
                host.signal_group(signal.SIGTERM)
                time.sleep(spread)
            everyone = [world.client, *world.machines]
            if not world.wait(lambda: not any(host.tessel.processes() for host in everyone), KILL_WAIT):
                world.find("notice", f"processes were left {KILL_WAIT} s after SIGTERM")
            release = self.faults.hold_down(*everyone)
            erases = not world.ended_unattended() or world.program.status == 0  # A job that fails archives nothing.
            for machine in world.machines:
                if random.random() < 0.8 and erases:
                    machine.disk.erase()
            release()
            stopping.resume(world)
            self._await_fresh_save("the job to resume from its archive")

    def cleaned(self):
        world, random = self.world, self.random

        def holds(machine):
            return machine.disk.histories[-1].verify(time.time())["checkpoints"]

        for _ in self._rounds():
            victims = random.choice([world.machines, random.sample(world.machines, random.randint(1, len(world.machines)))])
            self._dial_all("stand", random.random() < 0.7)  # So that no later save makes up for the loss.
            working = {one["name"] for one in world.status()["machines"] if one["workers"]}
            holders = [machine for machine in victims if machine.name in working and holds(machine)]
            self.faults.clean(victims)
            if loses_one := random.random() < 0.5:
                self._linger(0.1)
            else:
                self._await(lambda: all(map(holds, holders)) or world.ended_unattended(), "the copies to be written anew")
            if self._is_over() or world.ended_unattended():
                world.setup.again = False  # Its checkpoint is gone, so it would rightly run from the start.
                return self._dial_all("stand", 0)
            if loses_one:
                cure = self._lose_one()
                self._dial_all("stand", 0)
                self._get_past(cure)
                continue
            self._linger(3)
            began, cure = time.time(), self.faults.blackout()
            self._dial_all("stand", 0)
            cure()
            self._await_fresh_save("the job to resume from the new copies")
            resumptions = [event["time"] for event in world.events("resumed") if event["time"] > began]
            world.excused.append((began, min(resumptions, default=time.time())))

    def _open_survey(self):
        """For writing, once no reader has it locked."""
        import h5py  # Not on separate machines.

        while True:
            with suppress(BlockingIOError):
                return h5py.File(self.world.directory / "in" / "survey.h5", "a")
            time.sleep(0.02)

    def _change_a_weight(self, by):
        with self._open_survey() as file:
            file["weights"][1234] += by

    def meddled(self):
        world, random = self.world, self.random
        start = world.directory / "in" / "start.npy"
        content = start.read_bytes()
        for number, _ in enumerate(self._rounds()):
            if random.random() < 0.25:
                self._tamper()
                continue
            world.note("fault", "meddle")
            file = self._open_survey()
            file[f"note{number}"] = range(5000)
            file.flush()
            world.later(random.choice([0, 0.5, 3, 8]), file.close)
            random.choice([start.unlink, lambda: start.write_bytes(content[:-8] + bytes(8))])()
            self._get_past(self._lose_one())
            start.write_bytes(content)

    def _tamper(self):
        world = self.world
        world.note("fault", "tamper")
        world.leash.touch()  # So that the job cannot end first.
        self._change_a_weight(1)
        stopping.hold(world)
        command = world.command.running
        self.faults.kill_worker()
        world.leash.unlink(missing_ok=True)  # There was no worker if the job had just ended.
        if not world.wait(lambda: command.process.poll() is not None, self.patience) or \
                (not world.finished() and "weights" not in command.stderr):
            world.find("refusal", f"a changed dataset gave {command.process.poll()}: {command.stderr[-300:]}")
        self._change_a_weight(-1)
        stopping.resume(world)
        self._await_fresh_save("the job to resume with its old input")

    def published(self):
        for _ in range(self.random.randint(1, 6)):
            self._await_iteration(self.world.saved() + self.random.choice([1, 100, 300]))
            if not self._is_over():
                self._strike_the_publisher(10)

    def _strike_the_publisher(self, seconds):
        world = self.world
        for machine in world.machines:  # A new node would answer for the directory.
            machine.held_down += 1
        cure = self.faults.ambush_publisher(seconds)
        if world.status()["state"] == "finished":
            found = files_in(world.directory / "out")
            if late := [name for name, digest in world.program.files.items() if found.get(name) != digest]:
                world.find("status", f"it said finished, but {late[:8]} were not published")
        for machine in world.machines:
            machine.held_down -= 1
        self._with_cure(cure)
        world.wait(lambda: not world.cures, 10)

    def sick(self):
        world = self.world
        for _ in self._rounds():
            working = [one["name"] for one in world.status()["machines"] if one["workers"]]
            victim = self.random.choice([machine for machine in world.machines if machine.name in working] or world.machines)
            number = self.random.choice([signal.SIGSEGV, signal.SIGILL, signal.SIGBUS])
            world.note("fault", f"sicken {victim.name} {number.name}")
            victim.set_dial("crash", number)
            self._await_fresh_save("the job to get past a machine whose workers crash")
            victim.set_dial("crash", 0)

    def harried(self):
        for _ in self._rounds():
            life = self.random.randint(5, 45)
            self.world.note("fault", f"harry {life}")
            self._dial_all("doom", life)
            self._await_fresh_save("saves between frequent failures")
            self._dial_all("doom", 0)
            return
