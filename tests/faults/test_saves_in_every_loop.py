"""`--save-period` holds in every kind of loop. Each program dawdles until it is saved inside its loop, and then loses a worker."""

import os
import shutil
import signal

import pytest

from support import events_in, wait_until

from .test_each import SAVED, write
from .test_members_trips import visits

TRIP = "visit(1000 + k) + dawdle(k)"
LOOPS = {
    "no array": f"var n = 0\nfor k in 0..900 {{ n += 1 + {TRIP} }}\nprint n",
    "a while in a branch": f"param go = 1\nvar k = 0\niterate pass in 0..1 {{ if go > 0 {{ while k < 900 {{ k += 1 + {TRIP} }} }} }}\nprint k",
    "under a reduction": f"var u: [0..9] int = 0\nvar n = 0\nlet s = sum(u)\nfor k in 0..900 {{ n += 1 + {TRIP} }}\nprint n + s",
    "before a tunable": f"tunable step = 1\nvar u: [0..1] int\niterate pass in 0..1 {{ for k in 0..900 {{ u += step; assert {TRIP} == 0 }} }}\nprint sum(u)",
    "in a team": f"tunable step = 1\nvar n = 0\neach s in 0..1 on 2 tiles {{ for k in 0..900 {{ n += step + {TRIP} }} }}\nprint n",
}


@pytest.mark.parametrize("name", LOOPS)
def test_a_failure_keeps_the_first_trips(tessel, name):
    hold, events = tessel.write("", "hold"), tessel.directory / "events"
    job = tessel.start("run", write(tessel, LOOPS[name]), "-n", 2, "--save-period", 1, *SAVED)
    wait_until(lambda: visits(tessel)[1015], "some trips")
    before = len(events_in(events, "saved"))
    wait_until(lambda: len(events_in(events, "saved")) > before + (name == "in a team") or job.stdout, "a save inside the loop")
    assert not job.stdout
    os.kill(tessel.status("job")["machines"][1]["workers"][0]["pid"], signal.SIGKILL)
    job.wait_for_event(events, "resumed")
    hold.unlink()
    assert job.wait().stdout == "900\n" and visits(tessel)[1000] == 2  # Once by each process.


@pytest.mark.parametrize("loop", [
    "for k in reverse 0..n by 2 { if k % 7 == 0 { continue }; h = (31 * h + k) % 1000003; if k == 10 { break } }",
    "var k = 0\nwhile k < n { k += 1; h = (31 * h + k) % 1000003 }",
    "for pass in 0..2 { for k in 0..n { h = (31 * h + k) % 1000003 } }",
    "iterate pass in 0..1 { for j in 0..n div 1000 { for k in j..2 * j + 1000 { h = (31 * h + k) % 1000003 } } }",
], ids=["for", "while", "few outer trips", "nested"])
def test_a_loop_of_scalars_resumes_from_inside(tessel, loop):
    program = tessel.write(f"param n = 200000\nvar h = 1\n{loop}\nprint h\noutput h")
    expected = tessel("run", program, "--interpret").stdout
    for _ in range(2):
        shutil.rmtree(tessel.directory / "out", ignore_errors=True)
        assert tessel("run", program, "-n", 2, "--save-period", 0, "--output", "out", "--scratch", "disks", *SAVED).stdout == expected
    assert events_in(tessel.directory / "events", "resumed")[-1]["iteration"] >= 25
    assert (tessel.directory / "out/h.npy").read_bytes() == (tessel.directory / "h.npy").read_bytes()


MENDED = f"""tunable step = 1
    var u: [0..1] int
    fn walk(by: int) {{ for k in 0..900 {{ u += by; assert {TRIP} == 0 }} }}
    iterate pass in 0..1 {{ walk(2 * step); assert step == 2 }}
    print sum(u)
    output u""".replace("by", "stride")


@pytest.mark.parametrize("options", [[*SAVED, "--scratch", "disks"], SAVED[2:]], ids=["two machines", "one"])
def test_a_tunable_mends_a_trip_that_failed_after_a_save_inside_it(tessel, options):
    hold, command = tessel.write("", "hold"), ["run", write(tessel, MENDED), "-n", 2, "--save-period", 1, *options]
    job = tessel.start(*command)
    job.wait_for_event(tessel.directory / "events", "saved" if "disks" in options else "restart_point")
    hold.unlink()
    job.wait(status=1)
    printed = tessel(*command, "--set", "step=2").stdout
    again = sum(count > 2 for count in visits(tessel).values())
    assert again < 900 and printed == f"{2 * (900 - again) + 4 * again}\n"
    if "disks" in options:  # A run from the start makes the change at the same trip.
        output = tessel.directory / "u.npy"
        first = output.read_bytes()
        output.unlink()
        shutil.rmtree(tessel.directory / "disks")
        assert tessel(*command, "--accept-older").stdout == printed and output.read_bytes() == first
        assert visits(tessel)[1000] == 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/some_loops_offer_no_save.md")
def test_a_loop_of_scalars_is_saved_after_the_last_iteration_of_a_job_with_tunables(tessel):
    program = tessel.write("tunable limit = 1\nvar h = 1\niterate pass in 0..limit { h += 1 }\nfor k in 0..200000 { h = (31 * h + k) % 1009 }\nprint h")
    tessel("run", program, "-n", 2, "--save-period", 0, *SAVED)
    assert any(event["iteration"] > 1 for event in events_in(tessel.directory / "events", "saved"))
