"""Operators and inputs are kept with the checkpoint if there is room, so that a recovery reads no input."""

import json
import os
import shutil
import signal

import numpy as np
import scipy.sparse as sparse

from faults.jobs import library
from support import events_in, wait_until

# Its trips are slow while the file `slow` exists, and it does not pass trip 20,000 meanwhile. Then its state grows.
PROGRAM = """
extern fn pace(step: int) -> int from "LIBRARY"
region Line = [0..3000]
input A: [Line, Line] f64
input c: [0..?] f64
var x, y: [Line] f64 = 1
var late: [0..LATE] f64
iterate k in 0..20200 {
  assert pace(k) == 0
  if k % 100 == 0 {
    [i in Line] y = sum[j in Line](A[i, j] * x[j])
    x = sin(y + sum(c) + sum(late))
  }
  if k > 20000 and k % 20 == 0 { [i in 0..LATE] late = random(k, i) }
}
print "{sum(x):.17e}"
"""
LIBRARY = """
#include <unistd.h>
long pace(long step) {
  do {
    if (access("HERE/slow", F_OK) != 0) break;
    usleep(5000);
  } while (step == 20000);
  return 0;
}
"""
NONZEROS, ELEMENTS = 180_000, 1_000_000
SCRATCH = ["--allow-memory-scratch", "--scratch", "disks"]


class Run:
    """A machine's two copies of the inputs take 9 MB."""

    def __init__(self, tessel, late=1, prefix=(), working=2):
        self.machines = ["-n", working, "--simulate-machines", working, "--spares", 3 - working, *SCRATCH]
        self.tessel, self.prefix, self.inputs = tessel, prefix, tessel.directory / "inputs"
        self.inputs.mkdir()
        sparse.save_npz(self.inputs / "A.npz", sparse.random(3000, 3000, NONZEROS / 9e6, "csr", random_state=1))
        np.save(self.inputs / "c.npy", np.random.default_rng(1).normal(size=ELEMENTS))
        source = PROGRAM.replace("LATE", str(late)).replace("LIBRARY", library(tessel, "pace.so", LIBRARY))
        self.command = ["run", tessel.write(source), "--input", "inputs", "--tiles", 4]
        self.expected = tessel(*self.command, "-n", 1).stdout
        self.slow = tessel.write("", "slow")
        self.job = self.start()
        self.wait_for("saved", 1)

    def start(self):
        return self.tessel.start(*self.command, *self.machines, "--job", "job", "--events", "events", prefix=self.prefix)

    def events(self, kind):
        return events_in(self.tessel.directory / "events", kind)

    def wait_for(self, kind, count):
        self.job.wait_for_event(self.tessel.directory / "events", kind, lambda _: len(self.events(kind)) >= count)

    def ask(self, *words):
        return json.loads(self.tessel(*words, "--json", prefix=self.prefix).stdout)

    def working(self):
        return wait_until(lambda: [one for one in self.ask("status", "job")["machines"] if one["workers"]], "workers")

    def kill(self, victim):
        before, machine = len(self.events("resumed")), self.working()[-1]
        os.kill((machine if victim == "machine" else machine["workers"][0])["pid"], signal.SIGKILL)
        self.wait_for("resumed", before + 1)

    def kept_bytes(self):
        """In the recorded checkpoint, by each working machine."""
        stores = [self.ask("verify", machine["scratch"])["checkpoints"] for machine in self.working()]
        return [sum(one["kept_input_bytes"] for one in store if one["recorded"]) for store in stores]

    def wait_until_kept(self):
        self.kill("worker")  # So the job is in a hurry to keep them.
        # A worker's last piece is one of `c`, and larger than all that this sum leaves out.
        wait_until(lambda: min(self.kept_bytes()) >= 10 * NONZEROS + 8 * ELEMENTS, "the inputs to be kept")
        self.wait_for("saved", len(self.events("saved")) + 1)

    def finish(self):
        self.slow.unlink()
        assert self.job.wait().stdout == self.expected
        assert not self.events("paused")


def small_disks(tessel, namespaces, megabytes):
    """Returns them, and what makes a command see them."""
    disks = [namespaces.small_disk("all", tessel.directory / "disks" / f"machine{i}", megabytes) for i in range(3)]
    return disks, namespaces.enter(namespaces.machine("all"))


def test_a_recovery_reads_no_input(tessel):
    run = Run(tessel)
    run.wait_until_kept()
    shutil.rmtree(run.inputs)
    run.kill("machine")
    run.kill("worker")
    run.finish()


def test_a_newcomer_fetches_those_that_it_guards_while_the_job_runs(tessel):
    run = Run(tessel)
    run.wait_until_kept()
    kept, survivor = max(run.kept_bytes()), run.working()[0]
    shutil.rmtree(run.inputs)
    run.kill("machine")
    wait_until(lambda: run.kept_bytes() == [kept, kept], "the newcomer to have them all")
    wait_until(lambda: len(run.ask("status", "job")["machines"]) == 3, "the lost machine to be a spare")
    resumptions = len(run.events("resumed"))
    os.kill(survivor["pid"], signal.SIGKILL)
    run.wait_for("resumed", resumptions + 1)
    run.finish()


def test_they_are_stored_once_in_each_copy(tessel, namespaces):
    disks, inside = small_disks(tessel, namespaces, 100)
    run = Run(tessel, prefix=inside)
    run.wait_until_kept()
    assert 8e6 < max(shutil.disk_usage(disk).used for disk in disks) < 12e6
    run.finish()


def test_without_room_for_them_a_recovery_reads_the_inputs(tessel, namespaces):
    run = Run(tessel, prefix=small_disks(tessel, namespaces, 6)[1])
    run.kill("worker")
    run.wait_for("saved", len(run.events("saved")) + 12)
    run.kill("machine")
    run.finish()
    assert len(run.events("failed")) == 2


def test_they_give_way_when_the_state_needs_their_room(tessel, namespaces):
    # The state comes to need 27 MB of the 31.
    run = Run(tessel, late=1_850_000, prefix=small_disks(tessel, namespaces, 30)[1])
    run.wait_until_kept()
    run.finish()
    assert len(run.events("failed")) == 1


def test_an_input_that_changes_while_only_part_of_it_is_kept_is_refused(tessel, namespaces):
    """Only one disk of three has room, so some tiles of the input are kept and others never are."""
    for number, megabytes in enumerate([100, 3, 3]):
        namespaces.small_disk("all", tessel.directory / "disks" / f"machine{number}", megabytes)
    run = Run(tessel, prefix=namespaces.enter(namespaces.machine("all")), working=3)
    run.kill("worker")
    wait_until(lambda: max(run.kept_bytes()) >= 4 * ELEMENTS, "some of `c` to be kept")
    old = np.load(run.inputs / "c.npy")
    np.save(run.inputs / "c.npy", old + 1)
    os.kill(run.working()[-1]["workers"][0]["pid"], signal.SIGKILL)
    run.slow.unlink()
    refusal = run.job.wait(75)
    assert refusal.stdout == "" and "c.npy" in refusal.stderr and "changed" in refusal.stderr
    np.save(run.inputs / "c.npy", old)
    assert run.start().wait().stdout == run.expected
    assert run.events("resumed")[-1]["time"] >= run.events("started")[-1]["time"]
