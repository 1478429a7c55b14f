"""What a checkpoint holds, and when one is made, for programs unlike the main job."""

import os
import shutil
import signal
import time
from contextlib import suppress

import numpy as np
import pytest

from support import events_in, wait_until

MACHINES = ["-n", 3, "--simulate-machines", 2, "--job", "job", "--events", "events"]

# `pause_at` holds the job, at the step that is given, for as long as the file `hold` exists.
# `take_turn` holds it until that file is longer than the trip's number, or gone.
PRELUDE = """
extern fn pause_at(step: int, at: int) -> int from "LIBRARY"
extern fn take_turn(trip: int) -> int from "LIBRARY"
region G = [0..10]
var u: [G] f64 border 0
var steps = 0
fn step() {
  u += 1
  steps += 1
  assert pause_at(steps, 130) == 0
}
"""
LIBRARY = """
#include <sys/stat.h>
#include <unistd.h>
long take_turn(long trip) {
  for (struct stat hold; stat("HOLD", &hold) == 0 && hold.st_size <= trip;) usleep(2000);
  return 0;
}
long pause_at(long step, long at) {
  while (step == at && access("HOLD", F_OK) == 0) usleep(2000);
  return 0;
}
"""

CALLS = {
    "one recursion calls another": ("7", """
        fn inner(depth: int) { if depth > 0 { inner(depth - 1) } else { iterate k in 0..200 { step() } } }
        fn outer(depth: int) -> f64 {
          if depth > 0 { return outer(depth - 1) }
          var mine: [G] f64 = 7
          inner(1)
          return mean(mine)
        }
        print outer(1)"""),
    "two instances of one function": ("9", """
        fn cycle(b: [G] f64, depth: int) -> f64 {
          if depth == 0 { iterate k in 0..200 { step() }; return 0 }
          var r: [G] f64 border 0 = b
          var kept: [G] f64 = 3
          let below = if depth == 1 then cycle(0.5 * r, 0) else cycle(r, depth - 1)
          return below + mean(kept)
        }
        var f: [G] f64 border 0
        print cycle(f, 3)"""),
    "mutual recursion with returned arrays": ("212", """
        fn even(depth: int) -> [G] f64 {
          var own: [G] f64 = depth
          if depth == 0 { iterate k in 0..200 { step() }; own = u; return own }
          let below = odd(depth - 1)
          own += below
          return own
        }
        fn odd(depth: int) -> [G] f64 {
          var own: [G] f64 = depth + 1
          let below = even(depth - 1)
          own += below
          return own
        }
        print mean(even(4))"""),
}

LOOPS = {
    "an inner iterate that never runs": (200, "for k in 0..200 { if steps < 0 { iterate j in 0..9 { u += 1 } } else { step() } }"),
    "an inner iterate that sometimes runs": (200, "for k in 0..100 { iterate j in 0..3 * (k % 2) { step() }; if k % 2 == 0 { step() } }"),
    "two loops around an iterate": (200, "for a in 0..4 { for b in 0..5 { iterate j in 0..10 { step() } } }"),
    "a long loop in a short one": (202, "for shot in 0..2 { for k in 0..10000 { if k % 100 == 99 { step() } else { u += 1 } } }"),
}


def write_held(tessel, text):
    """Returns the program, and the file that holds it back."""
    hold, library = tessel.write("", "hold"), tessel.directory / "pause.so"
    source = tessel.write(LIBRARY.replace("HOLD", str(hold)), "pause.c")
    tessel.start_other("cc", "-shared", "-fPIC", source, "-o", library).wait()
    return tessel.write(PRELUDE.replace("LIBRARY", str(library)) + text), hold


def kill_at_step_130(tessel, text, *options, **settings):
    """Returns what the job prints."""
    program, hold = write_held(tessel, text)
    job = tessel.start("run", program, *MACHINES, *options, **settings)
    job.wait_for_event(tessel.directory / "events", "saved", lambda event: event["iteration"] >= 80)
    workers = [worker for machine in tessel.status("job")["machines"] for worker in machine["workers"]]
    os.kill(workers[0]["pid"], signal.SIGKILL)
    assert job.wait_for_event(tessel.directory / "events", "resumed")["iteration"] >= 80
    hold.unlink()
    return job.wait().stdout


@pytest.mark.parametrize("name", CALLS)
def test_a_waiting_caller_keeps_its_arrays(tessel, name):
    expected, text = CALLS[name]
    assert kill_at_step_130(tessel, text) == expected + "\n"


@pytest.mark.parametrize("name", LOOPS)
def test_every_loop_is_saved_and_counts_once(tessel, name):
    iterations, text = LOOPS[name]
    assert kill_at_step_130(tessel, text + "\nprint steps") == "200\n"
    assert events_in(tessel.directory / "events", "finished")[0]["iterations"] == iterations


def test_private_loops_come_back_from_a_kill(tessel):
    """Each stores another window on each trip: in place, moved there and back, or as a sparse array's rows."""
    text = """
        var rows, columns: [0..200, 0..3000] int border 1
        var table: [0..200, 0..40, 0..40] int border 1
        var A: sparse [0..9, 0..500] f64
        var total = 0.0
        iterate k in 0..200 {
          total += sum(A)
          for t in 0..3000 { [r in k..k + 1] rows[r, t] = (3 * rows[r, t - 1] + k) % 1009 }
          for t in 0..200 { [c in 15 * k..15 * k + 15] columns[t, c] = (columns[t - 1, c] + rows[k, c]) % 1009 }
          for i in 0..40 { for j in 0..40 { table[k, i, j] = (table[k - 1, i, j] + table[k, i - 1, j] + table[k, i, j - 1]) % 1009 } }
          A = 0
          [r in 0..9] { var c = r + k; while c < 500 { A[r, c] += k; c += r + 1 } }
          step()
        }
        print sum(rows), sum(columns), sum(table), total"""
    printed = kill_at_step_130(tessel, text)
    program, hold = write_held(tessel, text)
    hold.unlink()
    assert printed == tessel("run", program, "-n", 1).stdout


def test_long_iterations_are_saved_by_the_clock(tessel):
    """A trip lasts until the test allows the next, so no count of iterations can cause these saves."""
    program, hold = write_held(tessel, """
        var v: [0..100] int border wrap
        [i in 0..100] v = i
        iterate k in 0..20 { assert take_turn(k) == 0; v = (3 * v@1 + v) % 1009 }
        print sum(v * v)""")
    job, events = tessel.start("run", program, *MACHINES, "--save-period", 1), tessel.directory / "events"
    job.wait_for_event(events, "started")
    for allowed in range(1, 20):
        if len(saved := events_in(events, "saved")) >= 2:
            break
        hold.write_text("." * allowed)
        time.sleep(1.5)
    assert len(saved) >= 2
    os.kill(tessel.status("job")["machines"][1]["workers"][0]["pid"], signal.SIGKILL)
    assert job.wait_for_event(events, "resumed")["iteration"] >= saved[-1]["iteration"]
    hold.unlink()
    values = list(range(100))
    for _ in range(20):
        values = [(3 * values[(i + 1) % 100] + values[i]) % 1009 for i in range(100)]
    assert job.wait().stdout == f"{sum(value * value for value in values)}\n"


def test_several_disks_share_the_tiles_and_losing_one_loses_nothing(tessel):
    program, hold = write_held(tessel, """
        var v: [0..4000000] f64
        [i in 0..4000000] v = random(1, i)
        iterate k in 0..140 { v = v * (1 - v) * 3.7; step() }
        print sum(v)""")
    command = ["run", program, *MACHINES, "--scratch", "a", "--scratch", "b", "--scratch", "c"]
    job = tessel.start(*command)
    job.wait_for_event(tessel.directory / "events", "saved")
    tessel("stop", "job")
    job.wait(75)
    hold.unlink()
    for disk in "abc":
        sizes = [path.stat().st_size for path in tessel.directory.glob(f"{disk}/*/*/*.copy")]
        assert len(sizes) == 4 and sum(sizes) > 12e6
    before = set(tessel.directory.glob("c/*/*/*.copy"))
    shutil.rmtree(tessel.directory / "b" / "machine0")
    assert tessel(*command).stdout == tessel("run", program, "-n", 3).stdout
    assert events_in(tessel.directory / "events", "resumed")[0]["iteration"] >= 25
    wait_until(lambda: not any(path.exists() for path in before), "the first epoch's stripes to be removed")


def test_workers_that_start_after_the_end_touch_no_output(tessel):
    """As when machines lose their coordinator between its telling the submitter and its telling them."""
    program, hold = write_held(tessel, 'iterate k in 0..140 { step(); write u to "u.npy" }')
    job, out = tessel.start("run", program, *MACHINES, "--output", "out"), tessel.directory / "out"
    job.wait_for_event(tessel.directory / "events", "saved", lambda event: event["iteration"] >= 80)
    writers = lambda: {path.name.split("-")[1] for path in out.glob(".tessel-*/[0-9]*-u.npy")}
    wait_until(lambda: list(out.glob(".tessel-*/129-*-u.npy")) or np.load(out / "u.npy")[0] == 129, "the job to be held")
    machines, earlier = tessel.status("job")["machines"], writers()
    tessel.write("", "job/job.facts/1.closed.1")  # As the submitter leaves it.
    for machine in machines:
        for worker in machine["workers"][:1]:
            with suppress(ProcessLookupError):  # Its node may have seen the mark and left already.
                os.kill(worker["pid"], signal.SIGKILL)
    wait_until(lambda: not {machine["pid"] for machine in machines} & set(tessel.processes()), "the nodes to leave")
    saves = [event["iteration"] for event in events_in(tessel.directory / "events", "saved")]
    published = np.load(out / "u.npy")[0]
    assert writers() <= earlier and published >= 80 and published in (saves[-1], 129)
    assert published == 129 or [np.load(path)[0] for path in out.glob(".tessel-*/129-*-u.npy")] == [129]


def test_a_checkpoint_with_nans_is_restored_by_other_kernels(tessel, tmp_path):
    """The signs and payloads of NaNs differ between processors, so restoring must compute nothing."""
    program = tessel.write("""
        region G = [0..200, 0..203]
        var b, x, r, w, g: [G] f64
        [(i, j) in G] { b = 100 * random(2, (i, j)); w = if (7 * i + j) % 97 < 3 then 0 else 1 + random(3, (i, j)) }
        g = w / w
        r = b - (g * x * g + (g - w) + (w + x) + (x + g) * 0.5)
        iterate k in 0..55 { x = if w == 0 then nan else x + 0.01 * r; r = 0.975 * r }
        print nansum(x), nansum(r), sum(b), nansum(g), sum(w)
        output x""")
    command = ["run", program, "-n", 2, "--simulate-machines", 2, "--job", "job", "--events", "events", "--scratch", "disks"]
    printed = tessel(*command).stdout
    (tmp_path / "x.npy").unlink()  # So that the job repeats its end.
    older = tessel.write('#!/bin/sh\nexec g++ "$@" -march=x86-64\n', "older-g++")
    older.chmod(0o755)
    assert tessel(*command, env={"TESSEL_CXX": str(older), "TESSEL_CACHE": str(tmp_path / "cache")}).stdout == printed
    assert events_in(tmp_path / "events", "resumed")[-1]["iteration"] > 0


@pytest.mark.parametrize("text", [
    'var a: [0..10] f64\nwrite a to "shot.npy"\nfor k in 0..120 { read a from "shot.npy"; write a to "copy.npy" }',
    """fn relax(inout u: [0..10] f64) -> [0..10] f64 { iterate k in 0..10 { u += 1; if max(u) > 0 { return 2 * u } }; return u }
       fn cycle(inout u: [0..10] f64, depth: int) { let v = relax(u); assert max(v) == 2 * max(u); if depth > 1 { cycle(u, depth - 1) } }
       var u: [0..10] f64
       cycle(u, 120)""",
    "var y: [0..100, 0..121] f64 = 1\niterate t in 1..121 { [r in 0..100] y[r, t] = 1 + 0.9 * y[r, t - 1] }\nprint sum(y)",
    "var y: [0..100, 0..121] f64 = 1\nfor t in 1..121 { [r in 0..100] y[r, t] = 1 + 0.9 * y[r, t - 1] }\nprint sum(y)",
], ids=["only files", "left by return", "a recurrence", "a recurrence in one pass"])
def test_every_trip_is_an_iteration_and_can_be_resumed_from(tessel, tmp_path, text):
    command = ["run", tessel.write(text), *MACHINES, "--scratch", "disks"]
    assert tessel(*command).stdout == tessel(*command).stdout
    assert {event["iterations"] for event in events_in(tmp_path / "events", "finished")} == {120}
    assert events_in(tmp_path / "events", "saved")
