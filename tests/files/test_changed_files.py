"""A job that saves sees its inputs as they were when it began, and is refused if one has changed."""

import fcntl
import json
import os
import shutil
import signal
import struct
import subprocess
import time
from contextlib import suppress

import h5py
import numpy as np
import pytest

from support import copy_keys, events_in, facts, files_in, wait_until

CLUSTER = ["-n", 2, "--simulate-machines", 2, "--spares", 1, "--job", "job", "--events", "events"]

# While the file `hold` exists, iteration `at` does not end, so a fault always strikes there.
PACED = """
extern fn held(k: int, at: int) -> int from "{library}"
param at = -1
"""
PACER = """
#include <fcntl.h>
#include <unistd.h>
long held(long k, long at) {
  if (k == at) close(creat("%s/reached", 0600));
  while (k == at && access("%s/hold", F_OK) == 0) usleep(1000);
  return 0;
}
"""


def build_library(path, source, *options):
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", path, *options], input=source, text=True, check=True)


class Job:
    """Runs a program in the directory `data`, whose files it both reads and writes."""

    def __init__(self, tessel):
        self.tessel, self.directory, self.data = tessel, tessel.directory, tessel.directory / "data"
        self.data.mkdir()
        build_library(self.directory / "pacer.so", PACER % (self.directory, self.directory))

    def expect(self, text):
        self.program = self.tessel.write(PACED.format(library=self.directory / "pacer.so") + text)
        shutil.copytree(self.data, self.directory / "expected", symlinks=True)
        self.printed = self.tessel("run", self.program, "-n", 2, "--input", "expected", "--output", "expected").stdout

    def start(self, at, *options):
        self.command = ["run", self.program, *CLUSTER, "--input", "data", "--output", "data", "--set", f"at={at}", *options]
        (self.directory / "hold").touch()
        self.run = self.tessel.start(*self.command)
        wait_until((self.directory / "reached").exists, f"iteration {at}")

    def release(self):
        (self.directory / "hold").unlink()

    def first_machine(self):
        machines = self.tessel.status("job")["machines"]
        return next(machine for machine in machines if any(worker["rank"] == 0 for worker in machine["workers"]))

    def check(self, result):
        assert result.stdout == self.printed
        assert sorted(os.listdir(self.data)) == sorted(os.listdir(self.directory / "expected"))
        assert files_in(self.data) == files_in(self.directory / "expected")


@pytest.fixture
def job(tessel):
    return Job(tessel)


def kill_worker(job):
    os.kill(job.first_machine()["workers"][0]["pid"], signal.SIGKILL)
    job.release()
    return job.run.wait()


def kill_first_machine(job):
    os.killpg(job.first_machine()["pid"], signal.SIGKILL)
    job.release()
    return job.run.wait()


def kill_everything(job):
    job.tessel.kill_all()
    job.release()
    return job.tessel(*job.command)


def lose_every_checkpoint(job):
    job.tessel.kill_all()
    job.release()
    shutil.rmtree(job.directory / "job" / "scratch")
    return job.tessel(*job.command, "--accept-older")


def shots_in_place(data):
    for k in range(120):
        np.save(data / f"shot{k}.npy", np.full(100, 1.0 + k))
    return """var shot: [0..100] f64
        var total = 0.0
        iterate k in 0..120 {
          read shot from "shot{k}.npy"
          shot = 2 * shot
          total += mean(shot)
          write shot to "shot{k}.npy"
          total += held(k, at)
        }
        print total"""


def restart_file(data):
    np.save(data / "model.npy", np.zeros(100))
    return """input model: [0..100] f64
        let start = model
        iterate k in 0..120 {
          model = model + 1 + start + held(k, at)
          if k % 4 == 3 { write model to "model.npy" }
        }
        print mean(model)"""


def datasets_added(data):
    with h5py.File(data / "survey.h5", "w") as file:
        for k in range(4):
            file[f"shot{k}"] = np.full(100, 1.0 + k)
    return """var shot, m: [0..100] f64
        iterate k in 0..120 {
          read shot from "survey.h5:shot{k % 4}"
          m += shot + held(k, at)
          if k % 7 == 3 { write m to "survey.h5:shot{k % 5}" }
          if k % 5 == 3 {
            var part: [0..k] f64 = k
            write part to "never_read.h5:part{k % 2}"
          }
        }
        print sum(m)"""


def other_names(data):
    """One input is a link to a file that is replaced; another gets a rival with the ending .npy."""
    np.save(data / "old.npy", np.ones(100))
    (data / "a.npy").symlink_to("old.npy")
    np.savez(data / "b.npz", b=np.ones(100))
    return """input a, b: [0..100] f64
        b += a
        write b to "old.npy"
        output b
        iterate k in 0..120 { b += a + held(k, at) }
        print sum(b)"""


def written_through_a_link(data):
    with h5py.File(data / "store.blob", "w") as file:
        file["users"] = np.arange(3)
    (data / "results.h5").symlink_to("store.blob")
    (data / "latest.h5").symlink_to("first.h5")
    return """var m: [0..4] f64 = 1
        write m to "first.h5:a"
        write m to "latest.h5:b"
        iterate k in 0..120 {
          var part: [0..k + 1] f64 = k + held(k, at)
          if k % 5 == 3 { write part to "results.h5:part{k % 2}" }
        }"""


@pytest.mark.parametrize("at, fault", [(0, kill_worker), (9, kill_everything), (79, kill_first_machine), (79, lose_every_checkpoint)])
@pytest.mark.parametrize("case", [shots_in_place, restart_file, datasets_added, other_names, written_through_a_link])
def test_a_job_that_rewrites_its_inputs_gives_an_undisturbed_runs_bytes(job, case, at, fault):
    job.expect(case(job.data))
    job.start(at)
    job.check(fault(job))
    again = job.tessel(*job.command)
    assert "finished earlier" in again.stderr
    job.check(again)


def test_a_finished_job_is_not_applied_twice(job):
    job.expect(restart_file(job.data) + "\noutput copy = model")
    job.start(0)
    job.check(kill_worker(job))
    (job.data / "copy.npy").unlink()
    result = (job.data / "model.npy").read_bytes()
    assert "copy.npy" in job.tessel(*job.command, status=1).stderr and (job.data / "model.npy").read_bytes() == result


@pytest.mark.parametrize("whose", ["the user's", "the job's"])
def test_a_file_of_the_jobs_own_that_was_changed_is_not_read_back(job, whose):
    job.expect("""var a, b: [0..100] f64 = 1
        write a to "own.npy"
        iterate k in 0..120 { read a from "own.npy"; b += a + held(k, at) }
        print sum(b)""")
    job.start(110)
    wait_until((job.data / "own.npy").exists, "the write")
    job.tessel.kill_all()
    job.release()
    if whose == "the user's":
        np.save(job.data / "own.npy", np.zeros(100))
        result = job.tessel(*job.command)
        assert result.stdout == job.printed and "changed since the job wrote to it" in result.stderr
        assert not np.load(job.data / "own.npy").any()
        return
    np.save(next(job.data.glob(".tessel-*/1-*-own.npy")), np.zeros(100))
    assert "own.npy, in the hidden folder" in job.tessel(*job.command, status=75).stderr
    job.check(job.tessel(*job.command, "--accept-older"))


def test_workers_that_wake_after_they_were_replaced_publish_nothing(job):
    job.expect(restart_file(job.data))
    job.start(9, "--simulate-machines", 1, "--spares", 2)
    frozen = job.first_machine()
    workers = [worker["pid"] for worker in frozen["workers"]]
    os.killpg(frozen["pid"], signal.SIGSTOP)
    job.release()
    wait_until(lambda: np.load(job.data / "model.npy")[0] == 120, "the last write")
    job.run.wait_for_event(job.directory / "events", "finished")
    for pid in workers:
        with suppress(ProcessLookupError):  # The launcher kills them in the end.
            os.kill(pid, signal.SIGCONT)
    job.check(job.run.wait())


def repeated_output(data):
    return """var u: [0..100] f64
        iterate k in 0..120 { u += 1 + held(k, at); write u to "u.npy" }"""


def submit_to_copies(job, names, *options):
    """Runs the job on machines that see its files, but have only a copy of its keys and addresses."""
    run = job.tessel.start("run", job.program, "-n", 2, "--machines", 2, "--interface", "lo", "--job", "job", "--input", "data", *options)
    wait_until(lambda: "tessel node --join" in run.stderr, "the invitation")
    return run, join_with_copies(job, names)


def join_with_copies(job, names):
    nodes = []
    for name in names:
        shutil.rmtree(job.directory / name, ignore_errors=True)
        copy_keys(job.directory / "job", job.directory / name)
        nodes.append(job.tessel.start("node", "--join", name, "--name", name, "--scratch", "scratch/%n", "--simulated", "--interface", "lo"))
    return nodes


def test_machines_that_were_given_up_and_go_on_after_the_end_publish_nothing(job):
    """They are a majority of their own, and nothing tells them of the end."""
    job.expect(repeated_output(job.data))
    (job.directory / "hold").touch()
    options = ["--output", "data", "--set", "at=79"]
    run, given_up = submit_to_copies(job, "ab", *options)
    wait_until((job.directory / "reached").exists, "the iteration")
    for node in given_up:
        node.signal(signal.SIGSTOP)
    os.kill(json.loads((job.directory / "job" / "state.json").read_text())["pid"], signal.SIGKILL)
    run.signal(signal.SIGKILL)
    job.release()
    result = submit_to_copies(job, "cd", *options, "--accept-older")[0].wait()
    job.check(result)

    for node in given_up:
        node.signal(signal.SIGCONT)
    wait_until(lambda: list(job.data.glob(".*stage*")) or all(node.process.poll() is not None for node in given_up), "their next write")
    for _ in range(300):
        assert np.load(job.data / "u.npy")[0] == 120
        time.sleep(0.01)


def plain_file(data, value):
    np.save(data / "start.npy", np.full(100, value))
    return "input start: [0..100] f64"


def linked(link):
    def make(data, value):
        with h5py.File(data / "part.h5", "w") as file:
            file["x"] = np.full(100, value)
        np.full(100, value).tofile(data / "part.bin")
        if not (data / "start.h5").exists():
            with h5py.File(data / "start.h5", "w") as file:
                link(file, data)
        return "input start: [0..100] f64"

    return make


def external_link(file, data):
    file["start"] = h5py.ExternalLink("part.h5", "x")


def virtual_dataset(file, data):
    layout = h5py.VirtualLayout((100,), "f8")
    layout[:] = h5py.VirtualSource("part.h5", "x", (100,))
    file.create_virtual_dataset("start", layout)


def external_storage(file, data):
    file.create_dataset("start", (100,), "f8", external=[(str(data / "part.bin"), 0, 800)])


def library(data, value):
    build_library(data / "start.so", f"double first(long i) {{ return {value}; }}")
    return f'extern fn first(i: int) -> f64 from "{data}/start.so"\nvar start: [0..100] f64\n[i in 0..100] start = first(i)'


def needed_library(data, value):
    build_library(data / "inner.so", f"double inner(void) {{ return {value}; }}")
    if not (data / "start.so").exists():
        source = "double inner(void); double first(long i) { return inner(); }"
        build_library(data / "start.so", source, "-xnone", data / "inner.so")
    return f'extern fn first(i: int) -> f64 from "{data}/start.so"\nvar start: [0..100] f64\n[i in 0..100] start = first(i)'


SOURCES = {"file": plain_file, "external link": linked(external_link), "virtual dataset": linked(virtual_dataset),
           "external storage": linked(external_storage), "library": library, "needed library": needed_library}
USES_START_ONCE = """
var m: [0..100] f64 = start
print mean(m)
iterate k in 0..120 { m += 1 + held(k, at) }
print mean(m)
output m"""


@pytest.mark.parametrize("source, at", [*((source, 110) for source in SOURCES), ("file", 0), ("library", 0)])
def test_a_changed_input_is_refused_on_resuming_and_on_running_again(job, source, at):
    make = SOURCES[source]
    job.expect(make(job.data, 1.0) + USES_START_ONCE)
    job.start(at)
    wait_until((job.directory / "job" / "log.length").exists, "the first line to be kept")
    job.tessel.kill_all()
    job.release()
    for _ in "resuming", "running again":
        make(job.data, 1000.0)
        assert "has changed since the job read it" in job.tessel(*job.command, status=75).stderr
        make(job.data, 1.0)
        assert job.tessel(*job.command).stdout == job.printed
        assert np.load(job.data / "m.npy")[0] == 121


def test_a_bad_input_may_be_mended_if_nothing_came_of_it(tessel, tmp_path):
    command = ["run", tessel.write("input a: [0..3] f64\nprint sum(a)"), *CLUSTER]
    np.save(tmp_path / "a.npy", np.ones(4))
    tessel(*command, status=1)
    np.save(tmp_path / "a.npy", np.ones(3))
    assert tessel(*command).stdout == "3\n"


class Apart:
    """Three machines, each of which has its own copy of the directory `data`."""

    def __init__(self, job):
        if subprocess.run(["unshare", "-rm", "true"]).returncode:
            pytest.skip("there are no mount namespaces here")
        self.job, self.tessel = job, job.tessel

    def copy(self):
        for name in "abc":
            shutil.copytree(self.job.data, self.job.directory / name)

    def start(self, at, *options, spares=1):
        (self.job.directory / "hold").touch()
        self.job.run = self.tessel.start(
            "run", self.job.program, "-n", 2 + 1 - spares, "--tiles", 3, "--machines", 3 - spares, "--spares", spares, "--interface", "lo",
            "--job", "job", "--events", "events", "--input", "data", "--output", "data", "--set", f"at={at}", *options)
        wait_until(lambda: "tessel node --join" in self.job.run.stderr, "the invitation")
        for name in "abc":
            own_copy = ["unshare", "-rm", "sh", "-c", f'mount --bind {name} data && exec "$@"', "sh"]
            self.tessel.start("node", "--join", "job", "--name", f"machine-{name}", "--scratch", "scratch/%n", "--simulated",
                              "--interface", "lo", prefix=own_copy)


def datasets_gathered(data):
    return """var m: [0..100] f64
        iterate k in 0..120 {
          m += 1 + held(k, at)
          if k % 30 == 0 { write m to "results.h5:step{k}" }
        }"""


@pytest.mark.parametrize("case", [shots_in_place, restart_file, datasets_gathered])
def test_machines_with_copies_give_the_same_bytes_when_rank_0_moves(job, case):
    machines, text = Apart(job), case(job.data)
    machines.copy()
    with h5py.File(job.data / "results.h5", "w") as file:
        file["only_the_submitter_has_this"] = np.arange(3)
    job.expect(text)
    machines.start(79)
    wait_until((job.directory / "reached").exists, "the iteration")
    job.check(kill_first_machine(job))
    assert events_in(job.directory / "events", "resumed")


@pytest.mark.parametrize("damage, said", [(lambda path: np.save(path, np.zeros(100)), "differs from"), (os.remove, "is missing")])
def test_the_machine_whose_copy_differs_is_named(job, damage, said):
    machines = Apart(job)
    job.expect(plain_file(job.data, 1.0) + USES_START_ONCE)
    machines.copy()
    damage(job.directory / "b" / "start.npy")
    (job.data / "start.npy").unlink()  # Or the submitter would lend it.
    machines.start(-1, spares=0)
    error = job.run.wait(1).stderr
    assert f"start.npy {said}" in error and "on machine-b" in error


def test_a_spare_whose_copy_differs_is_named(job):
    machines = Apart(job)
    job.expect(plain_file(job.data, 1.0) + USES_START_ONCE.replace("m += 1", "m += start"))
    machines.copy()
    machines.start(79, "--keep-inputs", "off")
    wait_until((job.directory / "reached").exists, "the iteration")
    (spare,) = [machine["name"] for machine in job.tessel.status("job")["machines"] if not machine["workers"]]
    np.save(job.directory / spare[-1] / "start.npy", np.zeros(100))
    os.killpg(job.first_machine()["pid"], signal.SIGKILL)
    assert f"start.npy has changed on {spare}" in job.run.wait(75).stderr


@pytest.mark.parametrize("link", [external_link, virtual_dataset, external_storage])
def test_a_file_that_was_read_through_a_link_is_replaced_only_at_the_end(job, link):
    target = "part.bin:float64" if link is external_storage else "part.h5:x"
    job.expect(linked(link)(job.data, 1.0) + f"""
        write 2 * start to "{target}"
        var m: [0..100] f64
        iterate k in 0..120 {{ m += start + held(k, at) }}
        print sum(m)""")
    job.start(79)
    job.check(kill_worker(job))
    assert job.printed == "12000\n"
    job.check(job.tessel(*job.command))


@pytest.mark.parametrize("way", [["-n", 2], CLUSTER], ids=["workers", "saving"])
def test_a_file_that_the_job_has_written_is_not_read_through_a_link(job, way):
    linked(external_link)(job.data, 1.0)
    program = job.tessel.write('var x: [0..100] f64 = 2\nwrite x to "part.h5"\nread x from "start.h5:start"\nprint sum(x)')
    result = job.tessel("run", program, *way, "--input", "data", "--output", "data", status=1)
    assert "Read that by its own name" in result.stderr and not result.stdout


def test_the_submitter_remembers_inputs_for_machines_that_have_only_the_keys(job):
    def submit():
        return submit_to_copies(job, "ab", "--set", "at=0")[0]

    job.expect(plain_file(job.data, 1.0) + USES_START_ONCE)
    (job.directory / "hold").touch()
    submit()
    wait_until((job.directory / "job" / "log.length").exists, "the first line to be kept")
    job.tessel.kill_all()
    job.release()
    run = submit_to_copies(job, "", "--set", "at=0")[0]
    plain_file(job.data, 1000.0)  # The command has looked already, so only the machines can tell.
    join_with_copies(job, "ab")
    assert "start.npy has changed" in run.wait(75).stderr


@pytest.fixture
def cut_power(job):
    """Puts the job's files, directory and scratch on a disk of their own. The function loses all that it has not synced."""
    image, disk = job.directory / "disk.img", job.directory / "disk"
    disk.mkdir()
    mount = ["mount", "-o", "loop,commit=600,noauto_da_alloc", image, disk]
    if any(subprocess.run(command, capture_output=True).returncode for command in (["mkfs.ext4", "-q", image, "128M"], mount)):
        pytest.skip("a disk image cannot be mounted here")
    for name in "data", "job":
        (disk / name).mkdir()
    job.data.rmdir()
    for name in "data", "job":
        (job.directory / name).symlink_to(disk / name)

    def cut():
        job.tessel.kill_all()
        root = os.open(disk, os.O_RDONLY)
        fcntl.ioctl(root, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, without flushing the journal.
        os.close(root)
        subprocess.run(["umount", "--lazy", disk], check=True)
        # A copy, since another test's mount namespace may be keeping the dead file system alive.
        subprocess.run(["cp", "--sparse=always", image, job.directory / "copy.img"], check=True)
        (job.directory / "copy.img").replace(image)
        subprocess.run(mount, check=True)

    yield cut
    job.tessel.kill_all()
    subprocess.run(["umount", "--lazy", disk])


@pytest.mark.parametrize("case", [shots_in_place, restart_file, datasets_added])
def test_nor_does_a_power_cut_change_them(job, cut_power, case):
    job.expect(case(job.data))
    subprocess.run(["sync", "-f", job.data], check=True)
    job.start(79)
    cut_power()
    job.release()
    job.check(job.tessel(*job.command))
    cut_power()
    job.check(job.tessel(*job.command))


@pytest.mark.parametrize("case", [repeated_output, restart_file])
def test_a_power_cut_after_the_end_brings_no_hidden_file_back(job, cut_power, case):
    job.expect(case(job.data))
    subprocess.run(["sync", "-f", job.data], check=True)
    (job.directory / "job").unlink()  # Syncing anything on the outputs' disk would sync them too.
    result = submit_to_copies(job, "ab", "--output", "data")[0].wait()
    cut_power()
    job.check(result)


SYNC_LOGGER = """
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%%d", file);
  FILE* log = fopen("%s/synced", "ae");
  if (readlink(link, path, sizeof path - 1) > 0) fprintf(log, "%%s\\n", path);
  fclose(log);
  return syscall(SYS_fsync, file);
}
"""


def test_the_names_of_new_directories_are_synced(tessel):
    """A power cut would not show this on ext4, whose journal keeps more than was asked."""
    here = tessel.directory.resolve()
    build_library(here / "logger.so", SYNC_LOGGER % here)
    program = tessel.write("var u: [0..100] f64\niterate k in 0..120 { u += 1 }\noutput u")
    places = [word for name in ("job", "output", "scratch", "archive") for word in (f"--{name}", f"{name}/new/too")]
    tessel("run", program, "-n", 2, "--simulate-machines", 2, *places, "--archive-period", 0, env={"LD_PRELOAD": str(here / "logger.so")})
    parents = {str(parent) for place in places[1::2] for parent in (here / place).parents[:3]}
    assert parents <= set((here / "synced").read_text().splitlines())


def test_a_power_cut_cannot_make_the_client_forget_every_save(tessel):
    here = tessel.directory.resolve()
    build_library(here / "logger.so", SYNC_LOGGER % here)
    program = tessel.write("var u: [0..100] f64\niterate k in 0..120 { u += 1 }\noutput u")
    tessel("run", program, "-n", 2, "--simulate-machines", 2, "--job", "job", env={"LD_PRELOAD": str(here / "logger.so")})
    (vote,) = facts(here / "job", "voted")
    votes = int(vote.name.split("_")[1])
    assert (here / "synced").read_text().splitlines().count(str(vote.parent)) >= votes > 1


@pytest.mark.parametrize("end", ["killed", "stopped", "failed"])
@pytest.mark.parametrize("case", [shots_in_place, restart_file, other_names])
def test_a_job_that_does_not_finish_leaves_its_inputs_untouched(job, case, end):
    text = case(job.data)
    before = files_in(job.data)
    job.program = job.tessel.write(PACED.format(library=job.directory / "pacer.so") + text + "\nassert at < 0")
    job.start(79)
    if end == "killed":
        job.tessel.kill_all()
    elif end == "stopped":
        job.tessel("stop", "job")
        job.run.wait(75)
    else:
        job.release()
        job.run.wait(1)
    assert {name: contents for name, contents in files_in(job.data).items() if not name.startswith((".", "unpublished-"))} == before


def test_a_file_that_the_user_has_put_in_place_of_an_input_is_left_alone(job):
    job.expect(restart_file(job.data))
    job.start(79)
    np.save(job.data / "model.npy", np.full(100, 5.0))
    job.release()
    assert "model.npy has changed" in job.run.wait(75).stderr and np.load(job.data / "model.npy")[0] == 5
    np.save(job.data / "model.npy", np.zeros(100))
    job.check(job.tessel(*job.command))


@pytest.mark.parametrize("checkpoint", ["on", "off"])
def test_a_machines_old_copy_is_not_taken_for_what_the_job_wrote(job, checkpoint):
    machines = Apart(job)
    job.expect(plain_file(job.data, 1.0) + '\nwrite 2 * start to "start.npy"\nread start from "start.npy"\nprint sum(start)')
    machines.copy()
    machines.start(-1, "--checkpoint", checkpoint, spares=0)
    assert "share" in job.run.wait(1).stderr
