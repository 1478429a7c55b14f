"""A long trip that uses a tunable is saved as it goes, and a change can still take it from its start."""

import os
import re
import signal

import numpy as np
import pytest

from support import events_in, wait_until

from .test_each import SAVED, write
from .test_members_trips import visits

# The trip `slow` dawdles. `fixed` and `table` stay as the base has them, and `table` is read anew in each trip.
SHOTS = """tunable step = 1, shots = SLOW + 2
input b: [0..3000] f64
var u: [0..3000] f64 = 1
var fixed, table: [0..3000] f64
fixed = sin(b)
iterate shot in 0..shots {
  read table from "table{shot % 2}.npy"
  print "shot {shot}"
  let is_slow = shot == SLOW
  for k in 0..(if is_slow then 150 else 2) {
    u = u / 2 + step * (b + fixed + table)
    if is_slow { assert visit(1000 + k) + dawdle(k) == 0 }
  }
  assert step < 2 or not is_slow
  print "{sum(u)}"
}
output u
"""


# Each trip writes files before its long loop, and reads back what the last one wrote.
WRITING = SHOTS.replace("iterate shot", 'var last: [0..3000] f64\nwrite u to "last.npy"\niterate shot').replace("  let is_slow", """  read last from "last.npy"
  u += last / 4
  write u to "last.npy"
  write u * step to "before{shot}.npy"
  write u to "all.h5:/shot{shot}"
  let is_slow""")
WITH_MEMBERS = SHOTS.replace("  let is_slow", "  var total = 0.0\n  each m in 0..3 { total += sum(b) * m }\n  u += total / 1000\n  let is_slow")
on_one_machine_too = pytest.mark.parametrize("machines", [1, 2])
some_trips = pytest.mark.parametrize("text, slow, machines", [
    pytest.param(SHOTS, 1, 2, id="before any save"),
    pytest.param(SHOTS, 25, 2, id="just after a save"),
    pytest.param(SHOTS, 30, 2, id="some trips after one"),
    pytest.param(WRITING, 30, 2, id="with writes"),
    pytest.param(WRITING, 2, 1, id="with writes, on one machine"),
])


class Shots:
    def __init__(self, tessel, text, machines=2):
        self.tessel, self.events, self.machines = tessel, tessel.directory / "events", machines
        for number, name in enumerate(["b", "table0", "table1"]):
            np.save(tessel.directory / f"{name}.npy", np.random.default_rng(number).random(3000))
        self.program = write(tessel, text)
        self.command = ["run", self.program, "-n", 2, "--save-period", 1, "--output", "out", *(SAVED if machines > 1 else SAVED[2:])]

    def saves(self):
        return len(events_in(self.events, "saved" if self.machines > 1 else "restart_point"))

    def start_and_await_a_shortcut(self, *options, count=1):
        self.hold = self.tessel.write("", "hold")
        job = self.tessel.start(*self.command, *options)
        wait_until(lambda: visits(self.tessel)[1005], "the slow trip")
        before = self.saves()
        wait_until(lambda: self.saves() >= before + count or visits(self.tessel)[1149], "a save")
        assert not visits(self.tessel)[1149]
        return job

    def kill_a_worker(self, job):
        """Returns the command that then follows the job."""
        os.kill(self.tessel.status("job")["machines"][-1]["workers"][0]["pid"], signal.SIGKILL)
        if self.machines == 1:
            job.wait(status=75)
            job = self.tessel.start(*self.command)
        job.wait_for_event(self.events, "resumed")
        return job

    def assert_is_as_undisturbed(self, program, *options):
        right = self.tessel("run", program, "-n", 2, "--output", "right", *options).stdout
        folder = self.tessel.directory
        assert (folder / "job/log").read_text() == right
        for right in (folder / "right").iterdir():
            assert (folder / "out" / right.name).read_bytes() == right.read_bytes(), right.name


@some_trips
@pytest.mark.parametrize("end", ["a failure", "a stop"])
def test_the_trip_goes_on_where_it_was(tessel, text, slow, machines, end):
    shots = Shots(tessel, text.replace("SLOW", str(slow)), machines)
    job = shots.start_and_await_a_shortcut()
    if end == "a stop":
        tessel("stop", "job")
        job.wait(status=75)
        assert machines == 1 or f"iteration {slow} and part of the next" in tessel("export", "job", "u", "--output", "exported").stdout
        job = tessel.start(*shots.command)
    else:
        job = shots.kill_a_worker(job)
    shots.hold.unlink()
    job.wait()
    assert visits(tessel)[1000] == 2  # Once by each process.
    shots.assert_is_as_undisturbed(shots.program)


@some_trips
@pytest.mark.parametrize("is_killed", [False, True], ids=["undisturbed", "with a recovery"])
def test_a_change_mends_it_from_its_start(tessel, text, slow, machines, is_killed):
    text = text.replace("SLOW", str(slow))
    shots = Shots(tessel, text, machines)
    job = shots.start_and_await_a_shortcut("--set", "step=2")
    if is_killed:
        job = shots.kill_a_worker(job)
    shots.hold.unlink()
    job.wait(status=1)

    (tessel.directory / "visits").unlink()
    shots.events.write_text("")
    job = shots.start_and_await_a_shortcut("--set", "step=1")
    assert events_in(shots.events, "tuned")[0]["iteration"] == slow
    if is_killed:
        shots.events.write_text("")
        job = shots.kill_a_worker(job)
    shots.hold.unlink()
    job.wait()
    assert visits(tessel)[1000] == 2
    twin = re.sub(r"(?<=\* )step|step(?= \*)", f"(if shot < {slow} then 2 else 1)", text)
    shots.assert_is_as_undisturbed(write(tessel, twin))


@on_one_machine_too
@pytest.mark.parametrize("failures", [1, 2])
def test_a_mended_input_takes_it_from_its_start_too(tessel, failures, machines):
    text = SHOTS.replace("SLOW", "1").replace("step < 2 or not is_slow", "max(table) < 5").replace('print "shot {shot}"', "")
    shots = Shots(tessel, text, machines)
    np.save(tessel.directory / "table1.npy", np.full(3000, 9.0))
    for _ in range(min(failures, machines)):
        (tessel.directory / "visits").unlink(missing_ok=True)
        job = shots.start_and_await_a_shortcut()
        shots.hold.unlink()
        job.wait(status=1)
    if failures > machines:  # One machine sees at once that the input is the same, and goes on from the shortcut.
        tessel(*shots.command, status=1)
    np.save(tessel.directory / "table1.npy", np.full(3000, 2.0))
    tessel(*shots.command)
    shots.assert_is_as_undisturbed(shots.program)


def test_a_crash_on_the_way_from_the_base_loses_at_most_fifty_iterations(tessel):
    """The base is the job's start."""
    shots = Shots(tessel, """tunable step = 2
        var u: [0..3000] f64
        iterate shot in 0..200 {
          let is_slow = shot == 24 and step == 2
          assert visit(2000 + shot) == 0
          for k in 0..(if is_slow then 150 else 1) { u += step; if is_slow { assert visit(1000 + k) + dawdle(k) == 0 } }
          assert not is_slow
          if shot == 50 { assert strike(shot) == 0 }
        }
        output u""")
    job = shots.start_and_await_a_shortcut()
    shots.hold.unlink()
    job.wait(status=1)
    (tessel.directory / "visits").unlink()
    tessel(*shots.command, "--set", "step=1", env={"STRIKE": "1"})
    assert sum(count > 2 for count in visits(tessel).values()) <= 50


@on_one_machine_too
def test_the_base_outlasts_several_shortcuts_and_may_be_among_members(tessel, machines):
    text = WITH_MEMBERS.replace("SLOW", "9").replace("  print \"shot", "  assert shot != 6 or nap(1500000) == 0\n  print \"shot")
    shots = Shots(tessel, text, machines)
    job = shots.start_and_await_a_shortcut("--set", "step=2", count=2)
    shots.hold.unlink()
    job.wait(status=1)
    tessel(*shots.command, "--set", "step=1")
    shots.assert_is_as_undisturbed(write(tessel, text.replace("step * (", "(if shot < 9 then 2 else 1) * (")))


def test_on_one_machine_the_end_of_a_long_trip_publishes_its_files(tessel):
    shots = Shots(tessel, WRITING.replace("SLOW", "1").replace("  print \"shot", "  assert shot != 2 or await_visit(7) == 0\n  print \"shot"), 1)
    job = shots.start_and_await_a_shortcut()
    assert not (tessel.directory / "out/before1.npy").exists()
    shots.hold.unlink()
    wait_until((tessel.directory / "out/before1.npy").exists, "the trip's file")
    tessel.write("", "mark-7")
    job.wait()


TAIL = """tunable shots = 3
var u: [0..3000] f64 = 1
iterate shot in 0..shots { u = u / 2 + shot; print "{sum(u)}" }
print "the end"
var h = 0
for k in 0..150 { h = (31 * h + shots + visit(1000 + k) + dawdle(k)) % 1009 }
print h
output u
"""


@on_one_machine_too
def test_so_is_a_loop_after_the_last_iteration_and_a_limit_can_still_be_raised(tessel, machines):
    shots = Shots(tessel, TAIL, machines)
    job = shots.start_and_await_a_shortcut()
    job = shots.kill_a_worker(job)
    shots.hold.unlink()
    job.wait()
    assert visits(tessel)[1000] == 2
    tessel(*shots.command, "--set", "shots=60")
    shots.assert_is_as_undisturbed(shots.program, "--set", "shots=60")
