"""A machine's own speeds, as the options of predict.py, by programs that have nothing to do with Tessel."""

from __future__ import annotations

import mmap
import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

PIECE = 8 << 20  # Bytes of one write.


def memory_gb_s(workers: int, size: int) -> float:
    """Each worker adds one array of `size` bytes to another, ten times. NumPy lets threads run side by side."""

    def add(arrays: np.ndarray) -> None:
        for _ in range(10):
            np.add(arrays[0], arrays[1], out=arrays[0])

    arrays = [np.ones((2, size // 8)) for _ in range(workers)]
    began = time.monotonic()
    with ThreadPoolExecutor(workers) as pool:
        list(pool.map(add, arrays))
    return workers * 10 * 3 * size / 1e9 / (time.monotonic() - began)


def disk(folder: Path, size: int) -> dict[str, float]:
    """It writes past the page cache, as a save does."""
    piece, path = mmap.mmap(-1, PIECE), folder / "probe"
    piece.write(os.urandom(PIECE))
    file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    path.unlink()

    def synced(pieces: int, length: int) -> float:
        began = time.monotonic()
        for number in range(pieces):
            os.pwrite(file, memoryview(piece)[:length], number * length)
        os.fdatasync(file)
        return time.monotonic() - began

    pieces = max(1, size // PIECE)
    speeds = {"disk_gb_s": pieces * PIECE / 1e9 / synced(pieces, PIECE), "sync_ms": 1e3 * statistics.median(synced(1, 4096) for _ in range(20))}
    os.close(file)
    return speeds


def slowest(machines: list[dict[str, float]]) -> dict[str, float]:
    """All wait for the slowest machine, so the model takes its figures."""
    return {name: (min if name.endswith("_gb_s") else max)(machine[name] for machine in machines) for name in machines[0]}
