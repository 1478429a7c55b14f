"""`--save-period` holds in every kind of loop. Each program dawdles until it is saved inside its loop, and then loses a worker."""

import os
import shutil
import signal

import pytest

from support import SANITIZED, events_in, wait_until

from .test_each import SAVED, write
from .test_members_trips import visits

TRIP = "visit(1000 + k) + dawdle(k)"
LOOPS = {
    "no array": f"var n = 0\nfor k in 0..900 {{ n += 1 + {TRIP} }}\nprint n",
    "a while in a branch": f"param go = 1\nvar k = 0\niterate pass in 0..1 {{ if go > 0 {{ while k < 900 {{ k += 1 + {TRIP} }} }} }}\nprint k",
    "under a reduction": f"var u: [0..9] int = 0\nvar n = 0\nlet s = sum(u)\nfor k in 0..900 {{ n += 1 + {TRIP} }}\nprint n + s",
    "with a tunable": f"tunable step = 1\nvar n = 0\niterate pass in 0..1 {{ for k in 0..900 {{ n += step + {TRIP} }} }}\nprint n",
    "under a tunable limit": f"tunable passes = 2\nvar n = 0\niterate pass in 0..passes {{ for k in 0..900 * pass {{ n += 1 + {TRIP} }} }}\nprint n",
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
    "for chain in 0..n div 100000 { let own = chain + 31; for k in 0..n { h = (own * h + k) % 1000003 } }",
    "for chain in 0..n { let own = chain + 31; for k in 0..n div 100000 { h = (own * h + k) % 1000003 } }",
    "iterate pass in 0..1 { for chain in 0..n div 200000 { for k in 0..n { h = (31 * h + k) % 1000003 } } }",
    """var turn = 0
    while turn < 4 {
      turn += 1
      var sums: f64[3]
      let pair = (turn, h % 5)
      if turn == 2 { continue }
      if h % 2 == 0 or turn == 1 {
        for j in reverse 0..n div 10000 by 3 { let own = j + pair.0; for k in j..n div 20 { sums[k % 3] += own; h = (31 * h + k) % 1000003; if h < 50 { break } }; h += own }
      } else {
        var k = 0
        while k < n { k += 1; if k % 3 == 0 { continue }; h = (37 * h + pair.1) % 1000003 }
        h += k
      }
      for k in 0..n div turn { h = (h * 3 + int(sums[1])) % 1000003 }
    }""",
], ids=["for", "while", "few outer trips", "nested", "few outer trips by a param", "many by a param", "one outer trip, in a loop", "a tangle"])
def test_a_loop_of_scalars_resumes_from_inside(tessel, loop):
    program = tessel.write(f"param n = 200000\nvar h = 1\n{loop}\nprint h\noutput h")
    expected = tessel("run", program, "--interpret").stdout
    for _ in range(2):
        shutil.rmtree(tessel.directory / "out", ignore_errors=True)
        assert tessel("run", program, "-n", 2, "--save-period", 0, "--output", "out", "--scratch", "disks", *SAVED).stdout == expected
    assert events_in(tessel.directory / "events", "resumed")[-1]["iteration"] >= 25
    assert (tessel.directory / "out/h.npy").read_bytes() == (tessel.directory / "h.npy").read_bytes()


def test_a_lower_step_is_refused_for_a_slow_trip_that_has_gone_wrong(tessel):
    program = write(tessel, """tunable step = 2
        var u: [0..1] int
        iterate pass in 0..1 { for k in 0..80 { u += step; assert nap(50000 * (step - 1)) == 0 }; assert sum(u) <= 80 }
        print sum(u)""")
    command = ["run", program, "-n", 2, "--save-period", 1, *SAVED]
    tessel(*command, status=1)
    assert "inside the trip that failed" in tessel(*command, "--set", "step=1", status=75).stderr


def test_also_if_the_trip_reads_it_only_at_its_start(tessel):
    program = write(tessel, """tunable step = 2
        var u: [0..1] int
        iterate pass in 0..1 {
          let own = step + pass
          for k in 0..160 { u += own; assert nap(50000 * (own - 1)) == 0 }
          assert sum(u) <= 160
        }
        print sum(u)""")
    command = ["run", program, "-n", 2, "--save-period", 1, *SAVED]
    tessel(*command, status=1)
    assert "inside the trip that failed" in tessel(*command, "--set", "step=1", status=75).stderr


UNDERRATED = """param work = 1000000
    fn dear(x: f64) -> f64 { var y = x; for k in 0..work { y = 3.9 * y * (1 - y) }; return y }
    var u: dense [0..KEPT] f64 = 0.3
    var v: [0..2] f64 border wrap = 0.3
    iterate pass in 0..1 { for t in 0..2000 { v = dear(v@1); u[t] = sum(v) } }
    print sum(u)"""


@pytest.mark.skipif(SANITIZED, reason="a sanitizer's kernels take minutes over these trips")
@pytest.mark.parametrize("kept, is_saved", [(2000, True), (10**7, False)], ids=["little is live", "a large history"])
def test_a_loop_whose_work_is_underrated(tessel, kept, is_saved):
    tessel("run", tessel.write(UNDERRATED.replace("KEPT", str(kept))), "-n", 2, "--save-period", 1, *SAVED)
    assert any(event["iteration"] == 0 for event in events_in(tessel.directory / "events", "saved")) == is_saved


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/inner_scalar_loop_is_never_saved.md")
def test_a_loop_inside_one_kernel_is_saved(tessel):
    loops = "var u: [0..2000] int\niterate pass in 0..1 { for t in 1..2000 { u[t] = dear(u[t - 1]) } }\nh = sum(u)"
    head = "param work = 10000\nvar h = 1\nfn dear(x: int) -> int { var y = x; for k in 0..work { y = (31 * y + k) % 1009 }; return y }"
    tessel("run", tessel.write(f"{head}\n{loops}\nprint h"), "-n", 2, "--save-period", 0, *SAVED)
    assert any(event["iteration"] > 1 for event in events_in(tessel.directory / "events", "saved"))


def test_a_save_inside_a_trip_publishes_what_the_trip_has_written(tessel):
    tessel.write("", "hold")
    program = write(tessel, f'var u: [0..1] int\niterate pass in 0..1 {{ write u to "first.npy"; for k in 0..900 {{ u += 1; assert {TRIP} == 0 }} }}\nprint sum(u)')
    job = tessel.start("run", program, "-n", 2, "--save-period", 1, *SAVED)
    job.wait_for_event(tessel.directory / "events", "saved")
    tessel("stop", "job")
    job.wait(status=75)
    assert (tessel.directory / "first.npy").stat().st_size > 0


def test_but_not_what_it_writes_after_that_save(tessel):
    tessel.write("", "hold")
    program = write(tessel, 'var u: [0..1] int\niterate pass in 0..1 { for k in 0..900 { write u + k to "{k}.npy"; assert ' + TRIP + ' == 0 } }')
    command = ["run", program, "-n", 2, "--save-period", 1, *SAVED]
    job = tessel.start(*command)
    wait_until((tessel.directory / "3.npy").exists, "a file of the running trip")
    tessel("stop", "job")
    job.wait(status=75)
    published = len(list(tessel.directory.glob("*.npy")))
    job = tessel.start(*command)
    wait_until((tessel.directory / f"{published + 3}.npy").exists, "later files")
    assert [visits(tessel)[1000 + k] for k in range(published)] == [2] * published  # None of those trips was lost.
