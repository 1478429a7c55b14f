"""Tunables, exports and restart points in a job whose iterations are split. A period of 0 splits them at every trip."""

import shutil

import numpy as np
import pytest
from held import SIMULATED
from test_tunables import ask

from support import events_in, wait_until

ALWAYS = ["--save-period", 0]
NESTED = """tunable step = 1
var u: [0..100] int
iterate k in 0..3 {
  let stride = step
  for t in 0..100 { u += stride + held(100 * k + t) }
  print k, sum(u)
}"""


@pytest.fixture(autouse=True)
def whatever_is_live(tessel):
    tessel.environment["TESSEL_LOW_THRESHOLDS"] = "1"


@pytest.mark.parametrize("disks", ["kept", "lost"])
def test_a_change_waits_for_the_trips_end_and_is_repeated_there_under_any_period(held, disks):
    held.write(NESTED)
    held.submit(*SIMULATED, *ALWAYS)
    held.run_to(160)
    held.kill_everything()
    ask(held, *SIMULATED, "--set", "step=3")
    held.run_to(210)
    wait_until(lambda: held.events("tuned"), "the change")
    held.kill_everything()
    if disks == "lost":
        shutil.rmtree(held.job / "scratch")
    held.allow()
    result = held.submit(*SIMULATED, "--save-period", 1000, *["--accept-older"] * (disks == "lost")).wait()
    assert result.stdout == "0 10000\n1 20000\n2 50000\n" == (held.job / "log").read_text()
    assert {event["iteration"] for event in held.events("tuned")} == {202}
    assert held.events("finished")[0]["iterations"] == 303


def test_a_loop_that_uses_a_tunable_is_not_split(held):
    held.write(NESTED.replace("u += stride", "u += step"))
    assert "no tunable could change here" in held.tessel("explain", "held.tsl").stdout
    held.submit(*SIMULATED, *ALWAYS)
    held.run_to(160, saves=False)
    held.kill_everything()
    held.allow()
    sums = [int(line.split()[1]) for line in held.submit(*SIMULATED, *ALWAYS, "--set", "step=3").wait().stdout.splitlines()]
    assert list(np.diff([0, *sums])) in ([30000] * 3, [10000, 30000, 30000])
    assert held.events("finished")[0]["iterations"] == 3


@pytest.mark.parametrize("trip", [
    "for t in 0..80 { u += 1 }; assert k < most",
    "for t in 0..80 { u += 1; assert t < 79 or k < most }",
    "for s in 0..20 { assert s < 19 or k < most; var t = 0; while t < 4 { u += 1; t += 1 } }",
    "checked(k, most)",
    "deep(k, 1)",
])
def test_a_tunable_mends_a_failure_late_in_a_long_trip(tessel, trip):
    program = tessel.write(f"""tunable most = 2
        var u: [0..9] int
        fn checked(k: int, bound: int) {{ for t in 0..80 {{ u += 1 }}; assert k < bound }}
        fn deep(k: int, depth: int) {{ for t in 0..40 {{ u += 1 }}; if depth > 0 {{ deep(k, depth - 1); assert k < most }} }}
        iterate k in 0..3 {{ {trip} }}
        print sum(u)""")
    command = ["run", program, "--tiles", 2, *SIMULATED, *ALWAYS, "--job", "job"]
    tessel(*command, status=1)
    assert tessel(*command, "--set", "most=3").stdout == "2160\n"


@pytest.mark.parametrize("loop, iterations", [
    ("iterate k in 0..limit { STEPS }", 9 * 31),
    ("for k in 0..limit { STEPS }", 9 * 31),
    ("var k = 0\nfn more() -> bool { STEPS; return k < limit }\niterate while more() { k += 1 }", 9),
])
def test_a_finished_job_goes_on_from_a_trips_end(tessel, loop, iterations):
    steps = "for t in 0..30 { u = u@-1 / 3 + u / 2 + k }; print k"
    program = tessel.write(f"tunable limit = 9\nvar u: [0..50] f64 border 1\n{loop.replace('STEPS', steps)}\nprint sum(u)")
    command = ["run", program, "--tiles", 2, *SIMULATED, *ALWAYS, "--job", "job", "--events", "events"]
    tessel(*command, "--set", "limit=4")
    assert tessel(*command, "--set", "limit=9").stdout == tessel("run", program, "-n", 2).stdout
    assert events_in(tessel.directory / "events", "finished")[-1]["iterations"] == iterations


def test_a_restart_point_falls_inside_a_trip(held):
    held.write("""var u: [0..100] int
        iterate k in 0..1 { for t in 0..2000 { u += t + held(t) } }
        print sum(u)""")
    held.submit(*ALWAYS)
    t = 0
    while not held.events("restart_point"):
        t += 1
        held.allow(t)
        wait_until(lambda: t in held.trace(), "a step")  # noqa: B023
    held.kill_everything()
    held.allow()
    assert held.submit("--save-period", 1000).wait().stdout == f"{100 * sum(range(2000))}\n"
    assert 0 < held.events("resumed")[0]["iteration"] <= t


def test_an_export_leaves_out_what_was_moved_past_a_loop_of_the_librarys(held):
    """The first save is at iteration 25, in `median`."""
    del held.tessel.environment["TESSEL_LOW_THRESHOLDS"]
    held.write("""var u, early, late: [0..200000] f64
        fn dear(x: f64) -> f64 {
          for a in 0..10000 { for b in 0..10000 { for c in 0..10000 { if x + a + b + c >= 0 { return x } } } }
          return 0
        }
        var count = 0
        iterate k in 0..24 { early += 1; late += 1 }
        iterate k in 0..1 {
          [i in 0..200000] u = dear(random(1, i))
          count += 1
          early += 1
          let middle = median(u)
          late += 1
          print middle
        }
        print sum(early), sum(late), count, held(0)""")
    held.submit(*SIMULATED, "--save-period", 9999).wait_for_event(held.directory / "events", "saved")
    listing = held.tessel("export", "job", "--output", "now").stdout
    assert listing.startswith("iteration 25\n") and "quantile_bounds." in listing
    assert {line.split()[0] for line in listing.splitlines() if "is changing it" in line} >= {"count", "late"}
    assert set(np.load(held.directory / "now/early.npy")) == {25}
