"""Promise 3 inside an `each`, counted from the trips that programs really ran."""

import os
import random
import shutil
import signal
from collections import Counter
from pathlib import Path

import pytest

from support import events_in, files_in, wait_until

from .test_each import SAVED, write

MORE = int(os.environ.get("TESSEL_MORE_SEEDS", "1"))
FINISHED = 10**7  # A member visits this plus its number as it ends. Its trips visit a thousand of their own.


def visits(tessel):
    path = tessel.directory / "visits"
    return Counter(map(int, path.read_text().split("\n")[:-1])) if path.exists() else Counter()


def repeated(tessel, team):
    """The most trips that any member ran twice, and the number of members that finished twice."""
    twice = [number for number, count in visits(tessel).items() if count > team]
    trips = Counter(number // 1000 for number in twice if number < FINISHED)
    return max(trips.values(), default=0), sum(number >= FINISHED for number in twice)


def draw(seed):
    """A program that strikes once: a worker, or its whole machine."""
    chance = random.Random(seed)
    kind = ["long", "teams", "nested", "many", "rounds", "many inside"][seed % 6]
    is_long = seed % 6 < 3
    rounds = chance.choice([3, 7]) if kind == "rounds" else 1
    members = chance.randint(2, 5) if is_long else chance.choice([30, 70, 300]) if kind == "rounds" else chance.randint(600, 1500)
    outer = 2 if kind == "nested" else 1
    victim, trip = chance.randrange(rounds * members * outer // 2, rounds * members * outer), chance.randint(60, 119) if is_long else 0
    loop = f"""each m in 0..{members} {"on 2 tiles" * (kind == "teams")} {{
          let s = round * {members} + m
          var u: [Line] f64 border wrap = 1
          iterate k in 0..{f"120 + random_int({seed}, s, 200)" if is_long else 1} {{
            assert visit(1000 * (s + 1) + k) + (if s == {victim} and k == {trip} then strike({chance.choice([-1, 150])}) else 0) == 0
            [i in Line] u = (u@1 + u) / 2 + random(s, (i, k))
          }}
          total += u
          assert visit({FINISHED} + s) == 0
          if s % 97 == 1 {{ print s, sum(u); write u to "u{{s}}.npy" }}
        }}"""
    around = f"each round in 0..{outer}" if kind in ("nested", "many inside") else f"for round in 0..{rounds}"
    return f"region Line = [0..{chance.choice([10, 20000]) if is_long else 10}]\nvar total: [Line] f64\n{around} {{ {loop} }}\noutput total"


@pytest.mark.parametrize("seed", range(6 * MORE))
def test_a_failure_repeats_at_most_fifty_trips_of_a_member_and_fifty_members(tessel, seed):
    program, processes = write(tessel, draw(seed)), 2 + seed // 6 % 3
    calm = tessel("run", program, "-n", 1, "--tiles", 4, "--output", "calm", "--events", "calm-events")
    (tessel.directory / "visits").unlink()
    struck = tessel("run", program, "-n", processes, "--tiles", 4, "--output", "out", "--spares", 1, *SAVED, env={"STRIKE": "1"})
    assert len(events_in(tessel.directory / "events", "resumed")) == 1
    assert (struck.stdout, files_in(tessel.directory / "out")) == (calm.stdout, files_in(tessel.directory / "calm"))
    assert len({events_in(tessel.directory / name, "finished")[0]["iterations"] for name in ("events", "calm-events")}) == 1
    trips, members = repeated(tessel, team=2 if "on 2 tiles" in draw(seed) else 1)
    assert trips <= 50 and members <= 50


GROWING = """
    region Line = [0..500]
    var rows: [0..2, 0..2000, Line] int
    each s in 0..2 {
      var history: [0..2000, Line] int
      var u: [Line] int
      iterate k in 0..2000 {
        [i in Line] { u = random_int(s, (k, i), 2^60); history[k, i] = u; rows[s, k, i] = u + 1 }
        if k % 10 == 0 {
          var wide: [0..10, Line] int
          [(j, i) in [0..10, Line]] wide = u[i] * (j + 1)
          write wide to "u{s}.npy"
          print s, k
        }
        assert (if s == 1 and k == 1900 then visit(0) else if s == 1 and k == 1901 then hold(0) else 0) == 0
      }
      print sum(history)
    }
    output rows"""


def test_what_a_member_piles_up_is_stored_about_once_and_comes_back_whole(tessel):
    program = write(tessel, GROWING)
    printed = tessel("run", program, "-n", 1, "--output", "calm").stdout
    (tessel.directory / "visits").unlink()
    hold, job = tessel.write("", "hold"), tessel.start("run", program, "-n", 2, "--output", "out", *SAVED)
    wait_until(lambda: visits(tessel), "the second member's last trips")
    machines = tessel.status("job")["machines"]
    written = [int(Path(f"/proc/{one['pid']}/io").read_text().split("wchar:")[1].split()[0]) for one in machines]
    os.kill(machines[1]["workers"][0]["pid"], signal.SIGKILL)
    job.wait_for_event(tessel.directory / "events", "resumed")
    hold.unlink()
    assert (job.wait().stdout, files_in(tessel.directory / "out")) == (printed, files_in(tessel.directory / "calm"))
    # Each member piles up three times 8 MB. Storing any one of those again at each of 76 saves would take 300 MB.
    assert max(written) < 250e6, written


SLOW_AFTER_QUICK = """
    each s in 0..2 {
      var count = if s == 1 then await_visit(2999) else nap(6000)
      iterate k in 0..1000 {
        assert visit(2000 - 1000 * s + k) == 0
        count += 1 + (if s == 0 then 0 else if k == 9 then nap(50000) else if k == 10 then hold(0) else 0)
      }
      print count
    }"""
SLOW_EXTERN = """
    var count: [0..1] int
    iterate pass in 0..2 {
      for k in 0..(if pass == PASS then 900 else 0) { count += 1; assert visit(1000 + k) + dawdle(sum(count)) == 0 }
    }
    print sum(count)"""


@pytest.mark.parametrize("options", [SAVED, ["--job", "job"]], ids=["two machines", "one"])
def test_a_stop_keeps_the_trips_of_a_member_that_ends_no_iteration(tessel, options):
    hold, command = tessel.write("", "hold"), ["run", write(tessel, SLOW_AFTER_QUICK), "-n", 2, *options]
    job = tessel.start(*command)
    wait_until(lambda: visits(tessel)[1010] and job.stdout, "the second member's trips")
    tessel("stop", "job")
    job.wait(status=75)
    hold.unlink()
    assert tessel(*command).stdout.endswith("1000\n")
    assert {visits(tessel)[number] for number in range(1000, 1010)} == {1}


@pytest.mark.parametrize("slow_pass", [0, 1])
def test_the_period_of_saves_holds_in_a_loop_of_slow_extern_calls(tessel, slow_pass):
    hold, events = tessel.write("", "hold"), tessel.directory / "events"
    job = tessel.start("run", write(tessel, SLOW_EXTERN.replace("PASS", str(slow_pass))), "-n", 2, "--save-period", 1, *SAVED)
    wait_until(lambda: len(events_in(events, "saved")) > slow_pass or job.stdout, "a save inside the pass")
    assert not job.stdout
    os.kill(tessel.status("job")["machines"][1]["workers"][0]["pid"], signal.SIGKILL)
    assert job.wait_for_event(events, "resumed")["iteration"] == slow_pass
    hold.unlink()
    assert job.wait().stdout == "900\n"
    assert visits(tessel)[1000] == 2  # Once by each process.


@pytest.mark.parametrize("slow_pass, options", [
    (0, SAVED), (1, SAVED), (1, ["--job", "job"]), (0, ["--job", "job"]),
], ids=["first", "second", "one machine", "first on one machine"])
def test_a_stop_keeps_such_a_loops_trips(tessel, slow_pass, options):
    hold, command = tessel.write("", "hold"), ["run", write(tessel, SLOW_EXTERN.replace("PASS", str(slow_pass))), "-n", 2, *options]
    job = tessel.start(*command)
    wait_until(lambda: visits(tessel)[1001], "some trips")
    tessel("stop", "job")
    job.wait(status=75)
    hold.unlink()
    assert tessel(*command).stdout == "900\n" and visits(tessel)[1000] == 2


def test_a_stop_says_so_if_the_archive_lacks_a_save_within_the_first_iteration(tessel):
    tessel.write("", "hold")
    job = tessel.start("run", write(tessel, SLOW_EXTERN.replace("PASS", "0")), "-n", 2, "--archive", "archive", "--save-period", 1, *SAVED)
    job.wait_for_event(tessel.directory / "events", "saved")
    shutil.rmtree(tessel.directory / "archive")
    tessel.write("", "archive")
    assert "keep these machines" in tessel("stop", "job").stderr
    job.wait(status=75)


def test_it_holds_in_such_a_loop_without_arrays_too(tessel):
    program = write(tessel, "var count = 0\nfor k in 0..100 { count += 1 + nap(50000) }\nprint count")
    tessel("run", program, "-n", 2, "--save-period", 1, *SAVED)
    assert events_in(tessel.directory / "events", "saved")


def test_a_failure_costs_at_most_fifty_finished_members_of_all_inner_loops_together(tessel):
    program = write(tessel, f"""
        each s in 0..3 {{
          each m in 0..20 {{ assert visit({FINISHED} + 20 * s + m) == 0 }}
          assert (if s < 2 then await_visit(-1) else strike(await_visit({FINISHED} + 19) + await_visit({FINISHED} + 39) - 1)) == 0
        }}""")
    tessel("run", program, "-n", 3, *SAVED, env={"STRIKE": "1"})
    assert repeated(tessel, team=1)[1] <= 50
