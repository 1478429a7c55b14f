"""Replays an iteration of the main job, message by message, from the layout that the build at hand would choose.

A machine has one link in each direction, which carries one message at a time. Switches are never the limit, and a
message costs no processor time. The machine computes for as long as its busiest tile does.
"""

from __future__ import annotations

import heapq
import itertools
import math
import random
import subprocess
import tempfile
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Generator, NamedTuple

from rays import Survey
from support import TESSEL

INSTALMENTS = 8  # dense::kInstalments
RADIX = 8  # Of a round between machines: collectives/routes.cpp
ROUND_BYTES = 600  # The states of the convergence test.
REPLAYED = 4  # Iterations, of which the first only puts the machines out of step.


class Phase(NamedTuple):
    """Messages that are sent together: a hop, an instalment of the halo, or a level of the round."""

    kind: str
    number: int


class Noise(NamedTuple):
    """So often a second, at random, each machine loses one of these stretches of a sweep."""

    rate: float
    stretches_s: list[float]


SILENCE = Noise(0, [])


@dataclass
class Machine:
    cells: int = 0
    work: float = 0  # Of its busiest tile, over the mean tile's.
    sends: dict[Phase, list[tuple[int, float]]] = field(default_factory=lambda: defaultdict(list))  # To whom, and the bytes.
    expects: dict[Phase, int] = field(default_factory=lambda: defaultdict(int))  # Messages.

    def bytes_sent(self, kind: str = "") -> float:
        return sum(size for phase, messages in self.sends.items() if kind in ("", phase.kind) for _, size in messages)


def depth_of(machines: int, radix: int = RADIX) -> int:
    return next(depth for depth in itertools.count() if radix**depth >= machines)


def add_message(machines: list[Machine], phase: Phase, source: int, target: int, size: float) -> None:
    machines[source].sends[phase].append((target, size))
    machines[target].expects[phase] += 1


def add_round(machines: list[Machine], group: range, level: int) -> None:
    """Each machine hears from one machine in each of the other parts of its group."""
    if len(group) < 2:
        return
    count = next(count for count in itertools.count(2) if depth_of(len(group), count) <= depth_of(len(group)))
    parts = [group[math.ceil(i * len(group) / count) : math.ceil((i + 1) * len(group) / count)] for i in range(count)]
    for part in parts:
        add_round(machines, part, level - 1)
    for own, other in itertools.permutations(parts, 2):
        for place, machine in enumerate(own):
            add_message(machines, Phase("round", level), other[place % len(other)], machine, ROUND_BYTES)


def lay_out(survey: Survey, count: int, workers: int) -> list[Machine]:
    """Of `count` machines with `workers` each."""
    machines, all_work = [Machine() for _ in range(count)], 0.0
    stride = max(1, survey.rays // 160_000)
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder) / "traffic"
        words = [TESSEL.parents[1] / "tests" / "count_balance", survey.n, survey.rays, count * workers, workers, stride, path]
        subprocess.run(list(map(str, words)), check=True, stdout=subprocess.DEVNULL)
        for kind, *numbers in map(str.split, path.read_text().splitlines()):
            if kind == "tile":
                machine, work = machines[int(numbers[0])], float(numbers[2])
                machine.cells += int(numbers[1])
                machine.work = max(machine.work, work)
                all_work += work
            else:
                add_message(machines, Phase(kind, int(numbers[0])), int(numbers[1]), int(numbers[2]), float(numbers[3]))
    add_round(machines, range(count), depth_of(count) - 1)
    for number, machine in enumerate(machines):
        machine.work *= count * workers / all_work
        for messages in machine.sends.values():  # So that not all begin with the same receiver.
            messages.sort(key=lambda message: (message[0] - number) % count)
    return machines


class Replay:
    def __init__(self, machines: list[Machine], sweep_s: float, link_bytes_a_s: float, latency_s: float, noise: Noise = SILENCE) -> None:
        """`sweep_s` is the mean tile's."""
        self.machines, self.sweep_s, self.link, self.latency_s, self.noise = machines, sweep_s, link_bytes_a_s, latency_s, noise
        self.chance = random.Random(0)
        self.in_flight: list[tuple[float, int, float, tuple[int, Phase]]] = []  # By when the first byte arrives.
        self.ends = [0.0] * REPLAYED

    def _life(self, machine: Machine) -> Generator[tuple[int, Phase], float, None]:
        """Yields each phase that it must wait for, and is told when the last of that has arrived."""
        now = link_is_free = 0.0

        def send(kind: str, number: int) -> None:
            nonlocal link_is_free
            for target, size in machine.sends.get(Phase(kind, number), ()):
                start = max(now, link_is_free)
                link_is_free = start + size / self.link
                heapq.heappush(self.in_flight, (start + self.latency_s, target, size / self.link, (trip, Phase(kind, number))))

        def wait(kind: str, number: int) -> Generator[tuple[int, Phase], float, None]:
            nonlocal now
            if machine.expects.get(Phase(kind, number)):
                now = max(now, (yield trip, Phase(kind, number)))

        for trip in range(REPLAYED):
            for hop in range(2):
                send("values", hop)
                yield from wait("values", hop)
            for instalment in range(INSTALMENTS):
                seconds = self.sweep_s * machine.work / INSTALMENTS
                now += seconds + (self.chance.choice(self.noise.stretches_s) if self.chance.random() < seconds * self.noise.rate else 0)
                if instalment == INSTALMENTS - 1:
                    send("sums", 0)
                send("halo", instalment)
            yield from wait("sums", 0)
            send("sums", 1)
            yield from wait("sums", 1)
            for instalment in range(INSTALMENTS):
                yield from wait("halo", instalment)
            for level in range(depth_of(len(self.machines))):
                send("round", level)
                yield from wait("round", level)
            self.ends[trip] = max(self.ends[trip], now)

    def seconds_an_iteration(self) -> float:
        lives = [self._life(machine) for machine in self.machines]
        awaited = [next(life, None) for life in lives]
        link_is_free = [0.0] * len(lives)
        arrivals: list[dict[tuple[int, Phase], list[float]]] = [defaultdict(list) for _ in lives]
        while self.in_flight:
            first_byte, target, seconds, tag = heapq.heappop(self.in_flight)
            link_is_free[target] = max(link_is_free[target], first_byte) + seconds
            arrivals[target][tag].append(link_is_free[target])
            while (wanted := awaited[target]) and len(arrivals[target][wanted]) == self.machines[target].expects[wanted[1]]:
                try:
                    awaited[target] = lives[target].send(arrivals[target].pop(wanted)[-1])
                except StopIteration:
                    awaited[target] = None
        assert not any(awaited)
        return (self.ends[-1] - self.ends[0]) / (REPLAYED - 1)
