#!/usr/bin/python3
"""Other programs that take a share of each core's time, at random moments, as on a shared machine.

    strangers.py SHARE SEED COMMAND...

Each core has a process in a session of its own, as another user's would be. It sleeps, and then
computes for a burst of 1 to 100 ms of processor time, spread evenly over the logarithm. Bursts begin
at times that the seed fixes, so two commands meet the same demand, and a command that keeps a stranger
waiting does not put off its later bursts.
"""

import contextlib
import math
import multiprocessing
import os
import random
import subprocess
import sys
import time
from collections.abc import Iterator

SHORTEST_S, LONGEST_S = 0.001, 0.1
MEAN_S = (LONGEST_S - SHORTEST_S) / math.log(LONGEST_S / SHORTEST_S)


def bursts(share: float, seed: int, core: int) -> Iterator[tuple[float, float]]:
    """Yields the start and the length of each burst on a core, in seconds."""
    dice, start = random.Random(f"{seed} {core}"), 0.0
    while True:
        start += dice.expovariate(share / MEAN_S)
        yield start, SHORTEST_S * (LONGEST_S / SHORTEST_S) ** dice.random()


def disturb(share: float, seed: int, core: int, parent: int) -> None:
    os.setsid()
    os.sched_setaffinity(0, {core})
    origin = time.monotonic()
    for start, length in bursts(share, seed, core):
        time.sleep(max(0.0, origin + start - time.monotonic()))
        if os.getppid() != parent:
            return
        end = time.process_time() + length
        while time.process_time() < end:
            sum(range(1000))


@contextlib.contextmanager
def strangers(share: float, seed: int) -> Iterator[None]:
    """Disturbs all the cores that this process may use, unless the share is 0."""
    cores = os.sched_getaffinity(0) if share > 0 else []
    processes = [multiprocessing.Process(target=disturb, args=(share, seed, core, os.getpid())) for core in cores]
    for process in processes:
        process.start()
    try:
        yield
    finally:
        for process in processes:
            process.kill()
            process.join()


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    with strangers(float(sys.argv[1]), int(sys.argv[2])):
        sys.exit(subprocess.run(sys.argv[3:]).returncode)
