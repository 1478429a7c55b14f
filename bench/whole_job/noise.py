"""Measures when a node takes a core from its workers, between saves, and for how long."""

from __future__ import annotations

import os
import time
from pathlib import Path
from typing import Any

from support import Tessel

SECONDS, TICK_S, WINDOW_S = 8, 0.1, 0.02
SLOW_PROGRAM = """extern fn usleep(microseconds: i32) -> i32 from "libc.so.6"
var u: [0..64] int
iterate k in 0..1000 { u += int(usleep(i32(250_000 + k))) }
"""


def stretches_of(pid: int) -> list[tuple[float, float]]:
    """When each ended, and its processor time. The kernel adds that up as a thread leaves its core."""
    files = [(task / "schedstat").open("rb", buffering=0) for task in Path(f"/proc/{pid}/task").iterdir()]

    def spent() -> list[int]:
        return [int(os.pread(file.fileno(), 64, 0).split()[0]) for file in files]

    stretches, before, end = [], spent(), time.monotonic() + SECONDS
    while time.monotonic() < end:
        time.sleep(0.0002)
        now = spent()
        stretches += [(time.time(), (new - old) / 1e9) for old, new in zip(before, now, strict=True) if new > old]
        before = now
    for file in files:
        file.close()
    return stretches


def count_noise(tessel: Tessel) -> dict[str, Any]:
    """Of a node with 32 workers. A stretch is in step if it ends just after a tenth of a second of the clock, as every node's then does."""
    events = tessel.directory / "noise-events"
    run = tessel.start("run", tessel.write(SLOW_PROGRAM), "-n", 64, "--simulate-machines", 2, "--spares", 1, "--job", "noise", "--events", events)
    run.wait_for_event(events, "saved")  # The next save is over 12 s away.
    machines = tessel.status("noise")["machines"]
    time.sleep(1)
    stretches = stretches_of(next(one["pid"] for one in machines if one["workers"] and not one["coordinator"]))
    tessel.kill_all()
    stray = [seconds for end, seconds in stretches if end % TICK_S >= WINDOW_S]
    return {"node_s_in_step_a_s": (sum(seconds for _, seconds in stretches) - sum(stray)) / SECONDS,
            "stray_stretches_s": stray}
