"""What the workers' own trace shows. `saboteur.c` and `promises/probe.c` write it."""

from typing import NamedTuple

MOST_LOST = 50


class Step(NamedTuple):
    """A worker has done an iteration."""

    pid: int
    iteration: int
    time: int
    born: float = float("inf")  # When the worker began its epoch, if that is known.

    @property
    def life(self):
        """A process may serve several epochs, and is another worker in each."""
        return self.pid, self.born


def steps_in(path):
    return [Step(*map(int, line.split())) for line in path.read_text().splitlines()]


def losses(steps):
    """For each worker, how many iterations behind the furthest that any had done it started.

    One that was held up in its first iteration reports it on waking, however far the job has got without it. Its epoch
    is over, so it never gets beyond a save. Only such a worker is judged by how far the job was when it was born.
    """
    last, furthest, found = {step.life: step.iteration for step in steps}, 0, {}
    for number, step in enumerate(steps):
        if step.life not in found:
            start, reached = step.iteration - 1, furthest
            if reached > start + MOST_LOST >= last[step.life]:
                reached = max((one.iteration for one in steps[:number] if one.time <= step.born), default=0)
            found[step.life] = reached - start
        furthest = max(furthest, step.iteration)
    return list(found.values())
