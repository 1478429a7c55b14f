"""A seed chooses a job, its machines, and one kind of bad luck.

calm   One fault at a time, left in place until the job has gone on unaided. It may not pause.
muted  One machine's workers are cut off for good, but not its node. The job may not pause.
storm  Faults overlap, and last a while. The job may pause, but must finish when they are cured.
ruin   Several disks are spoiled at once. The job goes on, or pauses until told `--accept-older`.
hail   A worker is killed soon after every save, so that the job resumes from each. It may not pause.
dawn   Faults strike while the job starts.
dusk   Faults strike while the job ends, and frozen machines wake only when it is over.
bare   Checkpoints are off. A failure must end the run cleanly, and the same command starts afresh.
racks  A rack, or a contiguous third, is lost until the job has gone on unaided. It may not pause.
hasty  Racks are lost without waiting for the last to count again. The job may pause only if it did not.
coda   The coordinator is lost as the job ends. Once the user has been told, nothing may begin again.
slow   A machine straggles, and a worker may be killed as it is replaced. The job may not pause.
late   All is killed, and resumed with `--accept-older`, but some machines come late. The job may not go back.
"""

import json
import signal
import time
from dataclasses import dataclass
from pathlib import Path
from random import Random

from promises import stopping
from promises.faults import Faults
from promises.programs import GRAPH, LATER_PROGRAMS, NEWEST_PROGRAMS, PROGRAMS, WIDER_PROGRAMS

# The job must get past each of these while it lasts.
SURVIVABLE = ["kill_worker", "freeze_worker", "kill_machine", "kill_node_only", "kill_machine", "freeze_machine",
              "stutter", "ambush", "ambush", "power_cut", "spoil_disk", "spoil_disk", "failing_disk", "slow_disk",
              "cut_machine", "cut_pair", "kill_command"]
OF_THE_SUBMITTER = ["kill_submitter", "freeze_submitter", "cut_submitter", "partition", "blackout",
                    "submitter_power_cut", "second_command"]
FIRST_WIDER_SEED = 60_000  # Earlier seeds keep their jobs and faults.
FIRST_NEWEST_SEED = 200_000
FIRST_GRAPH_SEED = 400_000
PATIENCE = 90  # Seconds without progress that count as a hang.


@dataclass
class Setup:
    weather: str
    program: str
    machines: int
    spares: int
    processes: int
    tiles: int
    threads: int
    streamed: bool  # The machines cannot see the output directory.
    lags: list  # Microseconds for a sync, on each machine.
    pace: int  # Microseconds for an iteration.
    again: bool = False  # The same command is run once more, after the job has finished.
    leashed: bool = False  # The job cannot end its last iteration until a fault has struck.
    slowness: int = 1  # Multiplies the harness's own patience.
    racks: str = ""  # The label of each machine.
    two_disks: bool = False
    save_period: int = 0  # Seconds, if not the default.
    low_thresholds: bool = False
    lent: bool = False  # The machines cannot see the inputs.
    more_faults: tuple = ()  # Besides those that every seed draws.


def choose_setup(random, large=False):
    """Later additions draw from a copy of `random`, so that old seeds keep their faults."""
    later = Random(repr(random.getstate()))
    weather = random.choice(["calm"] * 4 + ["storm"] * 5 + ["dusk"] * 3 + ["ruin", "hail", "dawn", "bare"])
    if large:
        program = random.choice(["main", "main-traced"])
        return Setup("large", program, 20, 2, 1000, 1000, 1, False, [0] * 22, 0, slowness=4)
    program = random.choice([name for name in PROGRAMS if name not in LATER_PROGRAMS])
    machines = random.choice([2, 2, 3, 3, 4])
    spares = random.choice([1, 1, 2] if weather == "calm" else [0, 1, 1, 2])
    lags = [random.choice([0, 0, 5000, 20000]) for _ in range(machines + spares)]
    if program == "main":  # Nothing else holds it back.
        lags = [lag + 30000 for lag in lags]
    streamed = program != "rereading" and random.random() < 0.25
    if later.random() < len(LATER_PROGRAMS) / len(PROGRAMS):
        program = later.choice(LATER_PROGRAMS)
    if weather == "calm" and later.random() < 0.2:
        weather = "muted"
    processes, threads = random.randint(machines, machines + 2), random.choice([1, 1, 1, 2])
    return Setup(weather, program, machines, spares, processes, random.choice([6, 13]), threads, streamed, lags,
                 random.choice([2000, 4000]), again=random.random() < 0.25)


def widen(setup, random):
    """Adds the programs, options and weathers that came after the first campaigns."""
    if random.random() < 0.65:
        setup.program = random.choice(WIDER_PROGRAMS)
        setup.streamed &= setup.program not in ("replacing", "in-pieces")
    if random.random() < 0.3:
        setup.weather = random.choice(["racks", "racks", "racks", "slow", "late", "hail"])
    if setup.weather == "racks":
        setup.machines, setup.spares, setup.racks = random.choice(
            [(4, 2, ""), (3, 3, ""), (5, 2, ""), (6, 3, ""), (4, 2, "abcabc"), (4, 3, "abacabc"), (5, 2, "aabbccd")])
        setup.processes, setup.tiles = setup.machines + random.randint(0, 2), 13
        setup.lags = [random.choice(setup.lags) for _ in range(setup.machines + setup.spares)]
    if setup.weather == "bare" and setup.program == "replacing":  # It would read its own output.
        setup.weather = "hail"
    setup.two_disks = random.random() < (0.7 if setup.program in ("bulky", "patching", "in-pieces") else 0.1)
    setup.save_period = random.choice([0, 0, 1])


def widen_again(setup, random):
    if random.random() < 0.12:
        setup.program = random.choice(NEWEST_PROGRAMS)
    if setup.weather == "racks":
        setup.weather = random.choice(["racks", "hasty"])
        setup.pace = 10_000  # So that the job lasts for more losses.
    elif setup.weather != "bare" and setup.program not in ("main", "mistaken") and random.random() < 0.08:
        setup.weather = "coda"


def draw_a_graph(setup, random):
    """Without checkpoints it would read its own outputs."""
    if random.random() < 0.15 and setup.weather != "bare":
        setup.program, setup.streamed = f"{GRAPH}{random.randrange(10**6)}", False


class Weather:
    def __init__(self, world, random):
        self.world, self.random, self.faults = world, random, Faults(world, random)
        self.patience = PATIENCE * world.setup.slowness

    def pass_through(self):
        world = self.world
        if world.setup.weather == "bare":
            world.extra_options = ["--checkpoint", "off"]
        world.wait(lambda: world.commands, 1)
        getattr(self, world.setup.weather)()
        world.cure()
        if not world.went_wrong():
            self._await(lambda: False, "the end, with every fault cured")
        if not world.went_wrong() and world.setup.again:
            world.wait(lambda: not world.client.tessel.processes(), 10)
            must_compute, began = self.before_second_run(), time.time()
            world.submit()
            self._await(lambda: False, "the end of a second run")
            if must_compute and not any(event["time"] > began for event in world.events("started") + world.events("resumed")):
                world.find("second run", "it computed nothing")

    def before_second_run(self):
        """A finished job computes again only if this takes a result away, and says so. That of its last write makes it repeat its end,
        unless it reads its own files."""
        path = self.world.directory / "job" / "summary.json"
        summary = json.loads(path.read_text()) if path.exists() else {"contents": []}
        last = max(summary["contents"], key=lambda write: write["number"], default=None)
        if not last or summary["reads_own_files"] or last["iteration"] < summary["iterations"]:
            return False
        (self.world.directory / "out" / Path(last["file"]["path"]).name).unlink()
        return True

    def _is_over(self):
        return self.world.finished() or self.world.went_wrong()

    def _progress(self):
        """The last save. Without checkpoints, how many times the workers have done the iterations of a first save."""
        world = self.world
        if world.setup.weather != "bare":
            return world.saved()
        return (world.directory / "trace").read_bytes().count(b"\n") // (25 * world.processes)

    def _await(self, condition, what):
        """Returns whether it came while the job still runs."""
        world = self.world
        while True:
            before = self._progress()
            if not world.wait(lambda: self._is_over() or condition() or self._progress() > before, self.patience):
                status = world.status()
                world.find("goes on", f"no progress while waiting for {what}: {status['state']} {status.get('reason')}")
            if self._is_over():
                return False
            if condition():
                return True

    def _await_iteration(self, iteration, what="an iteration"):
        world = self.world
        return self._await(lambda: world.saved() >= iteration or world.ended_unattended(), what) \
            and not world.ended_unattended()

    def _await_fresh_save(self, what):
        """Of an iteration that no worker can have reached by now."""
        return self._await_iteration(self.world.saved() + 101, what)

    def _linger(self, seconds):
        return not self.world.wait(self._is_over, seconds)

    def calm(self):
        world, random = self.world, self.random
        going = self._await_iteration(random.randint(1, 150))
        while going and self._linger(random.uniform(0, 0.1)):
            name = random.choice([*SURVIVABLE, "stop", *world.setup.more_faults])
            cure = stopping.stop_and_resume(world, random) if name == "stop" else getattr(self.faults, name)()
            going = self._await_fresh_save(f"the job to get past {name} unaided")
            if cure:
                cure()
            going = going and self._await(self._all_present, "every machine to be back")

    def muted(self):
        if self._await_iteration(self.random.randint(1, 300)) and self._await(self._all_present, "every machine"):
            self.faults.mute_workers()

    def racks(self):
        going = self._await(self._all_present, "every machine") and self._await_iteration(self.random.randint(1, 150))
        while going and self._linger(self.random.uniform(0, 0.1)):
            cure = self.faults.lose_rack()
            going = self._await_fresh_save("the job to get past a lost rack unaided")
            failures = len(self.world.events("failed"))
            cure()
            going = going and self._await(self._all_present, "every machine to be back")
            for event in self.world.events("failed")[failures:] * going:
                self.world.find("newcomers", f"machines that came back gave {event}")

    def hasty(self):
        world, random = self.world, self.random
        going = self._await(self._all_present, "every machine") and self._await_iteration(random.randint(1, 150))
        while going:
            all_count, since, goal = self._all_present(), len(world.events()), world.saved() + 101
            cure = self.faults.lose_rack()

            def pauses():
                return [event for event in world.events()[since:] if event["event"] == "paused"]

            self._await(lambda: world.saved() >= goal or pauses() or world.ended_unattended(), "a pause or progress")
            if all_count and pauses():
                world.find("newcomers", f"every machine was listed, and a lost rack gave {pauses()[0]}")
            cure()
            if pauses():
                self._give_up_if_stuck()
                if world.went_back:
                    return
            going = self._linger(random.choice([0, 0.1, 0.3, 0.6, 1, 2])) and not world.ended_unattended()

    def coda(self):
        world, random = self.world, self.random
        world.leash.touch()
        last = f" {world.program.traced} "
        if not self._await(lambda: last in (world.directory / "trace").read_text()[-4000:], "the last iteration"):
            return
        leaders = [one["name"] for one in world.status()["machines"] if one["coordinator"]]
        victim = next((machine for machine in world.machines if machine.name in leaders), world.machines[0])
        world.leash.unlink()
        time.sleep(random.uniform(0, random.choice([0.02, 0.1, 0.3])))
        self._with_cure(self.faults.lose(victim))
        self._await(lambda: False, "the end")
        world.cure()
        world.wait(lambda: not any(machine.tessel.processes() for machine in world.machines), 15)

    def slow(self):
        world = self.world
        if self._await_iteration(1):
            cure = self.faults.straggle()
            self._await(lambda: world.events("straggler"), "the straggler to be named")
            if self._linger(self.random.uniform(0, 2)) and self.random.random() < 0.6:
                self.faults.kill_worker()
            self._await_fresh_save("the job to get past a straggler")
            cure()

    def late(self):
        world, random = self.world, self.random
        if self._await_iteration(random.randint(1, 400)):
            late = random.sample(world.machines, random.randint(1, len(world.machines) - 1))
            world.note("fault", f"late {[machine.name for machine in late]}")
            release = self.faults.hold_down(world.client, *world.machines)
            world.later(random.choice([4, 10, 20]), self.faults.hold_down(*late))
            world.extra_options = ["--accept-older"]
            release()
            self._await_fresh_save("the late machines")

    def _all_present(self):
        """A machine that returns must become a spare. Only then is one at hand for the next fault."""
        world = self.world
        world.wait(lambda: not world.cures, 10)
        listed = {machine["name"] for machine in world.status()["machines"]}
        return all(one.name in listed and one.node.process.poll() is None for one in world.machines) \
            or world.ended_unattended()

    def storm(self):
        world, random = self.world, self.random
        self._await_iteration(random.choice([1, random.randint(1, 300)]))
        while not self._is_over() and self._gust(random.randint(2, 5)):
            world.wait(lambda: not world.cures or world.finished(), 30)
            if not self._await_fresh_save("the job to go on after a gust"):
                break
            if random.random() < 0.2:
                self._with_cure(self.faults.shortage())
            elif random.random() < 0.15:
                stopping.stop_and_resume(world, random)

    def _gust(self, count):
        """At most one disk is spoiled, as the promises assume."""
        world, random = self.world, self.random
        choices = [name for name in SURVIVABLE if name != "spoil_disk"] + OF_THE_SUBMITTER
        names = random.choices([*choices, "lose_packets", "full_output", *world.setup.more_faults], k=count)
        if random.random() < 0.5 and world.saved() > 0:
            names[random.randrange(count)] = "spoil_disk"
        for name in names:
            if not self._linger(random.uniform(0, 0.1)):
                return False
            events = len(world.events())
            self._with_cure(getattr(self.faults, name)())
            after = random.choice([None, None, "failed", "resumed"])  # So as to strike in a recovery.
            world.wait(lambda: not after or self._heard(events, after), 7)
        return True

    def _heard(self, since, name):
        """The event, or that the job is going on without it."""
        news = [event["event"] for event in self.world.events()[since:]]
        return name in news or news.count("saved") > 2 or self.world.finished()

    def _with_cure(self, cure):
        seconds = self.random.choice([0, 0.3, 1, 3, 4.9, 5.3, 6, 9])
        if cure:
            self.world.later(seconds, cure)

    def ruin(self):
        if not self._await_iteration(self.random.randint(1, 400)):
            return
        self.faults.ruin()()
        self._give_up_if_stuck()

    def _give_up_if_stuck(self):
        world = self.world
        goal, began = world.saved() + 101, time.time()

        def stuck():
            """The pause may have come while the disks were still being spoiled."""
            last = world.events()[-1]
            return last["event"] == "paused" and time.time() > max(last["time"], began) + 10

        if self._await(lambda: world.saved() >= goal or stuck(), "a pause or progress") and stuck():
            if stopping.stop(world, self.random):
                world.went_back, world.extra_options = time.time(), ["--accept-older"]
            stopping.resume(world)

    def hail(self):
        while self._await_iteration(self.world.saved() + 1) and self._linger(self.random.uniform(0, 0.05)):
            events = len(self.world.events())
            self.faults.kill_worker()
            self.world.wait(lambda: self._heard(events, "resumed"), self.patience)

    def dawn(self):
        self._linger(self.random.uniform(0, 0.4))
        self._gust(self.random.randint(1, 4))

    def dusk(self):
        world, random = self.world, self.random
        if not self._await_iteration(world.program.iterations - 100):
            return
        writers = [world.client] if world.setup.streamed else world.machines
        victims = random.choice([world.machines, world.machines, writers])
        first = random.choice(["output", "rename", "renamed", "full", "gust"])
        if first == "full":
            self._with_cure(self.faults.full_output())
        elif first != "gust":
            if victims == [world.client]:
                world.command.may_end_with |= {-signal.SIGKILL, 70, 75}  # It may outlive its keeper.
            wake = self.faults.ambush_at(first, victims, seconds=5)
            world.later(20 if world.setup.spares and victims == world.machines else 6, wake)
        if first == "gust" or random.random() < 0.4:
            self._gust(random.randint(1, 3))
        self._linger(30)

    def bare(self):
        world, random = self.world, self.random
        world.went_back = time.time()
        if not self._await(lambda: world.events("started"), "the start") or not self._linger(random.uniform(0, 1.5)):
            return
        stopping.hold(world)
        cure = self._bare_fault()
        if not world.wait(lambda: world.command.running.process.poll() is not None, self.patience):
            world.find("promise 1", "without checkpoints, the run neither ended nor failed")
        elif hidden := [path.name for path in (world.directory / "out").glob(".*")]:
            world.find("promise 1", f"without checkpoints, a failure left {hidden}")
        if cure:
            cure()
        stopping.resume(world)

    def _bare_fault(self):
        names = ["kill_worker", "kill_machine", "freeze_machine", "cut_machine", "ambush"]
        return getattr(self.faults, self.random.choice(names))()

    def large(self):
        names = ["kill_worker", "kill_machine", "spoil_disk", "power_cut", "freeze_machine", "cut_machine"]
        for name in self.random.sample(names, 2):
            if self._await_iteration(self.world.saved() + 1):
                self._with_cure(getattr(self.faults, name)())
                self._await_iteration(self.world.saved() + 51)
