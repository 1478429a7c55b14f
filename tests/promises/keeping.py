"""Inputs that are kept with the checkpoint, or lent by the submitter.

bereft  The inputs are removed, or given other values, once they are kept. Every recovery must do without them.
"""

from random import Random

from promises.programs import KEEPING_PROGRAMS
from promises.routine import OF_ONE_MACHINE, Routine
from promises.weather import Setup

FIRST_KEEPING_SEED = 810_000


def keep(setup: Setup, random: Random) -> None:
    if setup.weather not in ("meddled", "published") and random.random() < 0.5:
        setup.program = random.choice(KEEPING_PROGRAMS)
    if setup.weather not in ("racks", "hasty") and setup.spares and random.random() < 0.15:
        setup.weather, setup.program = "bereft", "keeping"
    has_inputs = setup.program in ("keeping", "sharing") or setup.program.startswith("main")
    setup.lent = has_inputs and random.random() < 0.4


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
