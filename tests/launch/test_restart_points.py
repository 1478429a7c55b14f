"""A job with `--job` on one machine goes on from its last restart point."""

import os
import shutil
import signal
import subprocess

import h5py
import numpy as np
import pytest
import scipy.sparse

from support import events_in, wait_until

# Each call takes a while, or does not return, as long as a file of that name exists.
PACER = """
#include <unistd.h>
long slow(long k) { return access("slow", F_OK) == 0 ? usleep(20000) * 0 : 0; }
long hold(long k) { while (access("hold", F_OK) == 0) usleep(1000); return 0; }
"""
EXTERNS = 'extern fn slow(k: int) -> int from "./pacer.so"\nextern fn hold(k: int) -> int from "./pacer.so"\n'
LONG_LOOP = """iterate k in 0..20000 {
  u = (u@(1) * 3 + k) % 1000003
  assert slow(k) == 0
  if k < 400 { print k, sum(u) }
}
"""
PLAIN = f"""param start = 1
input first: [0..5000] int
var u: [0..5000] int border wrap
u = first + start
{LONG_LOOP}print sum(u)
"""


class LocalJob:
    def __init__(self, tessel):
        self.tessel, self.directory = tessel, tessel.directory
        self.folder = self.directory / "job" / "restart.point"
        subprocess.run(["cc", "-shared", "-fPIC", tessel.write(PACER, "pacer.c"), "-o", self.directory / "pacer.so"], check=True)
        np.save(self.directory / "first.npy", np.arange(5000))
        self.write(PLAIN)

    def write(self, program):
        self.tessel.write(EXTERNS + program)

    def undisturbed(self, *options):
        return self.tessel("run", "program.tsl", "-n", 2, *options).stdout

    def start(self, *options, prefix=()):
        (self.directory / "events").unlink(missing_ok=True)
        count = [] if "-n" in options else ["-n", 2]
        period = [] if "--save-period" in options else ["--save-period", 1]
        self.run = self.tessel.start("run", "program.tsl", "--job", "job", "--events", "events", *count, *period, *options, prefix=prefix)
        return self.run

    def reach_a_point(self, *options, after=0):
        (self.directory / "slow").touch()
        self.start(*options).wait_for_event(self.directory / "events", "restart_point", lambda event: event["iteration"] > after)

    def kill(self):
        """Returns the last point that was announced."""
        self.tessel.kill_all()
        (self.directory / "slow").unlink(missing_ok=True)
        return self.events("restart_point")[-1]["iteration"]

    def events(self, name):
        return events_in(self.directory / "events", name)

    def resume(self, *options):
        point = self.kill()
        result = self.start(*options).wait()
        assert self.events("resumed")[0]["iteration"] >= point and not self.events("saved")
        assert (self.directory / "job" / "log").read_text() == result.stdout
        assert not self.folder.exists() and not list(self.directory.glob(".tessel-*"))
        return result


@pytest.fixture
def local(tessel):
    return LocalJob(tessel)


def test_a_job_that_is_killed_twice_goes_on_with_other_processes(local):
    expected = local.undisturbed("--tiles", 5)
    local.reach_a_point("--tiles", 5)
    assert local.tessel.status("job")["saved"] == 0
    local.reach_a_point("--tiles", 5, "-n", 3, after=local.kill())
    assert local.resume("--tiles", 5, "-n", 1).stdout == expected


def test_a_lost_worker_and_a_stop_name_the_point(local):
    local.reach_a_point()
    os.kill(local.tessel.status("job")["machines"][0]["workers"][1]["pid"], signal.SIGKILL)
    assert "goes on from the restart point" in local.run.wait(75).stderr
    local.reach_a_point()
    local.tessel("stop", "job")
    said = local.run.wait(75).stderr
    assert f"goes on from the restart point at iteration {local.kill()}" in said
    assert local.resume().stdout == local.undisturbed()


def test_it_needs_no_input_that_it_has_done_with(local):
    scipy.sparse.save_npz(local.directory / "A.npz", scipy.sparse.random(300, 300, 0.05, "csr", random_state=1))
    local.write("""region R = [0..300]
input A: sparse [R, R] f64
var x: [R] f64 = 1.0
iterate k in 0..20000 {
  var y: [R] f64
  [i in R] y = sum[j in R](A[i, j] * x[j])
  x = y / max(y) + k % 3
  assert slow(k) == 0
}
print sum(x)""")
    expected = local.undisturbed()
    local.reach_a_point()
    wait_until(lambda: len(local.events("restart_point")) > 1, "a point that keeps the matrix of the last")
    (local.directory / "A.npz").unlink()
    assert local.resume().stdout == expected


def test_files_are_as_they_were_at_the_point(local):
    """One is read back, one replaces an input, and some are waiting to be added to a large HDF5 file."""
    local.write(f"""var u: [0..5000] int border wrap
var large: [0..200000] int = 7
read u from "first.npy"
u += 1
write u to "first.npy"
write u to "back.npy"
write u to "plain.npy"
for k in 0..3 {{ write large to "all.h5:early{{k}}" }}
{LONG_LOOP}var before: [0..5000] int
read before from "back.npy"
before *= 2
write before to "back.npy"
write before to "all.h5:late"
print "doubled", sum(before)
assert hold(sum(u)) == 0""")
    (local.directory / "hold").touch()
    local.reach_a_point(after=3)
    (local.directory / "slow").unlink()
    wait_until(lambda: "doubled" in local.run.stdout, "the later writes")
    local.kill()
    (local.directory / "hold").unlink()
    result = local.resume()
    first = np.arange(5000) + 1
    assert result.stdout.endswith(f"doubled {2 * first.sum()}\n") and "no longer there" not in result.stderr
    for name, values in {"first": first, "plain": first, "back": 2 * first}.items():
        np.testing.assert_array_equal(np.load(local.directory / f"{name}.npy"), values)
    with h5py.File(local.directory / "all.h5") as file:
        assert {name: file[name][-1] for name in file} == {"early0": 7, "early1": 7, "early2": 7, "late": 10000}


def test_it_goes_on_inside_an_each(local):
    local.write('var total = 0\neach k in 0..30000 { total += k * k + slow(k) }\nprint total')
    local.reach_a_point()
    assert local.resume().stdout == f"{sum(k * k for k in range(30000))}\n"


@pytest.mark.parametrize("change", ["arrives", "goes"])
def test_a_list_of_files_stays_as_it_was(local, change):
    for number in range(1, 3000):
        (local.directory / f"{number}.day").touch()
    local.write('var total = 0\niterate path in glob("*.day") { total += int(split(path, ".")[0]) + slow(0) }\nprint total')
    local.reach_a_point(after=1)
    if change == "arrives":
        (local.directory / "0.day").touch()
    else:
        (local.directory / "1.day").unlink()
    assert local.resume().stdout == f"{sum(range(3000))}\n"


@pytest.mark.parametrize("loop", ["for", "each"])
def test_files_that_were_written_after_the_point_do_not_exist_yet(local, loop):
    local.write(f"""var u: [0..5000] int border wrap
{LONG_LOOP}var total = 0
{loop} shot in 1..4 {{
  if not exists("shot{{shot}}.npy") {{
    total += shot
    write u to "shot{{shot}}.npy"
  }}
}}
print "total", total
assert hold(total) == 0""")
    local.reach_a_point()
    local.kill()
    (local.directory / "hold").touch()
    run = local.start("--save-period", 3600)
    wait_until(lambda: "total 6" in run.stdout, "the later writes")
    local.tessel.kill_all()
    (local.directory / "hold").unlink()
    assert local.start().wait().stdout.endswith("total 6\n") and local.events("resumed")


@pytest.mark.parametrize("change", ["input", "point", "lines", "copy"])
@pytest.mark.parametrize("cure", ["undone", "removed"])
def test_a_point_that_does_not_fit_is_refused_and_kept(local, change, cure):
    local.reach_a_point(after=1)
    point = local.kill()
    before = {path: path.read_bytes() for path in [local.directory / "first.npy", *local.folder.glob(f"*{change}")]}
    if change == "input":
        np.save(local.directory / "first.npy", np.arange(5000)[::-1])
    for path in local.folder.glob(f"*{change}"):
        path.write_bytes(path.read_bytes()[:5])
    assert {"input": "first.npy has changed"}.get(change, "is damaged") in local.start().wait(75).stderr
    if cure == "removed":
        shutil.rmtree(local.folder)
    else:
        for path, contents in before.items():
            path.write_bytes(contents)
    assert local.start().wait().stdout == local.undisturbed()
    assert [event["iteration"] >= point for event in local.events("resumed")] == [True] * (cure == "undone")


@pytest.mark.parametrize("option", ["--set=start=2", "--tiles=3", "--output=other", "--checkpoint=off", "--pieces", "--no-fusion"])
def test_a_mistyped_command_is_refused_and_loses_nothing(local, option):
    local.reach_a_point()
    point = local.kill()
    local.start(option).wait(75)
    assert local.start().wait().stdout == local.undisturbed()
    assert local.events("resumed")[0]["iteration"] >= point


def test_a_point_that_cannot_be_written_does_not_end_the_job(local):
    expected = local.undisturbed()
    (local.directory / "slow").touch()
    run = local.start()
    run.wait_for_event(local.directory / "events", "started")
    for worker in local.tessel.status("job")["machines"][0]["workers"]:
        subprocess.run(["prlimit", "--pid", str(worker["pid"]), "--fsize=4096"], check=True)
    wait_until(lambda: "going on without a new restart point" in run.stderr, "the notice")
    (local.directory / "slow").unlink()
    assert run.wait().stdout == expected


def test_a_stop_does_not_wait_for_a_worker_that_hangs_while_another_goes_on(local):
    local.write("var u: [0..2] int\niterate k in 0..100000 {\n[i in 0..2] u += if i == 1 then hold(k) else slow(k)\nprint k\n}\nprint sum(u)")
    for name in "slow", "hold":
        (local.directory / name).touch()
    run = local.start("--save-period", 3600)
    wait_until(lambda: run.stdout.count("\n") > 2, "some iterations")
    run.signal(signal.SIGTERM)
    assert "starts from the beginning" in run.wait(75).stderr


def test_a_tunable_changes_at_the_restart_point_and_keeps_its_value(tessel):
    job = LocalJob(tessel)
    job.write("""tunable step = 1, limit = 1000000
        var u: [0..10] int
        iterate k in 0..limit { u += step; assert slow(k) + hold(k) == 0 }
        print limit, max(u)""")
    job.reach_a_point()
    job.kill()
    (job.directory / "hold").touch()  # So this run makes no point of its own.
    job.start("--set", "step=2").wait_for_event(job.directory / "events", "tuned", lambda event: True)
    first = job.events("resumed")[0]["iteration"]
    tessel.kill_all()
    (job.directory / "hold").unlink()
    job.reach_a_point(after=first)
    job.kill()
    result = job.start("--set", "step=5", "--set", "limit=50000", "-n", 1, "--tiles", 2).wait()
    second = job.events("resumed")[0]["iteration"]
    assert 0 < first < second and [event["iteration"] for event in job.events("tuned")] == [second]
    assert [event["iteration"] for event in events_in(job.directory / "job/events.jsonl", "tuned")] == [first, second]
    assert result.stdout == f"50000 {first + 2 * (second - first) + 5 * (50000 - second)}\n"


def test_several_machines_do_not_pass_over_a_point(local):
    local.reach_a_point()
    local.kill()
    refusal = local.tessel("run", "program.tsl", "--job", "job", "-n", 2, "--simulate-machines", 2, status=75)
    assert "holds a job that ran on one machine" in refusal.stderr
    assert local.resume().stdout == local.undisturbed()
