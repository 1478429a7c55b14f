"""An `each` under faults: every member counts once, and finished work is not done again."""

import os
import signal
from collections import Counter

import pytest

from support import events_in, files_in, wait_until

# `visit` notes a number in the file `visits`, and `await_visit` waits until somebody has.
# `hold` lasts, and `dawdle` is slow, while the file `hold` exists. The first process to `strike` a number kills itself or its machine.
# Members that another waits for take a `nap`, since one of under 5 ms may be dealt to a worker that is busy.
LIBRARY = """
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static int mark(long number, int flags) {
  char path[4096];
  snprintf(path, sizeof path, "FOLDER/mark-%ld", number);
  return close(open(path, flags, 0600)) == 0;
}
long visit(long number) {
  int file = open("FOLDER/visits", O_WRONLY | O_APPEND | O_CREAT, 0600);
  dprintf(file, "%ld\\n", number);
  return close(file) + !mark(number, O_CREAT);
}
long await_visit(long number) {
  while (!mark(number, O_RDONLY)) usleep(2000);
  return 0;
}
long nap(long microseconds) { return usleep(microseconds); }
long hold(long unused) {
  while (access("FOLDER/hold", F_OK) == 0) usleep(2000);
  return 0;
}
long is_held(long unused) { return access("FOLDER/hold", F_OK) == 0; }
long dawdle(long unused) { return access("FOLDER/hold", F_OK) == 0 ? usleep(50000) : 0; }
long strike(long number) {
  if (getenv("STRIKE") && mark(number, O_CREAT | O_EXCL)) kill(number == 150 ? 0 : getpid(), SIGKILL);
  return 0;
}
"""
PRELUDE = "".join(f'extern fn {name}(n: int) -> int from "LIBRARY"\n' for name in ("visit", "await_visit", "nap", "hold", "is_held", "dawdle", "strike"))
SAVED = ["--simulate-machines", 2, "--job", "job", "--events", "events"]


def write(tessel, text):
    library = tessel.directory / "members.so"
    source = tessel.write(LIBRARY.replace("FOLDER", str(tessel.directory)), "members.c")
    tessel.start_other("cc", "-shared", "-fPIC", source, "-o", library).wait()
    return tessel.write(PRELUDE.replace("LIBRARY", str(library)) + text)


def kill_while_held(tessel, held_after, text):
    """The program holds after so many iterations, so all but 50 are sure to be saved. Returns what it prints, and its visits."""
    hold, events = tessel.write("", "hold"), tessel.directory / "events"
    job = tessel.start("run", write(tessel, text), "-n", 2, *SAVED)
    job.wait_for_event(events, "saved", lambda event: event["iteration"] >= held_after - 50)
    os.kill(tessel.status("job")["machines"][1]["workers"][0]["pid"], signal.SIGKILL)
    assert job.wait_for_event(events, "resumed")["iteration"] >= held_after - 50
    hold.unlink()
    return job.wait().stdout, Counter(map(int, (tessel.directory / "visits").read_text().split()))


def test_members_that_were_applied_do_not_run_again(tessel):
    printed, visits = kill_while_held(tessel, 199, """
        var total = 0
        each s in 0..200 { total += s + visit(s) + (if s == 130 then hold(0) else 0) }
        print total""")
    assert printed == f"{sum(range(200))}\n"
    assert {visits[s] for s in range(80)} == {1}


def test_a_long_member_resumes_and_those_that_wait_for_it_are_kept(tessel):
    """The other process has reported members 1 to 7 by the time that it is dealt member 9."""
    printed, visits = kill_while_held(tessel, 130 + 9, """
        var total: [0..50] int
        var rows: [0..10, 0..50] int
        var model: [0..50] int = 3
        each s in 0..10 {
          print s + visit(s) + (if s == 0 then await_visit(9) else nap(6000))
          var own: [0..50] int
          iterate k in 0..(if s == 0 then 200 else 1) {
            if s == 0 { assert visit(1000 + k) + (if k == 129 then nap(100000) else if k == 130 then hold(0) else 0) == 0 }
            own += model
            total += 1
            [i in 0..50] rows[s, i] += own
          }
        }
        print max(total), min(total), rows[0, 7], sum(rows)""")
    assert printed.splitlines() == [*map(str, range(10)), f"209 209 {3 * 20100} {50 * 3 * (20100 + 9)}"]
    assert {visits[number] for number in [*range(8), *range(1000, 1080)]} == {1}


def test_a_failure_costs_at_most_fifty_finished_members(tessel):
    """The first member lasts until the last has begun, and then kills its worker."""
    program = write(tessel, """
        var total = 0
        each s in 0..200 { total += s + visit(s) + (if s == 0 then strike(1000 + await_visit(199)) else nap(6000)) }
        print total""")
    result = tessel("run", program, "-n", 2, *SAVED, env={"STRIKE": "1"}, status=None)
    if result.stdout != f"{sum(range(200))}\n":
        pytest.fail(f"a failure that is not expected: {result}")
    assert len((tessel.directory / "visits").read_text().split()) <= 200 + 50 + 2


def visits_when_right(tessel, job, answer):
    result = job.wait(status=None)
    if result.stdout != answer:
        pytest.fail(f"a failure that is not expected: {result}")
    return len((tessel.directory / "visits").read_text().split())


def test_a_failure_costs_a_later_member_at_most_fifty_trips(tessel):
    """The second member begins its trips when the first has been applied."""
    hold, program = tessel.write("", "hold"), write(tessel, """
        each s in 0..2 {
          var count = if s == 1 then hold(0) else nap(60000)
          iterate k in 0..400 { count += 1 + (if s == 1 then visit(k) + (if k == 399 then strike(1000) else 0) else 0) }
          print count
        }""")
    job = tessel.start("run", program, "-n", 2, *SAVED, env={"STRIKE": "1"})
    wait_until(lambda: job.stdout, "the first member's line")
    hold.unlink()
    assert visits_when_right(tessel, job, "400\n400\n") <= 400 + 50 + 1


def test_a_failure_costs_at_most_fifty_of_very_many_members(tessel):
    program = write(tessel, """
        var total = 0
        each s in 0..2560 { total += 1 + (if s < 200 then visit(s) else if s == 200 then strike(1000) else await_visit(1000)) }
        print total""")
    job = tessel.start("run", program, "-n", 2, *SAVED, env={"STRIKE": "1"})
    assert visits_when_right(tessel, job, "2560\n") <= 200 + 50 + 2


UNEVEN = """
    import solvers
    region Shots = [0..256]
    region Grid = [0..12, 0..12]
    var image: [Grid] f32
    var traces: [Shots, 0..12] f64
    var A: sparse [Shots, 0..1000] f64
    var misfit = 0.0
    fn laplace(u: [Grid] f64) -> [Grid] f64 = 4 * u - u@(1, 0) - u@(-1, 0) - u@(0, 1) - u@(0, -1)
    each s in Shots {
      var u, b: [Grid] f64 border 0
      [c in Grid] b = random_normal(s, c)
      let outcome = cg(laplace, b, u, limit = 1 + random_int(1, s, 10))
      if s % 60 == 30 { assert strike(s) == 0 }
      image += u
      misfit += outcome.residual
      [i in 0..12] { traces[s, i] = u[i, 3]; A[s, random_int(s, i, 1000)] += u[i, i] }
      if s % 50 == 0 { print s, sum(u); write u to "shot{s}.npy" }
    }
    each s in 0..256 by 50 {
      var u: [Grid] f64
      read u from "shot{s}.npy"
      misfit += sum(u)
    }
    print misfit
    output image, traces
    write A to "A.mtx"
"""


@pytest.mark.parametrize("low", [{}, {"TESSEL_LOW_THRESHOLDS": "1"}], ids=["usual", "low thresholds"])
def test_uneven_members_give_the_same_bytes_on_any_processes_and_under_kills(tessel, low):
    program = write(tessel, UNEVEN)

    def run(folder, *options, **environment):
        printed = tessel("run", program, "--output", folder, *options, env=low | environment).stdout
        return printed, files_in(tessel.directory / folder)

    alone = run("alone", "-n", 1)
    assert run("five", "-n", 5, "--events", "calm") == alone
    assert run("struck", "-n", 3, "--tiles", 5, "--spares", 1, *SAVED, STRIKE="1") == alone
    assert len(list(tessel.directory.glob("mark-*"))) == 4
    calm, struck = (events_in(tessel.directory / name, "finished")[0] for name in ("calm", "events"))
    assert calm["iterations"] == struck["iterations"]


def test_teams_give_the_same_bytes_on_any_processes_and_under_kills(tessel):
    """Members declare different regions first. If a team kept their layouts, later members' sums would show it."""
    text = UNEVEN.replace("0..256", "0..160").replace("each s in Shots {", """each s in Shots on 3 tiles {
      var wider: [0..12 + s % 4, 0..12 + s % 3] f64
      [c in [0..12, 0..12]] wider[c] = random_normal(s, c)
      misfit += sum(wider)""")
    program = write(tessel, text)

    def run(folder, *options, **environment):
        return tessel("run", program, "--output", folder, *options, env=environment).stdout, files_in(tessel.directory / folder)

    alone = run("alone", "-n", 1)
    assert run("seven", "-n", 7) == alone
    assert run("struck", "-n", 4, "--tiles", 5, "--spares", 1, *SAVED, STRIKE="1") == alone
    assert len(list(tessel.directory.glob("mark-*"))) == 3


LONG_ON_TEAMS = """
    region Line = [0..3000]
    var total: [Line] f64
    var rows: [0..4, Line] f64
    var model: [Line] f64
    var A: sparse [Line, Line] f64
    [i in Line] { model = random_normal(1, i); A[i, 7 * i % 3000] = 0.25; A[i, (i + 5) % 3000] += 0.3 }
    each s in 0..4 on 3 tiles {
      print s
      var u, v: [Line] f64 border wrap
      iterate k in 0..150 {
        if s == 0 { assert visit(k) + (if k == 130 then hold(0) else if k == 110 then nap(200000) else 0) == 0 }
        [i in Line] v = sum[j in Line](A[i, j] * u[j])
        u = v + 0.3 * u@1 + model / (1 + s + sum(u * u))
        total += u
        [i in Line] rows[s, i] += u
      }
    }
    output total, rows
"""


@pytest.mark.parametrize("before, after", [(6, 2), (2, 7)])
def test_a_long_member_resumes_on_a_team_of_another_size(tessel, before, after):
    """The nap takes longer than a member goes without copying its state, so 110 iterations are sure to be counted."""
    program, events = write(tessel, LONG_ON_TEAMS), tessel.directory / "events"
    printed = tessel("run", program, "-n", 1, "--output", "calm").stdout
    hold, command = tessel.write("", "hold"), ["run", program, "--tiles", 7, "--output", "out", *SAVED]
    job = tessel.start(*command, "-n", before)
    job.wait_for_event(events, "saved", lambda event: event["iteration"] >= 50 + 3)  # The other members may have counted.
    tessel("stop", "job")
    job.wait(status=None)
    (tessel.directory / "visits").unlink()
    hold.unlink()
    assert tessel(*command, "-n", after, "--allow-resize").stdout == printed
    assert files_in(tessel.directory / "out") == files_in(tessel.directory / "calm")
    assert min(map(int, (tessel.directory / "visits").read_text().split())) >= 50
