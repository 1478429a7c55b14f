"""A long trip that uses a tunable is saved as it goes, and a change can still take it from its start."""

import os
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


class Shots:
    def __init__(self, tessel, text):
        self.tessel, self.events = tessel, tessel.directory / "events"
        for number, name in enumerate(["b", "table0", "table1"]):
            np.save(tessel.directory / f"{name}.npy", np.random.default_rng(number).random(3000))
        self.program = write(tessel, text)
        self.command = ["run", self.program, "-n", 2, "--save-period", 1, "--output", "out", *SAVED]

    def start_and_await_a_shortcut(self, *options):
        self.hold = self.tessel.write("", "hold")
        job = self.tessel.start(*self.command, *options)
        wait_until(lambda: visits(self.tessel)[1005], "the slow trip")
        before = len(events_in(self.events, "saved"))
        wait_until(lambda: len(events_in(self.events, "saved")) > before or visits(self.tessel)[1149], "a save")
        assert not visits(self.tessel)[1149]
        return job

    def kill_a_worker(self, job):
        os.kill(self.tessel.status("job")["machines"][1]["workers"][0]["pid"], signal.SIGKILL)
        job.wait_for_event(self.events, "resumed")

    def assert_is_as_undisturbed(self, program, *options):
        right = self.tessel("run", program, "-n", 2, "--output", "right", *options).stdout
        folder = self.tessel.directory
        assert (folder / "job/log").read_text() == right
        assert (folder / "out/u.npy").read_bytes() == (folder / "right/u.npy").read_bytes()


@pytest.mark.parametrize("slow", [1, 25, 30], ids=["before any save", "just after a save", "some trips after one"])
@pytest.mark.parametrize("end", ["a failure", "a stop"])
def test_the_trip_goes_on_where_it_was(tessel, slow, end):
    shots = Shots(tessel, SHOTS.replace("SLOW", str(slow)))
    job = shots.start_and_await_a_shortcut()
    if end == "a stop":
        tessel("stop", "job")
        job.wait(status=75)
        assert f"iteration {slow} and part of the next" in tessel("export", "job", "u", "--output", "exported").stdout
        job = tessel.start(*shots.command)
    else:
        shots.kill_a_worker(job)
    shots.hold.unlink()
    job.wait()
    assert visits(tessel)[1000] == 2  # Once by each process.
    shots.assert_is_as_undisturbed(shots.program)


@pytest.mark.parametrize("slow", [1, 25, 30], ids=["before any save", "just after a save", "some trips after one"])
@pytest.mark.parametrize("is_killed", [False, True], ids=["undisturbed", "with a recovery"])
def test_a_change_mends_it_from_its_start(tessel, slow, is_killed):
    text = SHOTS.replace("SLOW", str(slow))
    shots = Shots(tessel, text)
    job = shots.start_and_await_a_shortcut("--set", "step=2")
    if is_killed:
        shots.kill_a_worker(job)
    shots.hold.unlink()
    job.wait(status=1)

    (tessel.directory / "visits").unlink()
    shots.events.write_text("")
    job = shots.start_and_await_a_shortcut("--set", "step=1")
    assert events_in(shots.events, "tuned")[0]["iteration"] == slow
    if is_killed:
        shots.events.write_text("")
        shots.kill_a_worker(job)
    shots.hold.unlink()
    job.wait()
    assert visits(tessel)[1000] == 2
    twin = text.replace("step * (", f"(if shot < {slow} then 2 else 1) * (")
    shots.assert_is_as_undisturbed(write(tessel, twin))


@pytest.mark.parametrize("failures", [1, 2])
def test_a_mended_input_takes_it_from_its_start_too(tessel, failures):
    text = SHOTS.replace("SLOW", "1").replace("step < 2 or not is_slow", "max(table) < 5").replace('print "shot {shot}"', "")
    shots = Shots(tessel, text)
    np.save(tessel.directory / "table1.npy", np.full(3000, 9.0))
    for _ in range(failures):
        (tessel.directory / "visits").unlink(missing_ok=True)
        job = shots.start_and_await_a_shortcut()
        shots.hold.unlink()
        job.wait(status=1)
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/some_loops_offer_no_save.md")
def test_so_does_a_trip_that_has_written_a_file(tessel):
    text = SHOTS.replace("SLOW", "1").replace("  let is_slow", '  write u to "{shot}.npy"\n  let is_slow')
    Shots(tessel, text).start_and_await_a_shortcut()


TAIL = """tunable shots = 3
var u: [0..3000] f64 = 1
iterate shot in 0..shots { u = u / 2 + shot; print "{sum(u)}" }
print "the end"
var h = 0
for k in 0..150 { h = (31 * h + shots + visit(1000 + k) + dawdle(k)) % 1009 }
print h
output u
"""


def test_so_is_a_loop_after_the_last_iteration_and_a_limit_can_still_be_raised(tessel):
    shots = Shots(tessel, TAIL)
    job = shots.start_and_await_a_shortcut()
    shots.kill_a_worker(job)
    shots.hold.unlink()
    job.wait()
    assert visits(tessel)[1000] == 2
    tessel(*shots.command, "--set", "shots=60")
    shots.assert_is_as_undisturbed(shots.program, "--set", "shots=60")
