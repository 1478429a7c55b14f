"""What saving and recovering may cost in memory, in scratch and in bytes moved."""

import json
import os
import re
import shutil
import signal
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

from faults.jobs import library
from support import SANITIZED, events_in, wait_until

# Half of its state never changes. It stands at iteration 130, after at least two saves, while the file `hold` exists,
# and anywhere while `stand` does.
PROGRAM = """
extern fn pause_at(step: int, at: int) -> int from "LIBRARY"
region Line = [0..CELLS]
var x, c: [Line] f64
[i in Line] x = random(0, i)
[i in Line] c = random(1, i)
iterate k in 0..260 {
  assert pause_at(k, 130) == 0
  x = c - x
}
print sum(x)
"""
LIBRARY = """
#include <fcntl.h>
#include <unistd.h>
long pause_at(long step, long at) {
  while (step == at && access("HERE/hold", F_OK) == 0) close(creat("HERE/held", 0600)), usleep(2000);
  while (access("HERE/stand", F_OK) == 0) usleep(2000);
  return 0;
}
"""
measures_memory = pytest.mark.skipif(SANITIZED, reason="most of the memory is the sanitizer's")


class Run:
    """A job that has come to iteration 130."""

    def __init__(self, tessel, name, cells, *options, prefix=(), first=""):
        self.tessel, self.name, self.prefix = tessel, name, prefix
        source = first + PROGRAM.replace("CELLS", str(cells)).replace("LIBRARY", str(library(tessel, "pause.so", LIBRARY)))
        self.hold, held = tessel.write("", "hold"), tessel.directory / "held"
        held.unlink(missing_ok=True)
        words = ["--job", name, "--events", f"{name}.events", "--pause-limit", 10, *options]
        self.job = tessel.start("run", tessel.write(source), *words, prefix=prefix)
        wait_until(held.exists, "iteration 130")

    def events(self, kind=None):
        return events_in(self.tessel.directory / f"{self.name}.events", kind)

    def machines(self):
        return json.loads(self.tessel("status", self.name, "--json", prefix=self.prefix).stdout)["machines"]

    def lose_a_machine(self):
        victim = next(one for one in self.machines() if one["workers"] and not one["coordinator"])
        os.kill(victim["pid"], signal.SIGKILL)
        assert wait_until(lambda: self.events("resumed"), "the recovery")[0]["iteration"] >= 80
        return self

    def finish(self):
        self.hold.unlink()
        self.printed = self.job.wait().stdout
        self.peak = self.events("finished")[0]["peak_memory_bytes"]
        return self


def machines(count):
    return ["-n", count, "--simulate-machines", count, "--spares", 1]


@measures_memory
def test_a_resumed_worker_needs_no_more_memory(tessel):
    healthy = Run(tessel, "healthy", 6_000_000, *machines(2)).finish()
    struck = Run(tessel, "struck", 6_000_000, *machines(2)).lose_a_machine().finish()
    assert struck.printed == healthy.printed
    assert struck.peak < 1.1 * healthy.peak
    ((scratch, memory),) = re.findall(r"needs up to (\d+) MB of scratch and (\d+) MB of memory", struck.job.stderr)
    assert int(scratch) == pytest.approx(4 * 3 * 2 * 7.1, rel=0.05)
    assert int(memory) == pytest.approx(healthy.peak / 1e6, rel=0.1)


@measures_memory
def test_saves_take_little_memory_when_it_is_short(tessel):
    short = ["prlimit", "--data=400000000"]
    off = Run(tessel, "off", 16_000_000, *machines(2), "--checkpoint", "off", prefix=short).finish()
    struck = Run(tessel, "struck", 16_000_000, *machines(2), prefix=short).lose_a_machine().finish()
    assert struck.printed == off.printed
    assert struck.peak < 1.3 * off.peak


@pytest.mark.parametrize("count", [3, 4])
def test_a_job_resumes_on_disks_that_it_nearly_fills(tessel, namespaces, count):
    disks = [tessel.directory / "disks" / f"machine{number}" for number in range(count + 1)]
    seen = [namespaces.small_disk("all", disk, 200) for disk in disks]
    inside = namespaces.enter(namespaces.machine("all"))
    options = [*machines(count), "--allow-memory-scratch", "--scratch", "disks"]
    healthy = Run(tessel, "healthy", count * 2_000_000, *options, prefix=inside).finish()
    used = max(shutil.disk_usage(disk).used for disk in seen)
    assert used > 20e6
    for disk in seen:
        shutil.rmtree(next(disk.glob("job-*")))
        with open(disk / "ballast", "wb") as ballast:
            os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(disk).free - used * 11 // 10)
    struck = Run(tessel, "struck", count * 2_000_000, *options, prefix=inside).lose_a_machine().finish()
    assert struck.printed == healthy.printed
    assert len(struck.events("failed")) == 1 and not struck.events("paused")


def test_a_spare_whose_disk_fills_is_named_and_passed_over(tessel, namespaces):
    disks = {f"machine{number}": namespaces.small_disk("all", tessel.directory / "disks" / f"machine{number}", 40) for number in range(4)}
    options = ["-n", 2, "--simulate-machines", 2, "--spares", 2, "--allow-memory-scratch", "--scratch", "disks"]
    run = Run(tessel, "job", 500_000, *options, prefix=namespaces.enter(namespaces.machine("all")))
    full = next(one["name"] for one in run.machines() if not one["workers"])
    with open(disks[full] / "ballast", "wb") as ballast:
        os.posix_fallocate(ballast.fileno(), 0, 39_000_000)
    wait_until(lambda: re.search(f"the spare {full} has .* of scratch, and would need", run.job.stderr), "the notice")
    run.lose_a_machine().finish()
    assert len(run.events("failed")) == 1


def test_no_save_is_announced_without_the_room_to_recover(tessel, namespaces):
    for number in 0, 1:
        namespaces.small_disk("all", tessel.directory / "disks" / f"machine{number}", 44)  # Shares of 14 MB.
    source = PROGRAM.replace("CELLS", "2000000").replace("LIBRARY", str(library(tessel, "pause.so", LIBRARY)))
    words = ["-n", 2, "--simulate-machines", 2, "--allow-memory-scratch", "--scratch", "disks", "--job", "job"]
    result = tessel("run", tessel.write(source), *words, "--events", "events", "--pause-limit", 1, status=75,
                    prefix=namespaces.enter(namespaces.machine("all")))
    assert re.search(r"needs about 5\d(\.\d)? MB of scratch", result.stderr)
    assert not events_in(tessel.directory / "events", "saved")


@pytest.mark.parametrize("count", [2, 4, 9])
def test_a_recovery_moves_and_stores_at_most_three_times_what_was_lost(tessel, namespaces, count):
    host, cells = namespaces.machine("all"), 500_000
    run = Run(tessel, "job", count * cells, *machines(count), prefix=namespaces.enter(host))
    wait_until(lambda: any(save["iteration"] > 80 for save in run.events("saved")), "a late save")
    nodes = [one["pid"] for one in run.machines()]

    def sent():
        return next(int(line.split()[9]) for line in Path(f"/proc/{host}/net/dev").read_text().splitlines() if "lo:" in line)

    def stored():
        """By each node that lives."""
        counts = {}
        for pid in nodes:
            with suppress(OSError):
                counts[pid] = int(Path(f"/proc/{pid}/io").read_text().split("wchar:")[1].split()[0])
        return counts

    stand = tessel.write("", "stand")
    sent_before, stored_before = sent(), stored()
    run.lose_a_machine()
    moved, written = sent() - sent_before, sum(now - stored_before[pid] for pid, now in stored().items())
    stand.unlink()
    run.finish()
    lost = 2 * 2 * cells * 7.1  # Two shares of two arrays, as they are packed.
    print(f"moved {moved / lost:.2f} and stored {written / lost:.2f} times the loss")
    assert 0.9 * lost < moved < 3 * lost and 0.9 * lost < written < 3 * lost


@pytest.mark.skipif(not Path("/proc/self/io").exists(), reason="the kernel does not count the bytes that a process reads")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/recovery_grows_with_the_inputs_read.md")
def test_inputs_that_the_job_has_done_with_add_nothing_to_a_recovery(tessel):
    def bytes_read_by_rank_0(files):
        for k in range(files):
            np.save(tessel.directory / f"{k}.npy", [1.0])
        reading = 'param files: int\neach k in 0..1 { var d: [0..1] f64; for n in 0..files { read d from "{n}.npy" } }'
        run = Run(tessel, f"job{files}", 100, *machines(2), "--set", f"files={files}", first=reading).lose_a_machine()
        (pid,) = (worker["pid"] for machine in run.machines() for worker in machine["workers"] if worker["rank"] == 0)
        count = int(Path(f"/proc/{pid}/io").read_text().split()[1])
        run.finish()
        return count

    assert bytes_read_by_rank_0(501) - bytes_read_by_rank_0(1) < 10 * 500


@pytest.mark.parametrize("count", [4, 7])
def test_survivors_keep_their_tiles(tessel, count):
    def ranks():
        return {one["name"]: [worker["rank"] for worker in one["workers"]] for one in run.machines() if one["workers"]}

    run = Run(tessel, "job", 1000, *machines(count))
    before = ranks()
    run.lose_a_machine()
    after = wait_until(lambda: len(now := ranks()) == count and now.keys() != before.keys() and now, "the new workers")
    assert sum(after.get(name) == own for name, own in before.items()) == count - 1
    run.finish()
