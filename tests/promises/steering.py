"""What a user does with a job that is under way, and outputs that go back in time.

steered  Among faults, a tunable is changed and the job is exported, also by a later build. A twin gives the right values.
rewound  The submitter's outputs are put back. Each that is then wrong is named, and the same command mends it.
"""

import hashlib
import re
import shutil
import signal
import subprocess
import time
from dataclasses import dataclass, replace
from pathlib import Path
from random import Random

import numpy as np

from promises import stopping
from promises.keeping import Keeping
from promises.programs import Program
from promises.routine import OF_ONE_MACHINE
from promises.weather import Setup
from support import TESSEL, Running, files_in, locked

FIRST_STEERING_SEED = 941_000
PRIME = 998244353


def steer(setup: Setup, random: Random) -> None:
    if setup.program == "recurring" and setup.low_thresholds:
        setup.program = "recurring-small"
    if setup.weather in ("calm", "storm", "hail", "racks", "drained", "preempted", "sick") and random.random() < 0.2:
        setup.program, setup.low_thresholds, setup.save_period, setup.lent = "splitting", True, 0, False
    if setup.weather not in ("racks", "hasty") and setup.spares and random.random() < 0.15:
        setup.weather, setup.program = random.choice([("steered", "steered")] * 3 + [("rewound", "writing")])
        setup.lent, setup.pace = False, 10_000
        setup.streamed |= setup.weather == "rewound"


def twin(tuned: list[dict], iterations: int) -> tuple[dict[str, np.ndarray], str]:
    """The variables and the lines of steered.tsl after so many iterations, with those `tuned` events."""
    steps = {event["iteration"]: int(event["values"]["step"]) for event in tuned}
    a, total, mark, step, lines = np.ones(1500, np.int64), np.zeros(1500), 0, 1, ""
    for k in range(iterations):
        step = steps.get(k, step)
        a = (a + 3 * np.roll(a, -1) + np.arange(1500) * step + mark) % PRIME
        mark, total = int(a.sum()) % PRIME, total + 0.5 * a
        lines += f"{k} {step} {mark}\n" * (k % 7 == 0)
    numbers = {"mark": mark, "done": iterations, "k": iterations - 1}
    return {"a": a, "total": total} | {name: np.array([value]) for name, value in numbers.items()}, lines


def as_tuned(program: Program, tuned: list[dict], out: Path) -> Program:
    """What the job must give after those changes. A file's header is taken as it is, if NumPy reads it rightly."""
    values, lines = twin(tuned, program.iterations)
    files = {}
    for path in (out / name for name in program.files):
        is_right = path.exists() and np.array_equal(np.load(path), values[path.stem])
        files[path.name] = hashlib.sha256(path.read_bytes()).hexdigest() if is_right else "the twin's"
    return replace(program, files=files, printed=lines)


def wrong_changes(tuned: list[dict], asked: dict[int, int]) -> str:
    """`asked` has, for each value in rising order, the last save before it was asked for. Only the last must be made."""
    made = [(event["iteration"], int(event["values"]["step"])) for event in tuned]
    is_early = any(step not in asked or iteration < asked[step] for iteration, step in made)
    steps = [step for _, step in made]
    if is_early or made != sorted(made) or steps != sorted(set(steps)) or steps[-1:] != list(asked)[-1:]:
        return f"the changes (iteration, step) were {made}, after {asked} were asked for"
    return ""


def _later_build(shelf: Path) -> Path:
    """The same program, under another hash."""
    path = shelf / "later" / "tessel"
    with locked(shelf / "lock"):
        if not path.exists():
            own = re.search(rb"build (\w+)", subprocess.check_output([TESSEL, "--version"]))[1]
            path.parent.mkdir()
            path.write_bytes(TESSEL.read_bytes().replace(own, b"0" * len(own)))
            path.chmod(0o700)
    return path


@dataclass
class Export:
    running: Running
    folder: Path
    saved: int  # When it began.
    is_later: bool

    def is_right(self, tuned: list[dict]) -> bool:
        """One that failed has left no wrong file. A later build may leave out what it says was put off."""
        found = {path.stem: np.load(path) for path in self.folder.glob("*.npy")}
        is_whole = self.running.process.returncode == 0
        if not is_whole and not found:
            return True
        iteration = int(re.search(r"iteration (\d+)", self.running.stdout)[1])
        values = twin(tuned, iteration)[0]
        put_off = re.findall(r"^(\w+) .*put off", self.running.stdout, re.MULTILINE) * self.is_later
        due = [name for name in values if name in found or (is_whole and name not in put_off)]
        return iteration >= self.saved and all(np.array_equal(found.get(name), values[name]) for name in due)


class Steering(Keeping):
    def steered(self) -> None:
        world, random, asked, exports = self.world, self.random, {}, []
        for step, _ in enumerate(self._rounds(), 2):
            if world.saved() > 500:
                break
            name = random.choice([*OF_ONE_MACHINE, "spoil_disk", "kill_submitter", "submitter_power_cut", "blackout", "stop"])
            is_stopped = name == "stop" and stopping.stop(world, random)
            exports.append(self._export(world.directory / f"export-{step}", is_stopped))
            if is_stopped or random.random() < 0.4:
                self._await_export(exports[-1], statuses=[0])
            if random.random() < 0.7 and not self._is_over():
                asked[step], world.extra_options = world.saved(), ["--set", f"step={step}"]
                world.note("fault", f"tune {step}")
                world.submit()
            if name == "stop":
                stopping.resume(world)
            elif self._linger(random.uniform(0, random.choice([0.1, 0.5, 2]))):
                self._with_cure(getattr(self.faults, name)())
            self._await_export(exports[-1], statuses=[0, 1, 75])
            self._await_iteration(world.saved() + 1)
        self._await(lambda: False, "the end")
        tuned = world.events("tuned")
        world.program = as_tuned(world.program, tuned, world.directory / "out")
        if world.finished() and (text := wrong_changes(tuned, asked)):
            world.find("tuning", text)
        for export in exports:
            if not export.is_right(tuned):
                world.find("export", f"{export.folder.name} is wrong, or older than {export.saved}: {export.running.stdout}")

    def _export(self, folder: Path, is_stopped: bool) -> Export:
        world, is_later = self.world, self.random.random() < 0.5
        words = [_later_build(world.program.probe.parent) if is_later else TESSEL, "export", "job", "--output", folder]
        words += ["-n", self.random.randint(1, 3)]
        words += [word for machine in world.machines for word in ("--scratch", machine.disk.scratch)] * is_stopped
        environment, saved = {"TESSEL_BUILDS": str(world.directory / "no-builds")} if is_later else {}, world.saved()
        world.note("fault", f"export{'_later' * is_later} {folder.name}")
        return Export(world.holder.start_other(*world.client.prefix, *words, env=environment), folder, saved, is_later)

    def _await_export(self, export: Export, statuses: list[int]) -> None:
        world, process = self.world, export.running.process
        world.wait(lambda: process.poll() is not None, self.patience)
        if process.poll() not in statuses and not (process.poll() in (1, 75) and world.events("finished")):
            world.find("export", f"{export.folder.name} had status {process.poll()}: {export.running.stderr[-300:]}")

    def rewound(self) -> None:
        """The machines cannot see the outputs, so only the submitter need stand still."""
        world, random = self.world, self.random
        out, earlier = world.directory / "out", world.directory / "earlier"
        if not self._await_iteration(random.randint(1, 250)):
            return
        world.client.signal_all(signal.SIGSTOP)
        time.sleep(0.1)  # For calls that are under way.
        shutil.copytree(out, earlier)
        world.client.signal_all(signal.SIGCONT)
        if not self._await_iteration(world.saved() + random.randint(1, 200)):
            return
        world.note("fault", "rewind")
        release = self.faults.hold_down(world.client)
        for path in out.iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        shutil.copytree(earlier, out, dirs_exist_ok=True)
        world.sightings.clear()
        world.submit()
        world.command.may_end_with.add(75)  # If a file was lost before it was published.
        self._await(lambda: world.command.running.process.poll() is not None, "the end")
        found, said = files_in(out), world.command.running.stderr
        wrong = [name for name, digest in world.program.files.items() if found.get(name) != digest]
        if world.finished() and (unnamed := [name for name in wrong if name not in said]):
            world.find("outputs", f"{unnamed} went back in time, and were not named")
        elif wrong:
            world.wait(lambda: not world.client.tessel.processes(), 10)
            world.went_back = time.time()
            world.submit()
        release()
