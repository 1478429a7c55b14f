"""Status 0 means that the submitter was given all this job's outputs, whatever its machines share and whichever of them wake up."""

import json
import os
import re
import shutil
import signal
import stat
import subprocess
import time
from contextlib import suppress

import h5py
import netCDF4
import numpy as np
import pytest
from machines import Pace, machines  # noqa: F401
from test_changed_files import build_library

from support import files_in, wait_until

COUNTING = "var u: [0..100] f64\niterate k in 0..120 { u += 1 + held(k) }\noutput u"
LOST = "u.npy was lost before it could be put there"
SIMULATED = ["-n", 2, "--simulate-machines", 2, "--job", "job"]


def datasets(path):
    with h5py.File(path) as file:
        return {name: file[name][0] for name in file}


def is_named_as_gone(result, name="u.npy"):
    return any("no longer there" in line and name in line for line in result.stderr.splitlines())


def staged(folder, name):
    """The job's own files for outputs of that name."""
    return list(folder.glob(f".tessel-*-stage-*/[0-9]*-{name}"))


def add_picks(path):
    """The submitter locks the file while it publishes, and h5py does not wait for a lock."""

    def add():
        with suppress(BlockingIOError), h5py.File(path, "a") as file:
            file["picks"] = [7.0]
            return True

    wait_until(add, "the file's lock")


@pytest.mark.parametrize("checkpoint", ["on", "off"])
@pytest.mark.parametrize("way", ["bound", "written", "linked"])
def test_an_output_arrives_from_any_directory_that_is_not_shared(machines, way, checkpoint):
    for name in "ab":
        machines.own_folder(name)
    machines.write(COUNTING.replace("output u", 'write u to "view/data/u.npy"') if way == "written" else COUNTING)
    if way == "linked":
        (machines.directory / "u.npy").symlink_to("view/data/u.npy")
    machines.submit("--output", ".", "--checkpoint", checkpoint, *["--bind", "u=view/data/u.npy"] * (way == "bound"))
    machines.join("ab")
    machines.finish()
    assert os.listdir(machines.data) == ["u.npy"] and np.load(machines.data / "u.npy")[0] == 120
    assert not list(machines.directory.glob(".tessel*"))


def test_a_copy_of_the_directory_is_not_taken_for_it(machines):
    machines.write(COUNTING)
    machines.submit()
    for name in "ab":
        machines.own_folder(name)
    machines.join("ab")
    machines.finish()
    assert np.load(machines.data / "u.npy")[0] == 120


@pytest.mark.parametrize("is_copied", [False, True])
def test_without_its_submitter_a_job_writes_only_in_the_real_directory(machines, is_copied):
    machines.write('var u: [0..100] f64\niterate k in 0..120 { u += 1 + held(k); if k == 70 { write u to "new{k}/u.npy" } }')
    machines.pace.hold(69, 71)
    machines.submit()
    folders = [machines.own_folder(name) for name in "ab" * is_copied]
    machines.join("ab")
    machines.pace.wait_for(69)
    machines.kill_submitter()
    machines.pace.release(69)
    wait_until(lambda: machines.pace.has_reached(71) or any(list(own.glob("new70/.*stage*")) for own in folders), "the write")
    machines.submit()
    machines.pace.release(71)
    machines.finish()
    assert list(files_in(machines.data)) == ["new70/u.npy"]


@pytest.mark.parametrize("is_lost", [False, True])
def test_what_was_written_without_the_submitter_is_published_by_the_next(machines, is_lost):
    """A snapshot of the directory would have kept the file from it, as removing the file does."""
    machines.write('var u: [0..100] f64\niterate k in 0..120 { u += 1 + held(k); if k == 70 { write u to "u.npy" } }')
    machines.pace.hold(69, 119)
    machines.submit()
    machines.join("ab")
    machines.pace.wait_for(69)
    machines.kill_submitter()
    machines.pace.release(69)
    machines.pace.wait_for(119)
    [file] = staged(machines.data, "u.npy")
    assert not (machines.data / "u.npy").exists()
    if is_lost:
        file.unlink()
    machines.submit()
    machines.pace.release(119)
    if is_lost:
        assert LOST in machines.finish(75).stderr
        machines.submit()
        assert "u.npy" in machines.finish(1).stderr and not (machines.data / "u.npy").exists()
        return
    machines.finish()
    assert os.listdir(machines.data) == ["u.npy"] and np.load(machines.data / "u.npy")[0] == 71


def put_back_the_submitters_disk(machines, ending="", meanwhile=lambda: None):
    """To before u.npy arrived. Returns when the job, attached again, waits in its last iteration."""
    for name in "ab":
        machines.own_folder(name)
    machines.write('var u: [0..100] f64\niterate k in 0..400 { u += 1 + held(k); if k == 70 { write u to "u.npy" } }\n' + ending)
    machines.pace.hold(69, 200, 399)
    machines.submit()
    machines.join("ab")
    machines.pace.wait_for(69)
    machines.kill_submitter()
    job, earlier = machines.directory / "job", machines.directory / "earlier"
    shutil.copytree(job, earlier)
    machines.submit()
    machines.pace.release(69)
    machines.pace.wait_for(200)
    wait_until((machines.data / "u.npy").exists, "the write")
    machines.kill_submitter()
    (machines.data / "u.npy").unlink()
    shutil.rmtree(job)
    earlier.rename(job)
    meanwhile()
    machines.submit()
    machines.pace.release(200)
    machines.pace.wait_for(399)


@pytest.mark.parametrize("commands", [1, 2])
def test_an_output_that_an_old_disk_knows_nothing_of_is_lost(machines, commands):
    put_back_the_submitters_disk(machines)
    if commands == 2:
        wait_until(lambda: json.loads((machines.directory / "job/state.json").read_text())["saved"] > 300, "a late save")
        machines.kill_submitter()
        machines.submit()
    machines.pace.release(399)
    assert LOST in machines.finish(75).stderr


def wait_for_a_save_beyond(machines, iteration):
    wait_until(lambda: json.loads((machines.directory / "job/state.json").read_text())["saved"] > iteration, "a late save")


@pytest.mark.parametrize("path, deed, pause", [
    ("u.npy", "moved", "keeper killed"), ("early/u.npy", "folder moved", "keeper killed"), ("{k}/u.npy", "moved", "keeper killed"),
    ("{k}/u.npy", "folder emptied", "keeper killed"), ("u.npy", "folder emptied", "stopped"), ("u.npy", "from a backup", "stopped"),
    ("early/u.npy", "folder moved", "stopped"), ("u.npy", "from a backup", "none"), ("u.npy", "moved", "none")])
def test_a_published_file_is_the_users_and_is_named_if_it_is_gone(machines, path, deed, pause):
    """Whether he has moved it or a disk has lost it, which nothing can tell."""
    machines.write(f'var u: [0..100] f64\niterate k in 0..300 {{ u += 1 + held(k); if k == 10 {{ write u to "{path}" }} }}\noutput last = u')
    machines.pace.hold(200)
    machines.submit()
    machines.join("ab")
    machines.pace.wait_for(200)
    file = machines.data / path.format(k=10)
    wait_until(file.exists, "the write")
    if pause == "stopped":
        machines.tessel("stop", "job")
        machines.finish(75)
    elif pause == "keeper killed":
        machines.kill_submitter()
    if deed == "moved":
        file.rename(machines.directory / "kept.npy")
    else:
        kept = file.parent.rename(machines.directory / "kept")
        if deed == "from a backup":
            shutil.copytree(kept, file.parent, ignore=shutil.ignore_patterns("u.npy"))
        elif deed == "folder emptied":
            file.parent.mkdir()
    if pause != "none":
        machines.submit()
    if pause == "stopped":
        machines.join("ab")
    machines.pace.release(200)
    assert is_named_as_gone(machines.finish()) and list(files_in(machines.data)) == ["last.npy"]


def test_a_submitter_whose_disk_is_from_before_the_end_was_repeated_catches_up(machines):
    machines.write('var u: [0..100] f64\niterate k in 0..300 { u += 1 + held(k); if k % 280 == 10 { write u to "u.npy" } }\nu += held(int(max(u)))\nwrite u to "u.npy"')
    job, earlier = machines.directory / "job", machines.directory / "earlier"
    machines.pace.hold(100)
    machines.submit()
    machines.join("ab")
    machines.pace.wait_for(100)
    machines.kill_submitter()
    shutil.copytree(job, earlier)
    machines.submit()
    machines.pace.release(100)
    machines.finish()

    (machines.data / "u.npy").unlink()
    machines.pace.hold(300)
    (machines.pace.folder / "reached-300").unlink()
    machines.submit()
    machines.join("ab")
    machines.pace.wait_for(300)
    machines.kill_submitter()
    shutil.rmtree(job)
    earlier.rename(job)
    machines.submit("--pause-limit", 30)
    machines.pace.release(300)
    machines.finish()
    assert np.load(machines.data / "u.npy")[0] == 300


def test_what_status_learns_meanwhile_does_not_vouch_for_it(machines):
    put_back_the_submitters_disk(machines, meanwhile=lambda: wait_until(lambda: machines.tessel.status("job")["saved"] > 100, "a save"))
    machines.pace.release(399)
    assert LOST in machines.finish(75).stderr


def test_an_output_that_was_seen_to_arrive_may_be_moved_away_between_runs(machines):
    machines.write('var u: [0..100] f64\niterate k in 0..300 { u += 1 + held(k); if k % 100 == 10 { write u to "{k}.npy" } }')
    machines.pace.hold(100, 299)
    machines.submit()
    machines.join("ab")
    machines.pace.wait_for(100)
    machines.tessel("stop", "job")
    machines.finish(75)
    machines.pace.release(100)
    machines.submit()
    machines.join("ab")
    machines.pace.wait_for(299)
    for name in "10.npy", "110.npy", "210.npy":
        wait_until((machines.data / name).exists, "the write")
        (machines.data / name).unlink()
    machines.pace.release(299)
    machines.finish()


@pytest.mark.parametrize("when", ["stopped", "running"])
def test_but_the_whole_output_directory_may_be_moved_away(machines, when):
    machines.write('var u: [0..100] f64\niterate k in 0..400 { u += 1 + held(k); if k % 200 == 10 { write u to "u{k}.npy" } }')
    results, options = machines.data / "results", ("--output", "view/data/results")
    machines.pace.hold(200, 250)
    machines.submit(*options)
    machines.join("ab")
    machines.pace.wait_for(200)
    wait_for_a_save_beyond(machines, 100)
    wait_until((results / "u10.npy").exists, "the write")
    if when == "running":
        results.rename(machines.directory / "kept")
    machines.pace.release(200)
    machines.pace.wait_for(250)
    wait_for_a_save_beyond(machines, 199)
    machines.tessel("stop", "job")
    machines.finish(75)
    machines.pace.release(250)
    if when == "stopped":
        results.rename(machines.directory / "kept")
    machines.submit(*options)
    machines.join("ab")
    machines.finish()


def test_a_job_that_ends_with_an_error_names_an_output_that_an_old_disk_lacks(machines):
    put_back_the_submitters_disk(machines, "assert sum(u) < 0")
    machines.pace.release(399)
    assert is_named_as_gone(machines.finish(1))


def test_so_does_one_that_ends_so_after_a_recovery_and_each_time_it_is_run(machines):
    put_back_the_submitters_disk(machines, "assert sum(u) < 0")
    os.kill(machines.first()["workers"][0]["pid"], signal.SIGKILL)
    machines.pace.release(399)
    assert is_named_as_gone(machines.finish(1))
    machines.submit()
    machines.join("ab")
    assert is_named_as_gone(machines.finish(1))


def test_an_error_blames_no_output_that_is_in_place(machines):
    machines.write('var u: [0..100] f64\niterate k in 0..200 { u += 1 + held(k); write u to "u.npy"; write u to "all.h5" }\nassert sum(u) < 0')
    machines.pace.hold(100)
    machines.submit()
    machines.join("ab")
    machines.pace.wait_for(100)
    machines.kill_submitter()
    machines.submit()
    machines.pace.release(100)
    said = machines.finish(1).stderr
    assert "no longer there" not in said and "changed since" not in said
    saved = machines.tessel.status("job")["saved"]
    assert np.load(machines.data / "u.npy")[0] == saved and datasets(machines.data / "all.h5") == {"u": saved}
    assert [np.load(path)[0] for path in machines.data.glob("unpublished-*/u.npy")] == [200] * (saved < 200)


def test_no_worker_goes_on_before_an_output_has_arrived(machines):
    """One that did could meet an error, and that would end the delivery."""
    for name in "ab":
        machines.own_folder(name)
    machines.write("""var u: [0..4000000] f64 = 1
        var seen: [0..100] int
        write u to "u.npy"
        [i in 0..100] seen = has_arrived(i)
        print min(seen)
        assert sum(u) < 0""")
    machines.submit()
    machines.join("ab")
    assert machines.finish(1).stdout == "1\n" and np.load(next(machines.data.glob("unpublished-*/u.npy")))[-1] == 1


def test_no_copy_of_an_output_is_left_on_a_machine_or_is_ever_open_to_others(machines):
    folders = [machines.own_folder(name) for name in "ab"]
    add_picks(machines.data / "survey.h5")
    machines.write('var u: [0..100] f64\niterate k in 0..60 { u += 1; write u to "survey.h5" }\noutput u')
    run = machines.submit()
    machines.join("ab")
    while run.process.poll() is None:
        for entry in (entry for own in folders for entry in os.scandir(own)):
            try:
                assert stat.S_IMODE(entry.stat().st_mode) & 0o77 == 0, entry.name
            except FileNotFoundError:
                pass
    machines.finish()
    assert datasets(machines.data / "survey.h5") == {"picks": 7, "u": 60}
    assert [os.listdir(own) for own in folders] == [[], []]


def test_machines_that_share_a_directory_without_the_submitter_read_their_files_back(machines):
    own = machines.own_folder("a")
    (machines.directory / "view-b" / "data").unlink()
    (machines.directory / "view-b" / "data").symlink_to(own)
    machines.write("""var u, last: [0..100] f64 = 1
        iterate k in 0..120 {
          if k % 20 == 0 { write u to "u.npy" }
          if k % 20 == 19 { read last from "u.npy"; u += last + held(k) }
        }
        print mean(u)""")
    machines.pace.hold(79)
    machines.submit()
    machines.join("ab")
    machines.pace.wait_for(79)
    os.kill(machines.first()["workers"][0]["pid"], signal.SIGKILL)
    machines.pace.release(79)
    assert machines.finish().stdout == "64\n"
    assert os.listdir(machines.data) == ["u.npy"] and not os.listdir(own)


def test_a_machines_old_file_gives_no_datasets_to_a_new_one(machines):
    for name in "ab":
        add_picks(machines.own_folder(name) / "u.h5")
    machines.write(COUNTING.replace("output u", 'write u to "u.h5"'))
    machines.submit()
    machines.join("ab")
    machines.finish()
    assert datasets(machines.data / "u.h5") == {"u": 120}


def by_another_run(machines):
    machines.tessel("run", machines.tessel.write('var picks: [0..1] f64 = 7\nwrite picks to "u.h5"', "other.tsl"), "--output", "data")


@pytest.mark.parametrize("is_shared", [True, False])
@pytest.mark.parametrize("add", [by_another_run, lambda machines: add_picks(machines.data / "u.h5")], ids=["replaced", "in place"])
def test_datasets_that_others_add_are_kept_also_through_a_recovery(machines, add, is_shared):
    for name in "ab" * (not is_shared):
        machines.own_folder(name)
    machines.write('var u: [0..100] f64\niterate k in 0..120 { u += 1 + held(k); if k % 2 == 0 { write u to "u.h5" } }')
    machines.pace.hold(75, 77)
    machines.submit()
    machines.join("ab")
    machines.pace.wait_for(75)
    add(machines)
    machines.pace.release(75)
    machines.pace.wait_for(77)
    os.kill(machines.first()["workers"][0]["pid"], signal.SIGKILL)
    machines.pace.release(77)
    machines.finish()
    assert datasets(machines.data / "u.h5") == {"picks": 7, "u": 119}


REWRITING = 'var u: [0..100] f64\niterate k in 0..300 { u += 1 + held(k); if k == first or k == 60 or k == 160 { write u to "u.npy"; assert held(1000 + k) == 0 } }'


@pytest.mark.parametrize("first", [10, 60])
@pytest.mark.parametrize("sleeper_shares", [True, False])
def test_a_machine_that_wakes_puts_no_old_version_over_an_output(machines, sleeper_shares, first):
    """The others do not share the directory, and the submitter has been restarted meanwhile."""
    options = ["--machines", 1, "--spares", 2]
    machines.write(f"param first = {first}\n" + REWRITING)
    machines.pace.hold(5, 60, 240)
    machines.submit(*options)
    machines.join("abc")
    machines.pace.wait_for(5)
    wait_until(lambda: len((now := machines.tessel.status("job"))["machines"] + now["joining"]) >= 3, "the spares")
    sleeper = machines.first()
    for name in "abc":
        if name != sleeper["name"] or not sleeper_shares:
            for hidden in machines.own_folder(name).glob(".*"):
                if "fence" not in hidden.name:
                    hidden.unlink()
    machines.pace.release(5)
    machines.pace.wait_for(60)
    wait_until(lambda: (now := machines.tessel.status("job"))["state"] == "running" and not now["joining"], "any restart for the spares")
    (machines.pace.folder / "reached-60").unlink()
    machines.pace.wait_for(60)
    sleeper = machines.first()
    os.killpg(sleeper["pid"], signal.SIGSTOP)
    machines.pace.release(60)
    machines.pace.wait_for(240)
    machines.kill_submitter()
    machines.submit(*options)

    (machines.pace.folder / "reached-1060").unlink()
    workers = {worker["pid"] for worker in sleeper["workers"]}
    for pid in workers:
        os.kill(pid, signal.SIGCONT)
    wait_until(lambda: machines.pace.has_reached(1060) or workers <= machines.pace.workers_that_left(), "its write")
    os.killpg(sleeper["pid"], signal.SIGKILL)
    machines.pace.release(240)
    machines.finish()
    assert np.load(machines.data / "u.npy")[0] == 161


def test_machines_that_were_given_up_put_no_old_version_over_an_output(machines):
    """They have a network of their own, and still see the directory."""
    if not shutil.which("ip") or subprocess.run(["unshare", "-rn", "true"]).returncode:
        pytest.skip("there are no network namespaces here")
    holder = machines.tessel.start_other("unshare", "-rn", "sh", "-c", "ip link set lo up && echo ready && exec sleep 600")
    wait_until(lambda: holder.stdout, "the namespace")
    apart, given_up = ["nsenter", "--target", holder.pid, "--user", "--preserve-credentials", "--net"], Pace(machines.directory / "apart")
    machines.write('var u: [0..100] f64\niterate k in 0..120 { u += 1 + held(k); if k % 10 == 9 and k < 100 { write u to "u.npy" } }')
    given_up.hold(65, 75)
    machines.pace.hold(110)
    machines.submit(prefix=apart)
    machines.join("ab", given_up, apart)
    given_up.wait_for(65)
    machines.kill_submitter()
    machines.submit("--accept-older")
    machines.join("cd")
    machines.pace.wait_for(110)
    given_up.release(65)
    wait_until(lambda: given_up.has_reached(75) or len(given_up.workers_that_left()) > 4, "their third epoch")
    machines.pace.release(110)
    machines.run.wait()
    assert np.load(machines.data / "u.npy")[0] == 100


@pytest.mark.parametrize("damage", [lambda path: np.save(path, np.zeros(100)), lambda path: os.truncate(path, 200)], ids=["replaced", "cut"])
def test_a_finished_job_vouches_only_for_what_it_wrote(tessel, tmp_path, damage):
    np.save(tmp_path / "own.npy", np.zeros(100))
    program = tessel.write('var u: [0..100] f64\nwrite u to "own.npy"\nread u from "own.npy"\niterate k in 0..120 { u += 1 }\noutput u')
    tessel("run", program, *SIMULATED)
    assert "remove" in tessel("run", program, *SIMULATED).stderr
    damage(tmp_path / "u.npy")
    assert "u.npy" in tessel("run", program, *SIMULATED, status=1).stderr


def test_it_vouches_for_its_datasets_whatever_is_added_beside_them(tessel, tmp_path):
    program = tessel.write('var u: [0..100] f64 = 1\nwrite u to "u.h5"\nread u from "u.h5"\niterate k in 0..120 { u += 1 }')
    tessel("run", program, *SIMULATED)
    add_picks(tmp_path / "u.h5")
    assert "remove" in tessel("run", program, *SIMULATED).stderr
    with h5py.File(tmp_path / "u.h5", "a") as file:
        file["u"][:] = 5
    assert "u.h5:/u" in tessel("run", program, *SIMULATED, status=1).stderr
    assert datasets(tmp_path / "u.h5") == {"picks": 7, "u": 5}


def test_a_lost_piece_is_written_again_from_the_last_checkpoint(machines):
    machines.write(COUNTING.replace("0..100", "0..300000").replace("+ held(k)", "").replace("u += 1", "u += 1; print held(k)"))
    for _ in "first", "again":
        for marks in machines.pace.folder.iterdir():
            marks.unlink()
        machines.submit("--pieces")
        machines.join("ab", scratch=False)
        machines.finish()
        with h5py.File(machines.data / "u.h5") as file:
            assert (file["u"][:] == 120).all()
        min(machines.data.glob("u.h5.pieces/*/*.h5")).unlink()
    assert not machines.pace.has_reached(0)


def test_a_resumed_job_finds_its_files_behind_a_link_to_their_moved_directory(machines):
    machines.write("""var u, last: [0..100] f64 = 1
        write u to "own.npy"
        write u to "u.h5:first"
        iterate k in 0..120 { u += 1 + held(k) }
        read last from "own.npy"
        write u + last to "u.h5:second\"""")
    machines.pace.hold(110)
    machines.submit("--input", ".")
    machines.join("ab")
    machines.pace.wait_for(110)
    machines.tessel.kill_all()
    machines.pace.release(110)
    machines.data.symlink_to(machines.data.rename(machines.directory / "larger"))
    machines.submit("--input", ".")
    machines.join("ab")
    machines.finish()
    assert datasets(machines.data / "u.h5") == {"first": 1, "second": 122}
    assert sorted(os.listdir(machines.data)) == ["own.npy", "u.h5"]


def test_the_next_job_removes_the_marks_of_one_that_was_cut_off(machines):
    machines.write(COUNTING)
    machines.submit("--checkpoint", "off")
    machines.tessel.kill_all()
    machines.submit("--checkpoint", "off")
    machines.join("ab")
    machines.finish()
    assert os.listdir(machines.data) == ["u.npy"]


# A draft is not synced while the file `hold-1000` exists in the folder $PACE.
SLOW_DISK = r"""
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
  char link[64], name[4096] = "", hold[4096], reached[4096];
  sprintf(link, "/proc/self/fd/%d", file);
  sprintf(hold, "%s/hold-1000", getenv("PACE"));
  sprintf(reached, "%s/reached-1000", getenv("PACE"));
  if (readlink(link, name, sizeof name - 1) > 0 && strstr(name, "-u.") && strstr(name, ".partial-"))
    while (close(creat(reached, 0600)), access(hold, F_OK) == 0) usleep(1000);
  return syscall(SYS_fsync, file);
}
"""


def slow_disk(machines):
    build_library(machines.directory / "slow.so", SLOW_DISK)
    machines.pace.hold(1000)
    return ["env", f"LD_PRELOAD={machines.directory}/slow.so", f"PACE={machines.pace.folder}"]


def test_a_delivery_waits_for_the_submitters_disk_however_slow(machines):
    for name in "ab":
        machines.own_folder(name)
    machines.write(COUNTING)
    machines.submit("--checkpoint", "off", prefix=slow_disk(machines))
    machines.join("ab")
    machines.pace.wait_for(1000)
    time.sleep(33)  # Longer than a sender looks for a submitter that is away.
    machines.pace.release(1000)
    machines.finish()
    assert np.load(machines.data / "u.npy")[0] == 120


def test_a_dataset_that_is_added_during_a_delivery_is_kept(machines):
    for name in "ab":
        machines.own_folder(name)
    machines.write(COUNTING.replace("output u", 'write u to "u.h5"'))
    machines.submit(prefix=slow_disk(machines))
    machines.join("ab")
    machines.pace.wait_for(1000)
    add_picks(machines.data / "u.h5")
    machines.pace.release(1000)
    machines.finish()
    assert datasets(machines.data / "u.h5") == {"picks": 7, "u": 120}


def test_a_file_that_h5py_is_writing_is_added_to_when_it_has_finished(machines):
    for name in "ab":
        machines.own_folder(name)
    machines.write(COUNTING.replace("output u", 'write u to "u.h5"'))
    machines.pace.hold(119)
    run = machines.submit()
    machines.join("ab")
    machines.pace.wait_for(119)
    with h5py.File(machines.data / "u.h5", "w", libver="latest") as file:
        file["picks"] = [7.0]
        machines.pace.release(119)
        wait_until(lambda: (machines.data / ".u.h5.turn").exists() or run.process.poll() is not None, "the write")
    machines.finish()
    assert datasets(machines.data / "u.h5") == {"picks": 7, "u": 120}


@pytest.mark.parametrize("is_shared", [True, False])
def test_a_folder_of_outputs_may_be_taken_away_during_the_run(machines, is_shared):
    for name in "ab" * (not is_shared):
        machines.own_folder(name)
    machines.write('var u: [0..100] f64\niterate k in 0..30 { u += 1 + held(k); if k % 10 == 9 { write u to "steps/{k}.npy" } }')
    machines.pace.hold(15)
    machines.submit("--checkpoint", "off")
    machines.join("ab")
    machines.pace.wait_for(15)
    wait_until((machines.data / "steps/9.npy").exists, "the write")
    shutil.rmtree(machines.data / "steps")
    machines.pace.release(15)
    machines.finish()
    assert sorted(os.listdir(machines.data / "steps")) == ["19.npy", "29.npy"]


def test_an_input_that_only_the_machines_have_keeps_its_datasets_when_the_job_adds_one(machines):
    for name in "ab":
        add_picks(machines.own_folder(name) / "u.h5")
    machines.write('input picks: [0..1] f64 from "u.h5"\n' + COUNTING.replace("output u", 'write u to "u.h5"'))
    machines.submit()
    machines.join("ab")
    machines.finish()
    assert datasets(machines.data / "u.h5") == {"picks": 7, "u": 120}


def test_others_may_add_to_a_file_that_no_reading_with_a_value_in_its_path_could_mean(machines):
    (machines.data / "shots").mkdir()
    np.save(machines.data / "shots" / "0.npy", np.ones(100))
    machines.write("""var u, w: [0..100] f64
        iterate k in 0..120 { read w from "shots/{k - k}.npy"; u += w + held(k); if k % 2 == 0 { write u to "u.h5" } }""")
    machines.pace.hold(75, 77)
    machines.submit()
    machines.join("ab")
    machines.pace.wait_for(75)
    add_picks(machines.data / "u.h5")
    machines.pace.release(75)
    machines.pace.wait_for(77)
    os.kill(machines.first()["workers"][0]["pid"], signal.SIGKILL)
    machines.pace.release(77)
    machines.finish()
    assert datasets(machines.data / "u.h5") == {"picks": 7, "u": 119}


def test_a_machine_that_slept_through_the_end_delivers_nothing_to_a_later_run(machines):
    options = ["--machines", 1, "--spares", 2]
    for name in "abcd":
        machines.own_folder(name)
    machines.write('var u: [0..100] f64\niterate k in 0..300 { u += 1 + held(k); if k == 60 or k == 160 { write u to "u.npy"; assert held(1000 + k) == 0 } }\noutput last = u')
    machines.pace.hold(60)
    machines.submit(*options)
    machines.join("abc")
    machines.pace.wait_for(60)
    wait_until(lambda: (now := machines.tessel.status("job"))["state"] == "running" and len(now["machines"]) == 3, "the spares")
    (machines.pace.folder / "reached-60").unlink()
    machines.pace.wait_for(60)
    sleeper = machines.first()
    os.killpg(sleeper["pid"], signal.SIGSTOP)
    del machines.nodes[sleeper["name"]]
    machines.pace.release(60)
    machines.finish()

    (machines.data / "last.npy").unlink()
    run = machines.submit(*options)
    (machines.pace.folder / "reached-1060").unlink()
    workers = {worker["pid"] for worker in sleeper["workers"]}
    for pid in workers:
        os.kill(pid, signal.SIGCONT)
    wait_until(lambda: machines.pace.has_reached(1060) or workers <= machines.pace.workers_that_left(), "its write")
    wait_until(lambda: "waiting for" in run.stderr or "attached" in run.stderr, "its keeper")
    assert np.load(machines.data / "u.npy")[0] == 161 and not (machines.data / "last.npy").exists()


READING_BACK = """var u, last: [0..100] f64
    iterate k in 0..120 {
      u += 1 + held(k)
      if k % 2 == 1 { read last from "u.h5:u"; u = last + 1 } else { write u to "u.h5" }
    }"""


@pytest.mark.parametrize("is_own_changed", [False, True])
@pytest.mark.parametrize("is_shared", [True, False])
def test_a_job_reads_its_dataset_back_whatever_is_added_beside_it(machines, is_shared, is_own_changed):
    if not is_shared:
        (machines.directory / "view-b" / "data").unlink()
        (machines.directory / "view-b" / "data").symlink_to(machines.own_folder("a"))
    machines.write(READING_BACK)
    machines.pace.hold(75)
    machines.submit()
    machines.join("ab")
    machines.pace.wait_for(75)
    add_picks(machines.data / "u.h5")
    if is_own_changed:
        with h5py.File(machines.data / "u.h5", "a") as file:
            file["u"][0] = 5
    machines.pace.release(75)
    machines.finish()
    assert datasets(machines.data / "u.h5") == {"picks": 7, "u": 119}


def test_a_job_that_reads_back_recovers_although_others_have_added_to_its_file(machines):
    machines.write(READING_BACK)
    machines.pace.hold(3, 5)
    machines.submit()
    machines.join("ab")
    machines.pace.wait_for(3)
    by_another_run(machines)
    machines.pace.release(3)
    machines.pace.wait_for(5)
    os.kill(machines.first()["workers"][0]["pid"], signal.SIGKILL)
    machines.pace.release(5)
    machines.run.wait()


# At each turn it reads what the lost iterations have since overwritten.
TWO_DATASETS = """var u, v, last: [0..100] f64
    write v to "u.h5"
    iterate k in 0..130 {
      u += 1 + held(k)
      write u to "u.h5"
      read last from "u.h5:v"
      v = last + u
      write v to "u.h5"
    }
    print sum(v)"""


@pytest.mark.parametrize("is_shared", [True, False])
@pytest.mark.parametrize("add", [by_another_run, lambda machines: add_picks(machines.data / "u.h5")], ids=["replaced", "in place"])
def test_it_then_reads_nothing_of_the_lost_iterations_and_leaves_an_undisturbed_runs_bytes(machines, add, is_shared):
    if not is_shared:
        (machines.directory / "view-b" / "data").unlink()
        (machines.directory / "view-b" / "data").symlink_to(machines.own_folder("a"))
    machines.write(TWO_DATASETS)
    machines.pace.hold(72, 74, 110)
    machines.submit()
    machines.join("ab")
    machines.pace.wait_for(72)
    wait_until((machines.data / "u.h5").exists, "the first save")
    add(machines)
    undisturbed = (machines.data / "u.h5").read_bytes()
    machines.pace.release(72)
    for iteration in 74, 110:
        machines.pace.wait_for(iteration)
        os.kill(machines.first()["workers"][0]["pid"], signal.SIGKILL)
        machines.pace.release(iteration)
    machines.finish()
    assert datasets(machines.data / "u.h5") == {"picks": 7, "u": 130, "v": 130 * 131 / 2} and os.listdir(machines.data) == ["u.h5"]
    (machines.directory / "undisturbed.h5").write_bytes(undisturbed)
    rest = 'var u: [0..100] f64 = 130\nvar v: [0..100] f64 = 130 * 131 / 2\nwrite u to "undisturbed.h5"\nwrite v to "undisturbed.h5"'
    machines.tessel("run", machines.tessel.write(rest, "rest.tsl"))
    assert (machines.data / "u.h5").read_bytes() == (machines.directory / "undisturbed.h5").read_bytes()


RESHAPING = """iterate k in 0..20 {
      var u: [0..1000 + 700 * (k % 5) + held(k)] f64 = k
      if k >= 2 and k < 8 { write u to "u.h5" }
    }"""


def test_nor_does_a_recovery_change_the_bytes_if_it_repeats_writes_of_other_shapes(machines):
    machines.write(RESHAPING)
    machines.pace.hold(8)
    machines.submit("--save-period", 3600)
    machines.join("ab")
    machines.pace.wait_for(8)
    add_picks(machines.data / "u.h5")
    shutil.copytree(machines.data, machines.directory / "undisturbed", ignore=shutil.ignore_patterns(".*"))
    os.kill(machines.first()["workers"][0]["pid"], signal.SIGKILL)
    machines.pace.release(8)
    machines.finish()
    machines.tessel("run", "program.tsl", "--output", "undisturbed", env={"PACE": str(machines.pace.folder)})
    assert datasets(machines.data / "u.h5") == {"picks": 7, "u": 7}
    assert (machines.data / "u.h5").read_bytes() == (machines.directory / "undisturbed/u.h5").read_bytes()


LENGTHENING = """iterate k in 0..9 {
      var t, misfit: [0..k + 1] f64 = k + held(k)
      write t to "s.nc"
      write misfit to "s.nc"
      READ
    }
    var misfit: [0..8] f64
    write misfit to "s.nc" """


@pytest.mark.parametrize("is_shared, reads", [(True, False), (False, False), (True, True)])
def test_a_recovery_repeats_the_shorter_writes_of_a_variable_that_has_grown(machines, is_shared, reads):
    with netCDF4.Dataset(machines.data / "s.nc", "w") as file:
        file.createDimension("t", None)
        for name in "t", "misfit":
            file.createVariable(name, "f8", ("t",))
    for name in "ab" * (not is_shared):
        machines.own_folder(name)
    machines.write(LENGTHENING.replace("READ", 'read t from "s.nc"' * reads))
    machines.pace.hold(6)
    machines.submit("--save-period", 3600)
    machines.join("ab")
    machines.pace.wait_for(6)
    with netCDF4.Dataset(machines.data / "s.nc", "a") as file:
        file.createVariable("note", "f8")[...] = 7
    os.kill(machines.first()["workers"][0]["pid"], signal.SIGKILL)
    machines.pace.release(6)
    assert "(9,), which other datasets may share, but this array has (8,)" in machines.finish(1).stderr  # That one is no repetition.
    with netCDF4.Dataset(machines.data / "s.nc") as file:
        assert file["t"][:].tolist() == file["misfit"][:].tolist() == [8] * 9 * (not reads) and file["note"][...] == 7  # An input gets all or nothing.


def test_but_drops_no_records_that_another_has_appended_to_it(machines):
    with netCDF4.Dataset(machines.data / "s.nc", "w") as file:
        file.createDimension("t", None)
        file.createVariable("picks", "f8", ("t",))
    machines.write("""iterate k in 0..9 {
      var picks: [0..2] f64 = 1 + held(k)
      if k == 1 { write picks to "s.nc" }
    }""")
    machines.pace.hold(6)
    machines.submit("--save-period", 3600)
    machines.join("ab")
    machines.pace.wait_for(6)
    with netCDF4.Dataset(machines.data / "s.nc", "a") as file:
        file["picks"][2] = 7
    os.kill(machines.first()["workers"][0]["pid"], signal.SIGKILL)
    machines.pace.release(6)
    assert "(3,), which other datasets may share, but this array has (2,)" in machines.finish(1).stderr
    with netCDF4.Dataset(machines.data / "s.nc") as file:
        assert file["picks"][:].tolist() == [None, None, 7]  # No save had covered the job's write.


@pytest.mark.parametrize("name", ["u.npy", "u.h5"])
@pytest.mark.parametrize("is_overwritten", [True, False], ids=["overwritten", "moved away"])
def test_a_job_names_an_output_that_has_anothers_values_and_leaves_it(machines, name, is_overwritten):
    machines.write(f'var u: [0..100] f64\niterate k in 0..60 {{ u += 1 + held(k); if k == 3 {{ write u to "{name}" }} }}')
    machines.pace.hold(55)
    machines.submit()
    machines.join("ab")
    machines.pace.wait_for(55)
    wait_until((machines.data / name).exists, "the write")
    (machines.data / name).rename(machines.directory / name)
    if is_overwritten:
        machines.tessel("run", machines.tessel.write(f'var u: [0..100] f64 = 9\nwrite u to "{name}"', "other.tsl"), "--output", "data")
    others = {path: contents for path, contents in files_in(machines.data).items() if not path.startswith(".")}
    machines.pace.release(55)
    said = machines.run.wait().stderr
    assert re.search(f"{'changed since the job wrote to it' if is_overwritten else 'no longer there'}: .*{name}", said)
    assert files_in(machines.data) == others


def test_a_job_that_has_lost_an_output_replaces_no_input(machines):
    np.save(machines.data / "model.npy", np.arange(100.0))
    machines.write('input model: [0..100] f64\nvar u: [0..100] f64\nu = model\n'
                   'iterate k in 0..60 { u += 1 }\nwrite u to "u.npy"\nwrite u to "model.npy"\nprint held(60)')
    machines.pace.hold(60)
    machines.submit()
    machines.join("ab")
    machines.pace.wait_for(60)
    wait_until(lambda: staged(machines.data, "u.npy"), "the write")[0].unlink()
    machines.pace.release(60)
    assert LOST in machines.finish(75).stderr and np.load(machines.data / "model.npy")[0] == 0
    machines.submit()
    machines.join("ab")
    machines.finish()
    assert np.load(machines.data / "u.npy")[0] == np.load(machines.data / "model.npy")[0] == 60
    assert sorted(name.split("-")[0] for name in os.listdir(machines.data)) == ["model.npy", "u.npy", "unpublished"]


@pytest.mark.parametrize("iteration", [3, 59])
def test_a_job_that_ends_with_an_error_names_an_output_that_was_overwritten(machines, iteration):
    """Unless no save covered the write. That is then not published."""
    machines.write(f'var u: [0..100] f64\niterate k in 0..60 {{ u += 1; if k == {iteration} {{ write u to "u.npy" }} }}\nassert held(60) > sum(u)')
    machines.pace.hold(60)
    machines.submit()
    machines.join("ab")
    machines.pace.wait_for(60)
    wait_until(lambda: iteration == 59 or (machines.data / "u.npy").exists(), "the write")
    np.save(machines.data / "u.npy", np.zeros(100))
    machines.pace.release(60)
    is_named = "changed since the job wrote to it" in machines.finish(1).stderr
    assert np.load(machines.data / "u.npy")[0] == 0 and is_named == (iteration == 3)
    assert [np.load(path)[0] for path in machines.data.glob("unpublished-*/u.npy")] == [60] * (iteration == 59)


KILLS_THE_SANDBOX_ONCE = r"""
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread(int file, void* into, size_t bytes, off_t offset) {
  char name[16];
  if (prctl(PR_GET_NAME, name) == 0 && strcmp(name, "tessel-sandbox") == 0 && unlink(getenv("ARMED")) == 0) raise(SIGKILL);
  return syscall(SYS_pread64, file, into, bytes, offset);
}
"""


def test_a_finished_job_outlives_the_process_that_checks_its_dataset(machines):
    library, armed = machines.directory / "killer.so", machines.directory / "armed"
    build_library(library, KILLS_THE_SANDBOX_ONCE)
    machines.write('var u: [0..100] f64\niterate k in 0..60 { u += 1 + held(k); if k == 3 { write u to "u.h5" } }')
    machines.pace.hold(55)
    machines.submit(prefix=["env", f"LD_PRELOAD={library}", f"ARMED={armed}"])
    machines.join("ab")
    machines.pace.wait_for(55)
    wait_until((machines.data / "u.h5").exists, "the write")
    add_picks(machines.data / "u.h5")  # Only then is it read again.
    armed.touch()
    machines.pace.release(55)
    machines.run.wait(0)
    assert not armed.exists()


def test_or_its_pieces_when_it_is_run_again(tessel, tmp_path):
    in_a_piece = """char self[64], path[4096] = "";
      sprintf(self, "/proc/self/fd/%d", file);
      if (readlink(self, path, sizeof path - 1) > 0 && strstr(path, ".pieces/") && prctl"""
    build_library(tmp_path / "killer.so", KILLS_THE_SANDBOX_ONCE.replace("if (prctl", in_a_piece))
    command = ["run", tessel.write("var u: [0..200000] f64 = 1\noutput u"), *SIMULATED, "--pieces"]
    tessel(*command)
    (tmp_path / "armed").touch()
    tessel(*command, prefix=["env", f"LD_PRELOAD={tmp_path}/killer.so", f"ARMED={tmp_path}/armed", "ASAN_OPTIONS=verify_asan_link_order=0"])
    assert not (tmp_path / "armed").exists()


def test_a_netcdf_variable_that_a_longer_one_stretches_has_not_been_overwritten(machines):
    with netCDF4.Dataset(machines.data / "u.nc", "w") as file:
        file.createDimension("time", None)
        for name in "uv":
            file.createVariable(name, "f8", "time")
    machines.write('var u: [0..3] f64\nvar v: [0..5] f64\niterate k in 0..9 { u += 1; if k == 3 { write u to "u.nc" } }\nwrite v to "u.nc"')
    machines.submit()
    machines.join("ab")
    machines.finish()


@pytest.mark.parametrize("is_recovered", [False, True])
def test_outputs_follow_a_submitter_that_comes_back_with_another_address(machines, is_recovered):
    for name in "ab":
        machines.own_folder(name)
    machines.write(COUNTING)
    machines.pace.hold(100)
    machines.submit()
    machines.join("ab")
    machines.pace.wait_for(100)
    machines.kill_submitter()
    (machines.directory / "job" / "output.port").unlink()  # Loopback has one address, so the ports change in its place.
    run = machines.submit()
    if is_recovered:
        os.kill(machines.first()["workers"][0]["pid"], signal.SIGKILL)
    machines.pace.release(100)
    wait_until(lambda: run.process.poll() is not None or "cannot send" in run.stderr, "the output, or a failure")
    assert "cannot send" not in run.stderr
    machines.finish()


@pytest.mark.parametrize("checkpoint", ["on", "off"])
def test_they_follow_one_that_does_not_share_the_directory_as_the_last_did(machines, checkpoint):
    own = machines.own_folder("c")
    machines.write('var u: [0..100] f64\niterate k in 0..400 { u += 1 + held(k); if k == 5 { write u to "u.npy" } }\noutput u')
    machines.pace.hold(60)
    machines.submit("--checkpoint", checkpoint)
    machines.join("ab")
    machines.pace.wait_for(60)
    wait_until((machines.data / "u.npy").exists, "the write")
    machines.kill_submitter()
    elsewhere = ["unshare", "-rm", "sh", "-c", 'mount --bind view-c view && exec "$@"', "sh"]
    machines.submit("--checkpoint", checkpoint, prefix=elsewhere)
    wait_until(lambda: json.loads((machines.directory / "job/state.json").read_text())["state"] == "running", "the new keeper")
    machines.pace.release(60)
    machines.finish()
    assert np.load(own / "u.npy")[0] == 400


def attach_from_elsewhere(machines, *options):
    machines.kill_submitter()
    machines.submit(*options, prefix=["unshare", "-rmu", "sh", "-c", 'hostname other && mount --bind view-c view && exec "$@"', "sh"])
    wait_until(lambda: json.loads((machines.directory / "job/state.json").read_text())["state"] == "running", "the new keeper")


@pytest.mark.parametrize("early, has_an_old_one", [("early.npy", False), ("early.npy", True), ("all.h5", False)])
@pytest.mark.parametrize("is_shared", [True, False])
def test_without_checkpoints_it_says_which_of_them_stayed_with_the_last(machines, early, has_an_old_one, is_shared):
    own = machines.own_folder("c")
    if has_an_old_one:
        np.save(own / early, np.zeros(100))
    for name in "ab" * (not is_shared):
        machines.own_folder(name)
    machines.write(f"""var u: [0..100] f64
        iterate k in 0..90 {{ u += 1 + held(k); if k == 5 {{ write u to "{early}" }} }}
        var v = u
        write v to "all.h5" """)
    machines.pace.hold(60)
    machines.submit("--checkpoint", "off")
    machines.join("ab")
    machines.pace.wait_for(60)
    wait_until((machines.data / early).exists, "the write")
    attach_from_elsewhere(machines, "--checkpoint", "off")
    machines.pace.release(60)
    assert re.search(f"(no longer there|changed since the job wrote to it): .*{early}", machines.finish().stderr)


@pytest.mark.parametrize("name", ["u.npy", "u.h5"])
def test_nor_does_it_read_back_an_old_file_of_the_new_submitter(machines, name):
    own = machines.own_folder("c")
    np.save(own / "u.npy", np.zeros(100))
    with h5py.File(own / "u.h5", "w") as file:
        file["u"] = np.zeros(100)
    location = name + ":u" * name.endswith("h5")
    machines.write(f"""var u: [0..100] f64
        iterate k in 0..90 {{ u += 1 + held(k); if k == 5 {{ write u to "{location}" }} }}
        read u from "{location}"
        print sum(u)""")
    machines.pace.hold(60)
    machines.submit("--checkpoint", "off")
    machines.join("ab")
    machines.pace.wait_for(60)
    attach_from_elsewhere(machines, "--checkpoint", "off")
    machines.pace.release(60)
    assert machines.finish(None).stdout == "600\n"


@pytest.mark.parametrize("output", ["v = u", "u"])
def test_a_machine_that_missed_the_end_does_not_run_a_finished_job_again(machines, output):
    np.save(machines.data / "u.npy", np.zeros(100))
    machines.write(f"input u: [0..100] f64\niterate k in 0..200 {{ u += 1 + held(k) }}\nprint sum(u)\noutput {output}")
    options = ["--spares", 1, "--pause-limit", 30]
    machines.pace.hold(70)
    machines.submit(*options)
    machines.join("abc", scratch=False)
    machines.pace.wait_for(70)
    late = machines.nodes[machines.first()["name"]]
    late.signal(signal.SIGSTOP)
    machines.pace.release(70)
    assert machines.run.wait().stdout == "20000\n"
    for node in set(machines.nodes.values()) - {late}:
        node.wait(None)
    late.signal(signal.SIGCONT)
    assert machines.tessel.status("job")["state"] == "finished"
    again = machines.start(*options).wait()
    assert again.stdout == "20000\n" and "finished earlier" in again.stderr
    assert "not running" in machines.tessel("stop", "job").stderr


@pytest.mark.parametrize("lost", ["early.npy", "u.npy"])
def test_nor_does_it_hinder_a_rerun(machines, lost):
    machines.write('var u: [0..100] f64\niterate k in 0..200 { u += 1 + held(k); if k == 5 { write u to "early.npy" } }\noutput u')
    machines.pace.hold(70)
    machines.submit("--spares", 1)
    machines.join("abc")
    machines.pace.wait_for(70)
    late = machines.first()["name"]
    machines.nodes[late].signal(signal.SIGSTOP)
    machines.pace.release(70)
    machines.run.wait()
    others = set("abc") - {late}
    for name in others:
        machines.nodes[name].wait(None)
    machines.nodes[late].signal(signal.SIGCONT)
    (machines.data / lost).unlink()
    keeper = machines.keeper()
    run = machines.start("--spares", 1)
    if lost == "early.npy":
        assert lost in run.wait(1).stderr and machines.tessel.status("job")["state"] == "finished"
        return
    wait_until(lambda: machines.keeper() != keeper and (machines.directory / "job/addresses/client").exists(), "the next keeper")
    machines.join(others)
    run.wait()
    assert np.load(machines.data / "early.npy")[0] == 6 and np.load(machines.data / "u.npy")[0] == 200


DIES_AT_THE_KEYS = """
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
  char link[64], path[4096] = "";
  sprintf(link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "keys/job.pem") && access("job/state.json", F_OK) == 0) raise(SIGKILL);
  return syscall(SYS_fsync, file);
}
int fdatasync(int file) { return fsync(file); }
"""


def test_no_sign_is_put_up_before_the_keys_that_name_it_are_synced(machines):
    machines.write(COUNTING)
    build_library(machines.directory / "dies.so", DIES_AT_THE_KEYS)
    preload = ["env", f"LD_PRELOAD={machines.directory}/dies.so", "ASAN_OPTIONS=verify_asan_link_order=0"]
    assert "keeps dying" in machines.start(prefix=preload).wait(75).stderr
    assert not os.listdir(machines.data)


@pytest.mark.parametrize("is_overwritten", [True, False], ids=["overwritten", "added to"])
def test_a_job_answers_for_its_dataset_in_pieces_and_not_for_the_whole_file(machines, is_overwritten):
    machines.write('var u: [0..200000] f64 = 1\nwrite u to "u.h5"\nvar v: [0..4] f64\niterate k in 0..60 { v += held(k) }\nprint sum(v)')
    machines.pace.hold(55)
    machines.submit("--pieces")
    machines.join("ab")
    machines.pace.wait_for(55)
    wait_until((machines.data / "u.h5").exists, "the write")
    assert (machines.data / "u.h5.pieces").exists()
    other = f'var u: [0..200000] f64 = 9\nwrite u to "u.h5:{"u" if is_overwritten else "picks"}"'
    machines.tessel("run", machines.tessel.write(other, "other.tsl"), "--output", "data", "--pieces")
    machines.pace.release(55)
    assert ("changed since the job wrote to it" in machines.run.wait().stderr) == is_overwritten


STALLING_DISK = r"""
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t write(int file, const void* bytes, size_t count) {
  struct stat status;
  if (count == 4 << 20 && fstat(file, &status) == 0 && S_ISREG(status.st_mode) && status.st_size == 0) sleep(15);
  return syscall(SYS_write, file, bytes, count);
}
"""


@pytest.mark.parametrize("receiver", ["submitter", "machine"])
def test_a_large_file_gets_past_a_disk_that_stalls_on_each_attempt(machines, receiver):
    (machines.directory / "view-b" / "data").unlink()
    (machines.directory / "view-b" / "data").symlink_to(machines.own_folder("a"))
    build_library(machines.directory / "stalling.so", STALLING_DISK)
    stalls = ["env", f"LD_PRELOAD={machines.directory}/stalling.so"]
    machines.write('var u, back: [0..6000000] f64 = 7\nwrite 2 * u to "u.npy"\nread back from "u.npy"\nprint min(back)')  # More than the sockets hold.
    machines.submit("--checkpoint", "off", prefix=stalls * (receiver == "submitter"))
    machines.join("ab", prefix=stalls * (receiver == "machine"))
    assert machines.finish().stdout == "14\n" and (np.load(machines.data / "u.npy") == 14).all()
