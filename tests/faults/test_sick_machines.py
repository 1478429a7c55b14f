"""Trouble that comes and goes, of machines and of the file server. The simulator's tests have the rest of the rules."""

import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest

from faults.conftest import Program
from faults.jobs import Job, library
from support import events_in, files_in, wait_until


def cost_of(job, name):
    return next(machine["cost_s"] for machine in job.machines() if machine["name"] == name)


def test_a_machine_whose_workers_are_killed_between_saves_is_replaced(integer_job):
    job = integer_job.start(machines=3, processes=3)
    victim, kills = job.followers()[0], 0
    while victim in job.working():
        assert (kills := kills + 1) < 10
        job.kill_worker(job.working().index(victim))
        job.wait_for_recovery()
        job.wait_for("saved")
    assert cost_of(job, victim) > 0 and "has cost the job" in job.tessel("status", "job").stdout
    job.finish()


def test_calls_to_spares_that_are_switched_off_are_held_against_nobody(tessel, integers, namespaces):
    nap = library(tessel, "nap.so", '#include <unistd.h>\nlong nap(long k) { return access("HERE/control/slow", F_OK) ? 0 : usleep(20000); }')
    program = tessel.write(f"""extern fn nap(k: int) -> int from "{nap}"
var a: [0..1000] int
iterate k in 0..5000 {{ a = (a + k + sum(a)) % 1009; assert nap(k) == 0; if k % 100 == 0 {{ print sum(a) }} }}
output a""")
    printed = tessel("run", program, "--tiles", 6, "-n", 1, "--output", "expected").stdout
    job = Job(tessel, Program([program], integers.saboteur, files_in(tessel.directory / "expected"), printed))
    job.start(machines=6, spares=5, processes=6, namespaces=namespaces)
    for spare in sorted(set(job.nodes) - set(job.working()) - {job.coordinator()})[:3]:
        namespaces.isolate(spare)
        job.kill(spare)
        namespaces.forget(spare)
    time.sleep(50)
    assert job.status()["state"] == "running" and not job.events("straggler") and not job.events("resumed")
    job.hurry()
    assert job.client.wait().stdout == printed and not job.events("resumed")
    job.assert_outputs()


@pytest.mark.parametrize("role", ["coordinator", "follower"])
def test_nor_are_packets_for_a_working_machine_that_has_lost_power(integer_job, namespaces, role):
    job = integer_job.start(machines=4, spares=2, namespaces=namespaces)
    victim = job.coordinator() if role == "coordinator" else job.followers()[0]
    namespaces.isolate(victim)
    job.kill(victim)
    job.wait_for_recovery()
    time.sleep(20)
    assert not job.events("straggler")
    job.finish()


SERVED = """
extern fn note(step: int) -> int from "LIBRARY"
input b: [0..1000] f64
var m: [0..1000] f64
iterate k in 0..100000 {
  m = 0.5 * m + sum(m) * 1e-9 + b
  assert note(k) == 0
}
output m
"""
NOTE = r"""
#include <stdio.h>
#include <unistd.h>
long note(long step) {
  while (step == 99999 && access("HERE/slow", F_OK) == 0) usleep(5000);
  if (access("HERE/slow", F_OK) != 0) return 0;
  FILE* pids = fopen("HERE/pids", "a");
  fprintf(pids, "%d\n", getpid());
  fclose(pids);
  return usleep(5000);
}
"""


class ServedJob:
    """Its input, its directory and its output are in `share`, on which a test mounts what it likes."""

    def __init__(self, tessel, namespaces, shares_library=False):
        self.tessel, self.prefix, self.share = tessel, namespaces.enter(namespaces.hub), tessel.directory / "share"
        self.share.mkdir()
        np.save(self.share / "b.npy", np.arange(1000.0))
        path = library(tessel, "note.so", NOTE)
        if shares_library:
            path = str(shutil.move(path, self.share))
        self.command = ["run", tessel.write(SERVED.replace("LIBRARY", path)), "--input", "share", "--tiles", 2]
        tessel(*self.command, "-n", 1, "--output", "expected")

    def start(self):
        self.tessel.write("", "slow")
        self.client = self.tessel.start(*self.command, "-n", 2, "--simulate-machines", 2, "--spares", 1, "--job", "share/job", "--output", "share/out",
                                        "--allow-memory-scratch", "--scratch", "disks", "--events", "events", prefix=self.prefix)
        self.wait_for_saves(3)

    def wait_for_saves(self, count):
        count += len(self.events("saved"))
        wait_until(lambda: len(self.events("saved")) >= count or self.client.process.poll() is not None, "some saves")

    def events(self, name):
        return events_in(self.tessel.directory / "events", name)

    def pids(self):
        return (self.tessel.directory / "pids").read_text().split("\n")[:-1]

    def finish(self):
        (self.tessel.directory / "slow").unlink()
        self.client.wait()
        assert (self.share / "out/m.npy").read_bytes() == (self.tessel.directory / "expected/m.npy").read_bytes()


def test_a_job_recovers_while_its_file_server_hangs(tessel, namespaces):
    if not shutil.which("bindfs") or not os.access("/dev/fuse", os.W_OK):
        pytest.skip("this needs bindfs, and FUSE")
    job = ServedJob(tessel, namespaces)
    server = tessel.start_other(*job.prefix, "bindfs", "-f", "-o", "attr_timeout=0,entry_timeout=0", job.share, job.share)
    wait_until(lambda: subprocess.run([*job.prefix, "mountpoint", "-q", job.share]).returncode == 0, "the mount")
    job.start()
    status = json.loads(tessel("status", "share/job", "--json", prefix=job.prefix).stdout)
    victim = next(one["workers"][0]["pid"] for one in status["machines"] if one["workers"])
    earlier = set(job.pids())
    os.kill(server.pid, signal.SIGSTOP)
    try:
        os.kill(victim, signal.SIGKILL)
        wait_until(lambda: sum(pid not in earlier for pid in job.pids()) > 400, "new workers to get past some saves")
    finally:
        os.kill(server.pid, signal.SIGCONT)
    job.finish()


def test_so_it_does_with_a_spare_if_its_library_is_on_that_server(tessel, namespaces):
    if not shutil.which("bindfs") or not os.access("/dev/fuse", os.W_OK):
        pytest.skip("this needs bindfs, and FUSE")
    job = ServedJob(tessel, namespaces, shares_library=True)
    # As with NFS, pages stay in the cache when another process opens the file.
    server = tessel.start_other(*job.prefix, "bindfs", "-f", "-o", "attr_timeout=0,entry_timeout=0,kernel_cache", job.share, job.share)
    wait_until(lambda: subprocess.run([*job.prefix, "mountpoint", "-q", job.share]).returncode == 0, "the mount")
    job.start()
    wait_until(lambda: any(name == "tessel-standby" and is_warm(pid) for pid, name in tessel.processes().items()), "the spare's worker")
    status = json.loads(tessel("status", "share/job", "--json", prefix=job.prefix).stdout)
    victim = next(one["pid"] for one in status["machines"] if one["workers"] and not one["coordinator"])
    earlier = set(job.pids())
    os.kill(server.pid, signal.SIGSTOP)
    try:
        os.killpg(victim, signal.SIGKILL)
        wait_until(lambda: sum(pid not in earlier for pid in job.pids()) > 400, "new workers to get past some saves")
    finally:
        os.kill(server.pid, signal.SIGCONT)
    job.finish()


def is_warm(pid):
    """It has loaded the library, and waits for its call."""
    return "note.so" in Path(f"/proc/{pid}/maps").read_text() and "unix_stream" in Path(f"/proc/{pid}/wchan").read_text()


def test_a_mount_that_has_gone_is_waited_for(tessel, namespaces):
    job = ServedJob(tessel, namespaces)
    job.start()
    subprocess.run([*job.prefix, "mount", "-t", "tmpfs", "none", job.share], check=True)
    time.sleep(3)  # Each process looks at the directory every second.
    job.wait_for_saves(2)
    subprocess.run([*job.prefix, "umount", job.share], check=True)
    job.finish()
    assert not job.events("resumed")


def test_a_lone_sleeping_worker_is_replaced_once(tessel):
    nap = library(tessel, "nap.so", """
#include <stdio.h>
#include <unistd.h>
long nap(long step, long index) {
  if (step == 100 && index == 0) sleep(20);
  return usleep(2000);
}""")
    program = tessel.write(f"""extern fn nap(step: int, index: int) -> int from "{nap}"
var a: [0..3] int
iterate k in 0..120 {{ [i in 0..3] a += nap(k, i) + 1 + sum(a) % 2 }}
print sum(a)""")
    tessel("run", program, "-n", 3, "--simulate-machines", 3, "--spares", 2, "--allow-memory-scratch", "--events", "events")
    (failure,) = events_in(tessel.directory / "events", "failed")
    assert "worker 0 has slept" in failure["what"]


def test_a_job_without_a_spare_shrinks_if_it_may_and_grows_back(job):
    job.start(machines=3, spares=0, processes=6, options=["--allow-resize"])
    victim = job.followers()[0]
    job.kill(victim)
    assert job.wait_for("resumed")["processes"] == 4
    job.wait_for("saved")
    wait_until(lambda: "4 of its 6 processes" in job.client.stderr, "the notice")
    job.start_node(victim)
    assert job.wait_for("resumed")["processes"] == 6
    job.finish(may_shrink=True)


def holding_loop(tessel):
    """Makes the file `held`, and waits for `go`."""
    hold = library(tessel, "hold.so", """
#include <fcntl.h>
#include <unistd.h>
long hold(long k) {
  close(creat("HERE/held", 0600));
  while (access("HERE/go", F_OK) != 0) usleep(10000);
  return 0;
}""")
    return f'extern fn hold(k: int) -> int from "{hold}"\niterate k in 0..2 {{ assert hold(k) == 0 }}\n'


@pytest.mark.parametrize("machines", [[], ["--simulate-machines", 2, "--allow-memory-scratch", "--scratch", "disks"]], ids=["one", "two"])
@pytest.mark.parametrize("job", ["job", "share/job"])
@pytest.mark.parametrize("use", ['print size(glob("day*.npy"))', 'print int(exists("day0.npy"))', "write 1 to \"out.npy\"\nprint 1"], ids=["glob", "exists", "write"])
def test_no_file_is_missed_or_misplaced_while_its_mount_is_away(tessel, namespaces, machines, job, use):
    prefix, real, share = namespaces.enter(namespaces.hub), tessel.directory / "real", tessel.directory / "share"
    real.mkdir()
    share.mkdir()
    subprocess.run([*prefix, "mount", "-t", "tmpfs", "-o", "mode=700", "none", real], check=True)
    mount = [*prefix, "mount", "--bind", real, share]
    real = Path(f"/proc/{namespaces.hub}/root{real}")
    (real / "in").mkdir()
    np.save(real / "in/day0.npy", [1.0])
    subprocess.run(mount, check=True)
    program = tessel.write(holding_loop(tessel) + use)
    run = tessel.start("run", program, "-n", 2, "--input", "share/in", "--output", "share/out", "--job", job, *machines, prefix=prefix)
    wait_until(lambda: (tessel.directory / "held").exists() or run.process.poll() is not None, "the loop")
    subprocess.run([*prefix, "umount", "--lazy", share], check=True)
    tessel.write("", "go")
    time.sleep(3)
    subprocess.run(mount, check=True)
    assert run.wait().stdout == "1\n"
    assert not list(share.iterdir()) and (real / "out/out.npy").exists() == ("write" in use)


@pytest.mark.parametrize("below, fault, cure", [
    ("true", "mount -t tmpfs none site/a*", "umount site/a*"),
    ("true", "mount -t tmpfs none site", "umount site"),
    ("mount -t tmpfs none site/a*", "umount --lazy site/a*", "mount --bind real site/a*"),
], ids=["covered", "covered-from-above", "uncovering-another"])
def test_no_file_is_missed_while_another_mount_shows_in_its_place(tessel, namespaces, below, fault, cure):
    prefix = namespaces.enter(namespaces.hub)

    def shell(script):
        subprocess.run([*prefix, "sh", "-ec", f"cd {tessel.directory}; {script}"], check=True)

    shell(f"mkdir -p real 'site/a share'; touch real/day0.npy; {below}; mount --bind real site/a*")
    program = tessel.write(holding_loop(tessel) + 'print size(glob("day*.npy"))')
    run = tessel.start("run", program, "-n", 2, "--input", "site/a share", prefix=prefix)
    wait_until(lambda: (tessel.directory / "held").exists() or run.process.poll() is not None, "the loop")
    shell(fault)
    tessel.write("", "go")
    wait_until(lambda: "waiting for" in run.stderr or run.process.poll() is not None, "the look")
    shell(cure)
    assert run.wait().stdout == "1\n"
