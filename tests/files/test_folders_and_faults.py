"""What a job has seen of a folder stays the same, wherever and whenever it looks again."""

import os
import signal

import numpy as np
import pytest
from machines import machines  # noqa: F401

from support import wait_until

# The lists are asked for before the first iteration, in each, and inside members.
PROGRAM = """
let early = glob("d*/*.npy")
let names = lines("names.txt")
print size(early)
var total = 0.0
iterate k in 0..120 {
  total += size(glob("d*/*.npy")) + held(k)
  if exists("d1/c.npy") { total += 0.5 }
}
each i in 0..size(early) {
  input x: [0..?] f64 from early[i]
  total += sum(x) + size(names) + f64(exists("d1/c.npy"))
}
print total
"""
EXPECTED = f"2\n{2 * 120 + 3000 + 2 * 3}\n"


def prepare(machines, is_shared):  # noqa: F811
    for name in "" if is_shared else "abc":
        machines.own_folder(name)
    for length, name in enumerate(["d0/a.npy", "d1/b.npy"], 1):
        (machines.data / name).parent.mkdir()
        np.save(machines.data / name, np.full(length, 1000.0))
    (machines.data / "names.txt").write_text("a\nb\nc\n")
    machines.write(PROGRAM)


@pytest.mark.parametrize("is_shared", [True, False], ids=["shared", "apart"])
@pytest.mark.parametrize("iteration", [0, 79], ids=["unsaved", "saved"])
def test_a_file_that_arrives_before_a_recovery_is_not_seen(machines, is_shared, iteration):  # noqa: F811
    prepare(machines, is_shared)
    machines.pace.hold(iteration)
    machines.submit("--spares", 1)
    machines.join("abc")
    machines.pace.wait_for(iteration)
    np.save(machines.data / "d1/z.npy", np.ones(1))
    if iteration > 0:  # By then the job has asked about it.
        np.save(machines.data / "d1/c.npy", np.ones(1))
    os.killpg(os.getpgid(machines.first()["pid"]), signal.SIGKILL)
    machines.pace.release(iteration)
    assert machines.finish().stdout == EXPECTED


def test_a_recovery_without_the_submitter_waits_for_what_the_job_saw(machines):  # noqa: F811
    prepare(machines, is_shared=True)
    machines.pace.hold(0)
    machines.submit("--spares", 1)
    machines.join("abc")
    machines.pace.wait_for(0)
    wait_until(lambda: machines.run.stdout, "the line that shows what the job saw")
    first = machines.first()
    machines.kill_submitter()
    np.save(machines.data / "d1/z.npy", np.ones(1))
    os.killpg(os.getpgid(first["pid"]), signal.SIGKILL)
    machines.pace.release(0)

    def has_recovered():
        status = machines.tessel.status("job")
        return status["state"] == "running" and sum(len(one["workers"]) for one in status["machines"] if one["name"] != first["name"]) == 2

    wait_until(lambda: machines.pace.has_reached(119) or has_recovered(), "the recovery")
    machines.submit("--spares", 1)
    assert machines.finish().stdout == EXPECTED


def test_a_part_of_a_file_is_the_same_part_after_a_recovery(machines):  # noqa: F811
    np.save(machines.data / "w.npy", np.arange(100.0))
    machines.write('input w: [0..2] f64 from "w.npy" at 10\nvar m: [0..2] f64\niterate k in 0..120 { m += w + held(k) }\nprint sum(m)')
    machines.pace.hold(79)
    machines.submit("--keep-inputs", "off")
    machines.join("ab")
    machines.pace.wait_for(79)
    os.kill(machines.first()["workers"][0]["pid"], signal.SIGKILL)
    machines.pace.release(79)
    assert machines.finish().stdout == f"{21 * 120}\n"


@pytest.mark.parametrize("has_copies", [False, True])
def test_a_match_that_is_not_lent_is_never_just_left_out(machines, has_copies):  # noqa: F811
    folders = [machines.own_folder(name) for name in "ab"]
    for folder in [machines.data, *folders * has_copies]:
        (folder / "private.key").touch()
    machines.write('print size(glob("pri*"))')
    machines.submit()
    machines.join("ab")
    result = machines.finish(int(not has_copies))
    assert result.stdout == "1\n" if has_copies else "lack 1 of the submitter's matches" in result.stderr and "private" not in result.stderr


@pytest.mark.parametrize("options", [[], ["--simulate-machines", 2]], ids=["here", "saved"])
def test_a_finished_job_is_not_taken_for_one_that_saw_a_new_file(tessel, options):
    np.save(tessel.directory / "a.npy", [1.0])
    command = ["run", tessel.write('let count = size(glob("*.npy"))\nprint count\nif not exists("count.txt") { write count to "count.txt" }'), "-n", 2, "--job", "job", "--output", "out", *options]
    assert tessel(*command).stdout == "1\n"
    if options:
        assert tessel(*command).stdout == "1\n"
    np.save(tessel.directory / "b.npy", [1.0])
    result = tessel(*command, status=None)
    assert "finished earlier without b.npy" in result.stderr if result.returncode else result.stdout == "2\n"


def test_a_list_of_lines_never_follows_its_file(machines):  # noqa: F811
    names = machines.data / "names.txt"
    names.write_text("a\nb\n")
    machines.write('let names = lines("names.txt")\niterate k in 0..2 { assert held(k) == 0 }\neach name in names { print name }')
    machines.pace.hold(1)
    machines.submit("--checkpoint", "off")
    machines.join("ab")
    machines.pace.wait_for(1)
    names.write_text("new\na\nb\n")
    machines.pace.release(1)
    result = machines.finish(None)
    assert (result.returncode, result.stdout) == (1, "") and "names.txt has changed" in result.stderr
