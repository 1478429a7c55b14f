"""A bit that flips in data that does not change never gives a wrong answer with status 0."""

import json
import os
import re
import signal

import numpy as np
import pytest
import scipy.sparse as sparse

from faults.jobs import library
from support import events_in, files_in, wait_until

MARK = 0.7071234567891
# At the step `when` it halves each MARK in the worker's memory that another follows, unless the worker has resumed from a save.
FLIPPER = r"""
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static long since_flip = -1, shared_bytes = 0;
long flip(long step, long when) {
  static int has_begun;
  static __thread unsigned long words[4096];
  has_begun |= step == 0;
  if (step != when || !has_begun || access("HERE/faulty", F_OK) != 0) return 0;
  since_flip = 0;
  has_begun = 0;  // The process may outlive a recovery.
  const int memory = open("/proc/self/mem", O_RDWR);
  FILE* maps = fopen("/proc/self/maps", "r");
  char line[512], mode[8];
  for (unsigned long at, end; fgets(line, sizeof line, maps);) {
    if (sscanf(line, "%lx-%lx %7s", &at, &end, mode) != 3) continue;
    if (strstr(line, "memfd:tessel ")) end = at + shared_bytes;
    else if (strcmp(mode, "rw-p") || end - at > 1ul << 29) continue;
    for (long got; at < end && (got = pread(memory, words, end - at < sizeof words ? end - at : sizeof words, at)) > 0; at += got)
      for (long i = 0; i + 1 < got / 8; ++i)
        if (words[i] == BITSul && words[i + 1] == BITSul) pwrite(memory, &(unsigned long){BITSul ^ 1ul << 52}, 8, at + 8 * i);
  }
  if (access("HERE/once", F_OK) == 0) unlink("HERE/faulty");
  return fclose(maps) + close(memory);
}
// The same, also in the memory that the workers share.
long flip_shared(long step, long when) {
  shared_bytes = 8 << 20;
  return flip(step, when);
}
// Likewise it spoils each list of 16-bit indices that rises by 3, 7, 13 and 29.
long flip_index(long step, long when) {
  static int has_begun;
  static __thread unsigned short items[16384];
  has_begun |= step == 0;
  if (step != when || !has_begun || access("HERE/faulty", F_OK) != 0) return 0;
  has_begun = 0;
  const int memory = open("/proc/self/mem", O_RDWR);
  FILE* maps = fopen("/proc/self/maps", "r");
  char line[512], mode[8];
  for (unsigned long at, end; fgets(line, sizeof line, maps);) {
    if (sscanf(line, "%lx-%lx %7s", &at, &end, mode) != 3 || strcmp(mode, "rw-p") || end - at > 1ul << 29) continue;
    for (long got; at < end && (got = pread(memory, items, end - at < sizeof items ? end - at : sizeof items, at)) > 0; at += got)
      for (unsigned short* p = items; p + 4 < items + got / 2; ++p)
        if (p[1] == p[0] + 3 && p[2] == p[1] + 7 && p[3] == p[2] + 13 && p[4] == p[3] + 29)
          pwrite(memory, &(unsigned short){p[2] ^ 1}, 2, at + 2 * (p + 2 - items));
  }
  return fclose(maps) + close(memory);
}
// And each list of 64-bit distances that holds 100, 103, 110 and 123.
long flip_distance(long step, long when) {
  static __thread long words[4096];
  if (step != when || access("HERE/faulty", F_OK) != 0) return 0;
  const int memory = open("/proc/self/mem", O_RDWR);
  FILE* maps = fopen("/proc/self/maps", "r");
  char line[512], mode[8];
  for (unsigned long at, end; fgets(line, sizeof line, maps);) {
    if (sscanf(line, "%lx-%lx %7s", &at, &end, mode) != 3 || strcmp(mode, "rw-p") || end - at > 1ul << 29) continue;
    for (long got; at < end && (got = pread(memory, words, end - at < sizeof words ? end - at : sizeof words, at)) > 0; at += got)
      for (long* p = words; p + 3 < words + got / 8; ++p)
        if (p[0] == 100 && p[1] == 103 && p[2] == 110 && p[3] == 123) pwrite(memory, &(long){p[2] ^ 1}, 8, at + 8 * (p + 2 - words));
  }
  return fclose(maps) + close(memory);
}
long linger(long step, long when) {
  if (step < when || access("HERE/faulty", F_OK) != 0) return 0;
  close(creat("HERE/lingering", 0600));
  while (access("HERE/signalled", F_OK) != 0) usleep(1000);
  return usleep(100000);
}
long crash(long step, long when) {
  return step == when && unlink("HERE/crashes") == 0 ? raise(SIGKILL) : 0;
}
long crash_after_flip(long step, long calls) {
  return since_flip < 0 ? 0 : crash(++since_flip, calls);
}
""".replace("BITS", hex(np.float64(MARK).view(np.uint64)))
OPENING = """
extern fn flip(step: int, when: int) -> int from "FLIPPER"
extern fn flip_shared(step: int, when: int) -> int from "FLIPPER"
extern fn flip_index(step: int, when: int) -> int from "FLIPPER"
extern fn flip_distance(step: int, when: int) -> int from "FLIPPER"
extern fn linger(step: int, when: int) -> int from "FLIPPER"
extern fn crash(step: int, when: int) -> int from "FLIPPER"
extern fn crash_after_flip(step: int, calls: int) -> int from "FLIPPER"
param when = 300
region Line = [0..1000]
var m: [Line] f64 = 1
"""
# What is declared, and a statement that reads it.
DATA = {
    "an input": ("input b: [Line] f64", "m += b"),
    "a computed array": ("input c: [Line] f64\nvar b: [Line] f64\n[i in Line] b = c[999 - i]", "m += b"),
    "an operator": ("input b: [Line, Line] f64", "[i in Line] m += sum[j in Line](b[i, j] * sin(m[j]))"),
    "sparse entries": ("input b: [Line, Line] f64", "m += sum[Line, Line](sin(b * k))"),
}
MACHINES = ["--simulate-machines", 2, "--spares", 1, "--allow-memory-scratch", "--scratch", "disks", "--events", "events"]


def loop(data="an input", more="", steps=400):
    declaration, statement = DATA[data]
    return f"{declaration}\niterate k in 0..{steps} {{\n assert flip(k, when) == 0\n {statement}\n {more}\n}}\n"


class Trial:
    """Runs the program soundly, and then makes the memory faulty."""

    def __init__(self, tessel, text, *options, marks=range(700, 704)):
        self.tessel = tessel
        if "b: [Line, Line]" in text:
            sparse.save_npz(tessel.directory / "b.npz", sparse.diags([MARK] * 3, [-7, 0, 3], (1000, 1000), format="csr"))
        else:
            for name in "bc":
                np.save(tessel.directory / f"{name}.npy", np.where(np.isin(np.arange(1000), marks), MARK, 0.25))
        source = (OPENING + text + "output m\n").replace("FLIPPER", library(tessel, "flipper.so", FLIPPER))
        self.command = ["run", tessel.write(source), "--input", ".", "-n", 2, *options]
        self.printed = tessel(*self.command, "--output", "right").stdout
        self.faulty = tessel.write("", "faulty")

    def run(self, *options, status=0):
        return self.tessel(*self.command, "--output", "out", *options, status=status)

    def outputs(self, folder="out"):
        folder = self.tessel.directory / folder
        return {path.name: path.read_bytes() for path in folder.glob("*.npy")}


@pytest.mark.parametrize("data", DATA)
def test_a_flip_in_the_last_iteration_is_found_before_any_result_appears(tessel, data):
    trial = Trial(tessel, loop(data) + 'print "{sum(m)}"\n', "--set", "when=399")
    result = trial.run(status=75)
    assert "`b` was damaged in the memory of this machine" in result.stderr
    assert result.stdout == "" and not trial.outputs()


@pytest.mark.parametrize("data", DATA)
def test_a_job_goes_back_to_its_last_save(tessel, data):
    trial = Trial(tessel, loop(data))
    trial.run(*MACHINES)
    assert files_in(tessel.directory / "out") == files_in(tessel.directory / "right")
    (failure,) = events_in(tessel.directory / "events", "failed")
    assert re.search(r"`b` was damaged in the memory of machine \S+, .*No output rests on that", failure["what"])
    (resumed,) = events_in(tessel.directory / "events", "resumed")
    assert 250 <= resumed["iteration"] <= 300


def assert_the_log_is_mended(trial, stopped, first_wrong):
    assert f"printed lines {first_wrong} to " in stopped.stderr
    assert stopped.stdout.splitlines()[: first_wrong - 1] == trial.printed.splitlines()[: first_wrong - 1]
    resumed = trial.run(*MACHINES, "--job", "job")
    assert trial.outputs() == trial.outputs("right")
    assert (trial.tessel.directory / "job/log").read_text() == trial.printed
    assert resumed.stdout.endswith("".join(trial.printed.splitlines(True)[first_wrong - 1 :]))


def test_wrong_lines_end_the_job_and_are_replaced(tessel):
    trial = Trial(tessel, loop(more='print "{sum(m)}"'))
    result = trial.run(*MACHINES, "--job", "job", status=75)
    assert 251 <= int(re.search(r"These may be wrong: what is printed from line (\d+) on", result.stderr)[1]) <= 301
    assert_the_log_is_mended(trial, result, 301)


def test_lines_that_the_damage_did_not_reach_stay(tessel):
    trial = Trial(tessel, loop(more='print "step\\n{k}"'))
    assert trial.run(*MACHINES).stdout == trial.printed
    assert "`b` was damaged" in events_in(tessel.directory / "events", "failed")[0]["what"]


def test_wrong_lines_are_found_in_a_log_that_is_longer_than_what_the_machines_keep(tessel):
    trial = Trial(tessel, loop(more=f'print "{"." * 20_000}\\n{{sum(m)}}"'))
    assert "printed lines 301 to " in trial.run(*MACHINES, "--job", "job", status=75).stderr
    trial.run(*MACHINES, "--job", "job")
    assert (tessel.directory / "job/log").read_text() == trial.printed


def test_files_that_appear_at_once_are_named(tessel):
    trial = Trial(tessel, loop(more='if k == 399 { write m to "late.npy" }'), "--set", "when=398")
    assert re.search(r"These may be wrong: \S*out/late.npy", trial.run(status=75).stderr)


def test_a_failed_assertion_is_not_blamed_on_the_program(tessel):
    trial = Trial(tessel, loop(more="assert max(b + k) > 0.5 + k"))
    assert "`b` was damaged" in trial.run(status=75).stderr


def assert_recovers(trial, flipped, first_use):
    """From a save that the damage has not reached."""
    trial.run(*MACHINES)
    assert trial.outputs() == trial.outputs("right")
    events = trial.tessel.directory / "events"
    assert "`b` was damaged" in events_in(events, "failed")[0]["what"]
    assert flipped - 50 <= events_in(events, "resumed")[0]["iteration"] <= first_use


def beside_a_large_table(tessel, more):
    """That takes far longer to hash than the iterations between two saves."""
    np.save(tessel.directory / "table.npy", np.ones(30_000_000))
    text = "input table: [0..?] f64\n" + loop(more="m += table[k]\n" + more, steps=1700)
    return Trial(tessel, text, "--set", "when=1499")


def test_no_save_or_file_rests_on_a_flip_however_much_data_there_is(tessel):
    assert_recovers(beside_a_large_table(tessel, 'if k == 1499 { write m to "early.npy" }'), 1499, 1499)


def test_a_crash_after_a_flip_does_not_resume_from_the_damage(tessel):
    """A save lies between the two, and the workers that could tell are gone afterwards."""
    trial = beside_a_large_table(tessel, "assert crash(k, when + 52) == 0")
    tessel.write("", "crashes")
    assert_recovers(trial, 1499, 1499)
    assert not (tessel.directory / "crashes").exists()


def printed_from_a_flip(tessel, more):
    """A job that has printed three lines, and stands before its workers can check."""
    trial = Trial(tessel, loop(more=more + "\n assert linger(k, when + 1) == 0", steps=4), "--set", "when=1")
    job = tessel.start(*trial.command, "--output", "out", *MACHINES, "--job", "job")
    wait_until(lambda: job.stdout.count("\n") == 3, "the wrong lines")
    return trial, job, json.loads(tessel("status", "job", "--json").stdout)["machines"]


@pytest.mark.parametrize("coordinator", [False, True])
def test_so_are_lines_whose_workers_were_lost_before_they_could_check(tessel, coordinator):
    trial, job, machines = printed_from_a_flip(tessel, 'print "{sum(m)}"')
    for machine in machines:
        for worker in machine["workers"]:
            os.kill(worker["pid"], signal.SIGSTOP)
    trial.faulty.unlink()
    for machine in machines:
        for worker in machine["workers"]:
            os.kill(worker["pid"], signal.SIGKILL)
        if coordinator and machine["coordinator"]:
            os.kill(machine["pid"], signal.SIGKILL)
    assert_the_log_is_mended(trial, job.wait(status=75), 2)


def test_so_are_lines_that_a_sound_job_never_prints(tessel):
    more = 'if k < 2 or m[700] > 1 + 0.8 * (k + 1) { print "step {k}" }\n assert linger(k, when + 1) == 0'
    trial = Trial(tessel, loop(more=more, steps=3), "--set", "when=1")
    assert trial.printed == "step 0\nstep 1\n"
    job = tessel.start(*trial.command, "--output", "out", *MACHINES, "--job", "job")
    wait_until(lambda: job.stdout.count("\n") == 3, "the wrong line")
    trial.faulty.unlink()
    tessel.write("", "signalled")
    assert_the_log_is_mended(trial, job.wait(status=75), 3)


def test_a_stop_checks_its_last_save(tessel):
    """No save comes between the flip and the signal."""
    trial = beside_a_large_table(tessel, "assert linger(k, when) == 0")
    job = tessel.start(*trial.command, "--output", "out", *MACHINES, "--job", "job")
    wait_until((tessel.directory / "lingering").exists, "the flip")
    job.process.send_signal(signal.SIGUSR1)
    tessel.write("", "signalled")
    assert "`b` was damaged" in job.wait(status=75).stderr
    trial.faulty.unlink()
    trial.run(*MACHINES, "--job", "job")
    assert trial.outputs() == trial.outputs("right")


# The marks are at 700 to 703. A declaration of `b`, a statement, and the first step at which that reads a mark.
WALKS = {
    "forward": ("input b: [Line] f64", "m += b[k + 400]", 300),
    "backward": ("input b: [Line] f64", "m += b[999 - k]", 296),
    "with a stride": ("input b: [Line] f64", "m += b[2 * k]", 350),
    "around the border": ("input b: [Line] f64 border wrap", "m += b[-k]", 297),
    "by subscripts from an array": ("input b: [Line] f64\nvar at: [Line] int", "at = k + 400\n[i in Line] m += b[at[i]]", 300),
    "a column at a time": (
        "input c: [Line] f64\nvar b: [0..3, Line] f64\n[(j, i) in [0..3, Line]] b = c[999 - i] + sin(j)",
        "[i in 0..3] m[i] += b[i, k]",
        296,
    ),
}


@pytest.mark.parametrize("walk", WALKS)
def test_the_save_after_a_damaged_part_is_read_waits_for_its_check(tessel, walk):
    tessel.environment["TESSEL_LOW_THRESHOLDS"] = "1"  # So that blocks are small.
    declaration, statement, first_use = WALKS[walk]
    text = f"{declaration}\niterate k in 0..490 {{\n assert flip(k, when) == 0\n {statement}\n}}\n"
    assert_recovers(Trial(tessel, text, "--set", "when=200"), 200, first_use)


# Where `b` is declared. So it is overwritten, or released.
REBUILT = {"before the loops": ("var b: [Line] f64", ""), "in the outer loop": ("", "var b: [Line] f64")}


@pytest.mark.parametrize("when", [3, 29, 122, 149])
@pytest.mark.parametrize("place", REBUILT)
def test_weights_that_an_outer_loop_rebuilds_are_checked(tessel, place, when):
    before, inside = REBUILT[place]
    text = f"""{before}
    for pass in 0..8 {{
      {inside}
      [i in Line] b = if i div 4 == 175 then {MARK} else sin(m)
      iterate k in 0..30 {{
        assert flip(30 * pass + k, when) == 0
        for j in 0..20 {{ m = sin(m) + b }}
      }}
    }}
    """
    trial = Trial(tessel, text, "--set", f"when={when}")
    assert "`b` was damaged" in trial.run(status=75).stderr
    assert not trial.outputs()
    trial.run(*MACHINES)
    assert trial.outputs() == trial.outputs("right")


MEMBERS = """input b: [Line] f64
each k in 0..400 {
  assert flip(0, 1) + flip(k, when) == 0
  m += b * k
}
"""


def test_no_save_holds_what_a_member_made_of_a_damaged_copy(tessel):
    """A save lies between the flip and the crash, since a failure may cost only 50 members. They are
    counted in the worker with the flip, which the other may leave far behind."""
    text = MEMBERS.replace("0..400", "0..900").replace("m += b", "assert crash_after_flip(k, 52) == 0\n  m += b")
    trial = Trial(tessel, text, marks=[499, 500])
    for name in "once", "crashes":
        tessel.write("", name)
    trial.run(*MACHINES)
    assert trial.outputs() == trial.outputs("right")
    assert "`b` was damaged" in events_in(tessel.directory / "events", "failed")[0]["what"]


def test_the_copies_that_members_read_are_checked(tessel):
    trial = Trial(tessel, MEMBERS, marks=[499, 500])  # Only a whole copy has these side by side.
    assert "`b` was damaged" in trial.run(status=75).stderr
    assert not trial.outputs()
    tessel.write("", "once")
    trial.run(*MACHINES)
    assert trial.outputs() == trial.outputs("right")
    assert "`b` was damaged" in events_in(tessel.directory / "events", "failed")[0]["what"]


# The array has no two marks side by side, so only what the runtime has made of it is damaged.
APART = f"var c: [Line] f64\n[i in Line] c = if i % 2 == 0 then {MARK} else 0.25\n"
ACROSS_THE_CUT = f"var c: [Line] f64 border 0\n[i in Line] c = if i == 499 or i == 500 then {MARK} else 0.25\n"
EVEN_PLACES = "var at: [0..800] int\n[i in 0..800] at = 300000 - 2 * (i div 8)\n"
BAND = "var a: [Line, Line] f64 sparse\n[i in Line] a[i, i] = {}\n"
# Declarations, a statement, and what the message calls the damaged data.
DERIVED = {
    "ghosts": (ACROSS_THE_CUT, "[i in Line] m += c[i - 1]", "`c`"),
    "a copy of an operand": (ACROSS_THE_CUT, "[i in 0..900] m[i] += c[900 - i]", "a copy of `c`"),
    "looked-up elements": (
        APART.replace("Line", "0..400000") + EVEN_PLACES,
        "[i in 0..800] m[i] += c[at[i]] * sin(m[i])",
        "a copy of the elements that a statement looks up",
    ),
    "looked-up rows": (
        f"var c: [0..4000, 0..100] f64\n[(i, j) in [0..4000, 0..100]] c = if i % 2 == 0 and j % 99 == 0 then {MARK} else 0.25\n" + EVEN_PLACES,
        "[i in 0..800] m[i] += sum[j in 0..100](c[at[i] - 297000, j] * sin(m[i] + j))",
        "a copy of some rows of an array",
    ),
    "a shared copy": (
        f"var c: [0..20000] f64\n[i in 0..20000] c = if i == 9999 or i == 10000 then {MARK} else 0.25\n",
        "[i in Line] m += sum[j in 0..100](c[(i * j + k) % 20000] * sin(m[i]))",
        "a copy of `c`",
    ),
    "pruned rows": (
        APART + BAND.format("c[i]"),
        "[i in Line where i % 2 == 0] m += sum[j in Line](a[i, j] * sin(m[j]))",
        "a copy of some rows of a matrix",
    ),
    "a traversal's table": (
        APART + "var a: [Line, Line] f64 sparse\n[i in 0..500] a[i, 998 - 2 * i] = 1\n",
        "m += sum[(i, j) in [Line, Line]](sin(a[i, j] * c[j] * k))",
        "a copy of what a sparse statement reads",
    ),
    "a loop's excerpt": (
        ACROSS_THE_CUT,
        "for i in 1..900 { m[i] = sin(m[i - 1]) + c[i + 100] }",
        "a copy of what a loop reads",
    ),
    "a scatter's indices": (
        "var c: [0..400000] f64\nvar at: [Line] int\n[i in Line] at = 300000 + 52 * (i div 4 % 5) + [0, 3, 10, 23][i % 4]\n",
        "[i in 0..400000] c += i % 7 * k\n [i in Line] m += c[at[i]]",
        "a list of the elements that workers exchange",
    ),
}


@pytest.mark.parametrize("data", DERIVED)
def test_what_workers_derive_and_keep_is_checked(tessel, data):
    if data in ("pruned rows", "looked-up elements"):
        tessel.environment["TESSEL_LOW_THRESHOLDS"] = "1"
    declarations, statement, name = DERIVED[data]
    options = ["--tiles", 16] if "0..400000" in declarations else []  # Too many for each to copy the table.
    flip = "flip_index" if "indices" in data else "flip_shared" if "shared" in data else "flip"
    trial = Trial(tessel, f"{declarations}iterate k in 0..400 {{\n assert {flip}(k, when) == 0\n {statement}\n}}\n", *options)
    assert re.search(f"{name}.* was damaged", trial.run(status=75).stderr)
    assert not trial.outputs()
    trial.run(*MACHINES)
    assert trial.outputs() == trial.outputs("right")
    assert 250 <= events_in(tessel.directory / "events", "resumed")[0]["iteration"] <= 300


def test_no_save_rests_on_damage_that_put_off_trips_have_read(tessel):
    """The first loop's last trips wait for a save in the second, long after the check that ended their own."""
    tessel.environment["TESSEL_LOW_THRESHOLDS"] = "1"
    text = """input b: dense [Line] f64
        iterate k in 0..123 { [i in Line where i > k] m += b }
        iterate k in 0..200 { assert flip(k, when) == 0 }
        m += b
        """
    trial = Trial(tessel, text, "--set", "when=0", marks=[304, 305, 704, 705])  # Either worker may flip first.
    assert "several trips at once" in tessel("explain", trial.command[1]).stdout
    tessel.write("", "once")
    trial.run(*MACHINES)
    assert trial.outputs() == trial.outputs("right")
    assert "`b` was damaged" in events_in(tessel.directory / "events", "failed")[0]["what"]


@pytest.mark.parametrize("table", ["c", "u"])
def test_the_distances_that_a_gather_keeps_are_checked(tessel, table):
    """They count from the second tile's first element, so `at` is not damaged. The table `u` swaps its storage on each trip."""
    text = f"""region Long = [0..400000]
    var u, c: [Long] f64
    var at: [Long] int
    [i in Long] at = if i div 8 == 25000 then 200100 + [0, 3, 10, 23][i % 4] else (i + 1) % 400000
    iterate k in 0..100 {{
      assert flip_distance(k, when) == 0
      [i in Long] c = u + k
      [i in Long] u = ({table}[at[i]] + u) / 2 + i % 7
    }}
    [i in Line] m = u[200000 + i]
    """
    trial = Trial(tessel, text, "--set", "when=50")
    assert "a list of the rows that a statement looks up was damaged" in trial.run(status=75).stderr
    assert not trial.outputs()


UNHASHED = pytest.mark.xfail(strict=True, reason="journal/bugs/gather_from_five_buffers_is_not_hashed.md")


@pytest.mark.parametrize("levels", [3, pytest.param(6, marks=UNHASHED)])
def test_so_are_those_into_a_table_that_goes_round_several_buffers(tessel, levels):
    names = [f"u{level}" for level in range(levels)]
    text = f"""region Long = [0..400000]
    var {", ".join(names)}: [Long] f64
    var at: [Long] int
    [i in Long] at = if i div 8 == 25000 then 200100 + [0, 3, 10, 23][i % 4] else (i + 1) % 400000
    iterate k in 0..100 {{
      assert flip_distance(k, when) == 0
      var next: [Long] f64
      [i in Long] next = (u0[at[i]] + {" + ".join(names)}) / 8 + i % 7
      {"; ".join(f"u{level} = u{level - 1}" for level in range(levels - 1, 0, -1))}
      u0 = next
    }}
    [i in Line] m = u0[200000 + i]
    """
    trial = Trial(tessel, text)
    for when in range(50, 51 + levels):  # Once for each buffer, since some may have a seal by chance.
        assert "was damaged" in trial.run("--set", f"when={when}", status=75).stderr
