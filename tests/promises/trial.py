"""One faulted run, from a seed to a verdict."""

import json
import shutil
from dataclasses import asdict
from random import Random

from promises import checks, publishing
from promises.keeping import FIRST_FICKLE_SEED, FIRST_KEEPING_SEED, draw_fickle_or_recurring, keep
from promises.programs import prepare
from promises.routine import FIRST_GROWN_SEED, grow
from promises.steering import FIRST_STEERING_SEED, Steering, steer
from promises.weather import (FIRST_GRAPH_SEED, FIRST_NEWEST_SEED, FIRST_WIDER_SEED, choose_setup, draw_a_graph, widen,
                              widen_again)
from promises.world import World


def _write_story(world):
    """Everything that was sent, done and heard, in the order of time."""
    told = [(note["time"], f"{note['kind']}: {note['text']}") for note in world.notes]
    told += [(event.pop("time"), f"    {json.dumps(event)}") for event in world.events()]
    start = min(told)[0]
    lines = [f"{world.setup}, from {start}", *(f"{time - start:7.3f} {text}" for time, text in sorted(told))]
    for number, command in enumerate(world.commands):
        running = command.running
        lines.append(f"command {number} had status {running.process.poll()}:\n{running.stderr}")
        (world.directory / f"stdout-{number}").write_text(running.stdout)
    (world.directory / "story").write_text("\n".join(lines))


def _await_departure(world):
    """Nothing of a finished job stays. Nodes that missed the end leave only after --patience."""
    if world.finished() and not world.wait(lambda: not world.client.tessel.processes(), 30):
        world.find("leaves", f"the submitter still has {world.client.tessel.processes()}")
    world.wait(lambda: all(one.node.process.poll() is not None for one in world.machines if one.node), 2)
    for machine in world.machines:
        world.collect(machine)


def run_trial(seed, directory, large=False, script=Steering, **changes):
    """Returns a summary. The record is kept in `directory`/`seed` only if there are findings.

    `script` and `changes` to the setup pin down a case that a campaign has found.
    """
    random = Random(seed)
    setup = choose_setup(random, large)
    if seed >= FIRST_WIDER_SEED and not large:
        widen(setup, random)
    if seed >= FIRST_NEWEST_SEED and not large:
        widen_again(setup, random)
    if seed >= FIRST_GRAPH_SEED and not large:
        draw_a_graph(setup, random)
    if seed >= FIRST_GROWN_SEED and not large:
        grow(setup, random)
    if seed >= FIRST_KEEPING_SEED and not large:
        keep(setup, random)
    if seed >= FIRST_FICKLE_SEED and not large:
        draw_fickle_or_recurring(setup, random)
    if seed >= FIRST_STEERING_SEED and not large:
        steer(setup, random)
    vars(setup).update(changes)
    program = prepare(directory / "shelf", setup.program, setup.tiles, setup.low_thresholds)
    shutil.rmtree(directory / str(seed), ignore_errors=True)
    world = World(directory / str(seed), setup, program)
    try:
        script(world, random).pass_through()
        _await_departure(world)
        for check in checks.CHECKS + publishing.CHECKS:
            for text in list(check(world))[:3]:
                world.find(check.__name__.replace("_", " "), text)
    finally:
        _write_story(world)
        world.close()

    ended = min((event["time"] for event in world.events("finished")), default=float("inf"))
    summary = {
        "seed": seed,
        "setup": asdict(setup),
        "faults": [note["text"].split()[0] for note in world.notes if note["kind"] == "fault" and note["time"] < ended],
        "events": [event["event"] for event in world.events()],
        "commands": len(world.commands),
        "verified": world.verified,
        "most_lost": world.most_lost,
        "lost_of_members": getattr(world, "lost_of_members", (0, 0)),
        "went_back": bool(world.went_back),
        "findings": world.findings,
    }
    if not world.findings:
        shutil.rmtree(world.directory)
    return summary
