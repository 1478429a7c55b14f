"""Inputs that are kept with the checkpoint, or lent by the submitter.

bereft  The inputs are removed, or given other values, once they are kept. Every recovery must do without them.
fickle  An input is given other values while none, some or all of it is kept. A recovery does without it, or refuses it.
"""

from random import Random

from promises import stopping
from promises.programs import KEEPING_PROGRAMS, lay_out_inputs
from promises.routine import OF_ONE_MACHINE, Routine
from promises.weather import Setup

FIRST_KEEPING_SEED = 810_000
FIRST_FICKLE_SEED = 910_000


def keep(setup: Setup, random: Random) -> None:
    if setup.weather not in ("meddled", "published") and random.random() < 0.5:
        setup.program = random.choice(KEEPING_PROGRAMS)
    if setup.weather not in ("racks", "hasty") and setup.spares and random.random() < 0.15:
        setup.weather, setup.program = "bereft", "keeping"
    has_inputs = setup.program in ("keeping", "sharing") or setup.program.startswith("main")
    setup.lent = has_inputs and random.random() < 0.4


def draw_fickle_or_recurring(setup: Setup, random: Random) -> None:
    if setup.program in KEEPING_PROGRAMS and setup.weather != "bereft" and random.random() < 0.2:
        setup.program, setup.lent = "recurring", False
    if setup.weather not in ("racks", "hasty") and setup.spares and random.random() < 0.06:
        setup.weather, setup.program, setup.lent = "fickle", "hoarding", random.random() < 0.4


class Keeping(Routine):
    def bereft(self) -> None:
        """The inputs are so small that two saves keep all of them."""
        world, random = self.world, self.random
        contents = {path: path.read_bytes() for path in sorted((world.directory / "in").iterdir())}
        if not self._await_fresh_save("the inputs to be kept"):
            return
        for _ in self._rounds():
            world.note("fault", "bereave")
            for path, content in contents.items():
                path.write_bytes(content[:-3] + bytes([content[-3] ^ 1]) + content[-2:])
                if random.random() < 0.5:
                    path.unlink()
            self._get_past(getattr(self.faults, random.choice([*OF_ONE_MACHINE, "spoil_disk", "spoil_disk"]))())
        for path, content in contents.items():
            path.write_bytes(content)

    def fickle(self) -> None:
        world, random = self.world, self.random
        lay_out_inputs("hoarding", world.directory / "other", variant=1)
        for _ in self._rounds():
            if random.random() < 0.4:  # After which the job keeps its inputs faster.
                self._get_past(self._lose_one())
                continue
            path = world.directory / "in" / random.choice(["A.npz", "samples.npy"])
            content, command, goal = path.read_bytes(), world.command.running, world.saved() + 101
            world.note("fault", f"swap {path.name}")
            path.write_bytes((world.directory / "other" / "in" / path.name).read_bytes())
            stopping.hold(world)
            cure = self._lose_one()
            self._await(lambda: command.process.poll() is not None or world.saved() >= goal, "progress or a refusal")
            status = command.process.poll()
            world.note("heard", f"status {status}")
            if status not in (None, 0) and path.name not in command.stderr:
                world.find("refusal", f"a changed {path.name} gave {status}: {command.stderr[-300:]}")
            path.write_bytes(content)
            if cure:
                cure()
            stopping.resume(world)
            if status:
                self._await_fresh_save("the job to resume with its old input")
