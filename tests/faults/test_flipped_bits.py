"""A bit that flips in data that does not change never gives a wrong answer with status 0."""

import json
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
#include <stdio.h>
#include <string.h>
#include <unistd.h>
long flip(long step, long when) {
  static int has_begun;
  static __thread unsigned long words[4096];
  has_begun |= step == 0;
  if (step != when || !has_begun || access("HERE/faulty", F_OK) != 0) return 0;
  const int memory = open("/proc/self/mem", O_RDWR);
  FILE* maps = fopen("/proc/self/maps", "r");
  char line[512], mode[8];
  for (unsigned long at, end; fgets(line, sizeof line, maps);) {
    if (sscanf(line, "%lx-%lx %7s", &at, &end, mode) != 3 || strcmp(mode, "rw-p") || end - at > 1ul << 29) continue;
    for (long got; at < end && (got = pread(memory, words, end - at < sizeof words ? end - at : sizeof words, at)) > 0; at += got)
      for (long i = 0; i + 1 < got / 8; ++i)
        if (words[i] == BITSul && words[i + 1] == BITSul) pwrite(memory, &(unsigned long){BITSul ^ 1ul << 52}, 8, at + 8 * i);
  }
  return fclose(maps) + close(memory);
}
long linger(long step) {
  if (step <= 1560 || access("HERE/faulty", F_OK) != 0) return 0;
  close(creat("HERE/lingering", 0600));
  return usleep(100000);
}
""".replace("BITS", hex(np.float64(MARK).view(np.uint64)))
OPENING = """
extern fn flip(step: int, when: int) -> int from "FLIPPER"
extern fn linger(step: int) -> int from "FLIPPER"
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
def test_a_job_whose_saves_are_checked_goes_back_to_the_last_one(tessel, data):
    trial = Trial(tessel, loop(data))
    trial.run(*MACHINES)
    assert files_in(tessel.directory / "out") == files_in(tessel.directory / "right")
    (failure,) = events_in(tessel.directory / "events", "failed")
    assert re.search(r"`b` was damaged in the memory of machine \S+, .*No output rests on that", failure["what"])
    (resumed,) = events_in(tessel.directory / "events", "resumed")
    assert 250 <= resumed["iteration"] <= 300


def test_lines_that_may_be_wrong_end_the_job_and_are_named(tessel):
    trial = Trial(tessel, loop(more='print "{sum(m)}"'))
    result = trial.run(*MACHINES, "--job", "job", status=75)
    sound = int(re.search(r"These may be wrong: what is printed from line (\d+) on", result.stderr)[1]) - 1
    assert sound >= 250 and result.stdout.splitlines()[:sound] == trial.printed.splitlines()[:sound]
    trial.run(*MACHINES, "--job", "job")
    assert trial.outputs() == trial.outputs("right")


def test_files_that_appear_at_once_are_named(tessel):
    trial = Trial(tessel, loop(more='if k == 399 { write m to "late.npy" }'), "--set", "when=398")
    assert re.search(r"These may be wrong: \S*out/late.npy", trial.run(status=75).stderr)


def test_a_failed_assertion_is_not_blamed_on_the_program(tessel):
    trial = Trial(tessel, loop(more="assert max(b + k) > 0.5 + k"))
    assert "`b` was damaged" in trial.run(status=75).stderr


def assert_ends_for_good(trial, *options):
    first = trial.run(*options, "--job", "job", status=74)
    assert "`b` was damaged in the memory of machine" in first.stderr and "another --job" in first.stderr
    assert json.loads(trial.tessel("status", "job", "--json").stdout)["state"] == "damaged"
    trial.faulty.unlink()
    for more in [], ["--accept-older"]:
        assert "`b` was damaged" in trial.run(*options, "--job", "job", *more, status=74).stderr
    assert "m.npy" not in trial.outputs()
    return first.stderr


def test_a_job_never_goes_on_from_a_save_that_was_not_checked(tessel):
    """Its table takes far longer to hash than the iterations between two saves."""
    np.save(tessel.directory / "table.npy", np.ones(30_000_000))
    more = 'm += table[k]\n if k == 1499 { write m to "early.npy" }'
    text = "input table: [0..?] f64\n" + loop(more=more, steps=1700)
    assert "early.npy" in assert_ends_for_good(Trial(tessel, text, "--set", "when=1499"), *MACHINES)


def test_a_stop_checks_its_last_save(tessel):
    """The workers that could tell are gone afterwards."""
    np.save(tessel.directory / "table.npy", np.ones(30_000_000))
    text = "input table: [0..?] f64\n" + loop(more="m += table[k]\n assert linger(k) == 0", steps=1700)
    trial = Trial(tessel, text, "--set", "when=1499")
    job = tessel.start(*trial.command, "--output", "out", *MACHINES, "--job", "job")
    # Now and then a regular check comes first, and ends the job in the same way.
    wait_until(lambda: (tessel.directory / "lingering").exists() or job.process.poll() is not None, "the flip")
    job.process.send_signal(signal.SIGUSR1)
    assert "`b` was damaged" in job.wait(status=74).stderr


MEMBERS = """input b: [Line] f64
each k in 0..400 {
  assert flip(0, 1) + flip(k, when) == 0
  m += b * k
}
"""


def test_the_copies_that_members_read_are_checked(tessel):
    trial = Trial(tessel, MEMBERS, marks=[499, 500])  # Only a whole copy has these side by side.
    assert "`b` was damaged" in trial.run(status=75).stderr
    assert not trial.outputs()
    assert_ends_for_good(trial, *MACHINES)
