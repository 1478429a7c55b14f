"""A recovery needs no more memory and no more scratch than the healthy job."""

import json
import os
import shutil
import signal

import pytest

from faults.jobs import library
from support import SANITIZED, events_in, wait_until

# The job stands at iteration 130, after at least two saves, for as long as the file `hold` exists.
PROGRAM = """
extern fn pause_at(step: int, at: int) -> int from "LIBRARY"
region Line = [0..CELLS]
var x: [Line] f64
[i in Line] x = random(0, i)
iterate k in 0..260 {
  [i in Line] x = 1 - x
  assert pause_at(k, 130) == 0
}
print sum(x)
"""
LIBRARY = """
#include <fcntl.h>
#include <unistd.h>
long pause_at(long step, long at) {
  while (step == at && access("HERE/hold", F_OK) == 0) close(creat("HERE/held", 0600)), usleep(2000);
  return 0;
}
"""


def run(tessel, name, cells, *options, lose=False, prefix=()):
    """Gives what the job has printed, and its events."""
    source = PROGRAM.replace("CELLS", str(cells)).replace("LIBRARY", str(library(tessel, "pause.so", LIBRARY)))
    hold, held = tessel.write("", "hold"), tessel.directory / "held"
    held.unlink(missing_ok=True)
    words = ["--spares", 1, "--job", name, "--events", f"{name}.events", "--pause-limit", 10, *options]
    job = tessel.start("run", tessel.write(source), *words, prefix=prefix)
    wait_until(held.exists, "iteration 130")
    if lose:
        machines = json.loads(tessel("status", name, "--json", prefix=prefix).stdout)["machines"]
        os.kill(next(one["pid"] for one in machines if one["workers"] and not one["coordinator"]), signal.SIGKILL)
    hold.unlink()
    printed = job.wait().stdout
    events = events_in(tessel.directory / f"{name}.events")
    assert any(one["event"] == "resumed" and one["iteration"] >= 80 for one in events) == lose
    return printed, events


@pytest.mark.skipif(SANITIZED, reason="most of the memory is the sanitizer's")
def test_a_resumed_worker_needs_no_more_memory(tessel):
    machines = ["-n", 2, "--simulate-machines", 2]
    expected, healthy = run(tessel, "healthy", 12_000_000, *machines)
    printed, recovered = run(tessel, "struck", 12_000_000, *machines, lose=True)
    assert printed == expected
    assert recovered[-1]["peak_memory_bytes"] < 1.1 * healthy[-1]["peak_memory_bytes"]


@pytest.mark.parametrize("machines", [3, 4])
def test_a_job_resumes_on_disks_that_it_nearly_fills(tessel, namespaces, machines):
    disks = [tessel.directory / "disks" / f"machine{number}" for number in range(machines + 1)]
    seen = [namespaces.small_disk("all", disk, 200) for disk in disks]
    inside = namespaces.enter(namespaces.machine("all"))
    options = ["-n", machines, "--simulate-machines", machines, "--allow-memory-scratch", "--scratch", "disks"]
    expected, _ = run(tessel, "healthy", machines * 2_000_000, *options, prefix=inside)
    used = max(shutil.disk_usage(disk).used for disk in seen)
    assert used > 20e6
    for disk in seen:
        shutil.rmtree(next(disk.glob("job-*")))
        with open(disk / "ballast", "wb") as ballast:
            os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(disk).free - used * 11 // 10)
    printed, events = run(tessel, "struck", machines * 2_000_000, *options, lose=True, prefix=inside)
    assert printed == expected
    assert [one["event"] for one in events if one["event"] in ("failed", "paused")] == ["failed"]
