"""When outputs may appear. The programs here write `stepK.npy` in iteration K + 1, and the same to `latest.npy`."""

import re

from faults import traces
from promises.checks import held_twice

NUMBERED = ("writing", "rereading", "replacing")


def _step(name):
    return int(match[1]) if (match := re.fullmatch(r"step(\d+)\.npy", name)) else None


def _before_the_end(world):
    """What was seen before any worker had done the last iteration, in a job that saves and never went back."""
    if world.setup.program not in NUMBERED or world.went_back:
        return []
    ends = [step.time / 1e9 for step in traces.steps_in(world.directory / "trace") if step.iteration == world.program.traced]
    return [sighting for sighting in world.sightings if sighting.time < min(ends, default=float("inf"))]


def covered_by_a_save(world):
    for time, name, _ in _before_the_end(world):
        if (step := _step(name)) is not None and not any(saved > step for _, saved in held_twice(world, time)):
            yield f"{name} appeared before a save covered it"


def never_an_older_version(world):
    steps = {digest: _step(name) for name, digest in world.program.files.items() if _step(name) is not None}
    seen = [steps[digest] for _, name, digest in _before_the_end(world) if name == "latest.npy" and digest in steps]
    if seen != sorted(seen):
        yield f"latest.npy had the steps {seen}, in that order"


def inputs_stay(world):
    for _, name, digest in _before_the_end(world) if world.setup.program == "replacing" else []:
        if name == "latest.npy" and digest != world.program.files["first.npy"]:
            yield "an input was replaced before the job had finished"


CHECKS = [covered_by_a_save, never_an_older_version, inputs_stay]
