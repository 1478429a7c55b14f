"""A write makes a file of the job's own, and one party gives it to the user."""

import os
import re
import signal
from contextlib import suppress
from pathlib import Path

import h5py
import numpy as np
import pytest
from test_changed_files import job, restart_file  # noqa: F401

from faults.jobs import library
from support import files_in, wait_until

WAYS = pytest.mark.parametrize("way", [["-n", 2], ["-n", 2, "--simulate-machines", 2]], ids=["workers", "saving"])
SNAPSHOTS = 'var u: [0..200000] f64\niterate k in 0..COUNT { u += 1; write u to "all.h5:u{k}" }\n'

# Notes the size of each file that becomes all.h5.
SIZES = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
int rename(const char* from, const char* to) {
  struct stat status;
  if (strcmp(basename(to), "all.h5") == 0 && stat(from, &status) == 0) {
    FILE* log = fopen("HERE/sizes", "ae");
    fprintf(log, "%ld\n", status.st_size);
    fclose(log);
  }
  return ((typeof(&rename))dlsym(RTLD_NEXT, "rename"))(from, to);
}
"""


def snapshots_in(path):
    with h5py.File(path) as file:
        return {name: file[name][-1] for name in file}


@WAYS
def test_snapshots_in_one_file_are_not_copied_at_each_write(tessel, tmp_path, way):
    spy = {"LD_PRELOAD": str(library(tessel, "spy.so", SIZES)), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    tessel("run", tessel.write(SNAPSHOTS.replace("COUNT", "30")), *way, "--output", "out", env=spy)
    sizes = (tmp_path / "sizes").read_text().split() if (tmp_path / "sizes").exists() else []
    assert sum(map(int, sizes)) <= (tmp_path / "out/all.h5").stat().st_size
    assert snapshots_in(tmp_path / "out/all.h5") == {f"u{k}": k + 1 for k in range(30)} and os.listdir(tmp_path / "out") == ["all.h5"]


@WAYS
def test_the_bytes_do_not_depend_on_which_writes_were_merged_together(tessel, tmp_path, way):
    program = tessel.write("""var a, b, c: [0..200000] f64
        iterate k in 0..7 {
          a += 1; b += 2; c += 3
          var part: [0..1000 * (1 + k div 3)] f64 = k
          write a to "all.h5"; write b to "all.h5"; write part to "all.h5"; write a to "all.h5"
          if k == 4 { write c to "all.h5" }
        }""")
    tessel("run", program, *way, "--output", "batched")
    tessel("run", program, "--interpret", "--output", "one by one")
    assert files_in(tmp_path / "batched") == files_in(tmp_path / "one by one")


@WAYS
def test_an_error_leaves_all_that_was_written_before_it(tessel, tmp_path, way):
    tessel("run", tessel.write(SNAPSHOTS.replace("COUNT", "5") + "assert sum(u) < 0"), *way, "--output", "out", status=1)
    assert len(snapshots_in(tmp_path / "out/all.h5")) == 5 and os.listdir(tmp_path / "out") == ["all.h5"]
    tessel("run", "program.tsl", *way, "--output", "named", "--job", "job", status=1)
    assert sum(len(snapshots_in(path)) for path in tmp_path.glob("named/[!.]*/*all.h5")) + sum(len(snapshots_in(path)) for path in tmp_path.glob("named/all.h5")) == 5


@WAYS
def test_so_does_a_dataset_that_is_refused(tessel, tmp_path, way):
    with h5py.File(tmp_path / "all.h5", "w") as file:
        file.create_group("u3")
    assert "found a group" in tessel("run", tessel.write(SNAPSHOTS.replace("COUNT", "5")), *way, status=1).stderr
    with h5py.File(tmp_path / "all.h5") as file:
        assert [file[f"u{k}"][0] for k in range(3)] == [1, 2, 3] and "u4" not in file


FIVE_SNAPSHOTS = SNAPSHOTS.replace("COUNT", "5")


def endless_run(tessel, source=FIVE_SNAPSHOTS):
    """Returns once it has made its writes, of which all but the first are put off."""
    run = tessel.start("run", tessel.write(source + 'print "ready"\niterate k in 0..1000000000 { u = sin(u) }\nprint sum(u)'), "-n", 2)
    wait_until(lambda: "ready" in run.stdout, "the writes")
    return run


def end(tessel, run, how=signal.SIGKILL):
    run.signal(how)
    run.wait(None)
    wait_until(lambda: not tessel.processes(), "its processes to leave")


def first_values(*paths):
    values = {}
    for path in paths:
        with h5py.File(path) as file:
            values |= {name: file[name][0] for name in file}
    return values


@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGKILL], ids=["stopped", "killed"])
def test_a_run_on_one_machine_that_ends_early(tessel, tmp_path, how):
    """What has been put off is merged, and no input is replaced."""
    np.save(tmp_path / "model.npy", np.zeros(4))
    source = 'input model: [0..4] f64\nwrite model + 1 to "model.npy"\n' + SNAPSHOTS.replace("COUNT", "5")
    end(tessel, endless_run(tessel, source), how)
    assert len(snapshots_in(tmp_path / "all.h5")) == 5 and not np.load(tmp_path / "model.npy").any()
    assert not list(tmp_path.glob(".tessel-*"))


def test_a_killed_run_leaves_the_last_values_in_each_of_its_files(tessel, tmp_path):
    (tmp_path / "sub").mkdir()
    end(tessel, endless_run(tessel, """var u: [0..200000] f64
        iterate k in 0..4 { u += 1; write u to "a.h5:u{k % 2}"; write u to "sub/b.h5:u{k}"; write u to "a.h5:last" }\n"""))
    assert first_values(tmp_path / "a.h5") == {"u0": 3, "u1": 4, "last": 4}
    assert first_values(tmp_path / "sub/b.h5") == {f"u{k}": k + 1 for k in range(4)}
    assert not list(tmp_path.rglob(".tessel-*"))


def test_a_killed_runs_datasets_do_not_replace_those_of_the_next(tessel, tmp_path):
    run = endless_run(tessel)
    (finisher,) = wait_until(lambda: [pid for pid, name in tessel.processes().items() if name == "tessel-finisher"], "the finisher")
    (log,) = tmp_path.glob(".tessel-*/why.txt")
    waiter = re.compile(rf"-> FLOCK .*:{log.stat().st_ino} ")
    os.kill(finisher, signal.SIGSTOP)
    run.signal(signal.SIGKILL)
    run.wait(None)
    run = tessel.start("run", tessel.write('let x = [9.0]\nwrite x to "all.h5:u3"'))
    wait_until(lambda: run.process.poll() is not None or waiter.search(Path("/proc/locks").read_text()), "the next run's write")
    os.kill(finisher, signal.SIGCONT)
    run.wait()
    wait_until(lambda: not tessel.processes(), "the finisher to leave")
    assert first_values(tmp_path / "all.h5") == {"u0": 1, "u1": 2, "u2": 3, "u3": 9, "u4": 5}


def test_if_every_process_is_killed_the_next_run_shows_what_was_put_off(tessel, tmp_path):
    run = endless_run(tessel)
    for pid in tessel.processes():
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGSTOP)
    tessel.kill_all()
    run.wait(None)
    said = tessel("run", tessel.write("output x = [1.0]")).stderr
    (shown,) = tmp_path.glob("unpublished-*")
    assert shown.name in said and not list(tmp_path.glob(".tessel-*"))
    assert first_values(tmp_path / "all.h5", *shown.iterdir()) == {f"u{k}": k + 1 for k in range(5)}


def test_what_cannot_be_merged_after_a_kill_is_shown_with_the_reason(tessel, tmp_path):
    run = endless_run(tessel)
    with h5py.File(tmp_path / "all.h5", "a") as file:
        file.create_group("u1")
    end(tessel, run)
    (shown,) = tmp_path.glob("unpublished-*")
    assert "found a group" in (shown / "why.txt").read_text()
    assert first_values(*shown.glob("*.h5")) == {f"u{k}": k + 1 for k in range(1, 5)}


@WAYS
def test_a_dataset_is_read_back_by_any_of_its_names_and_the_others_as_they_were(tessel, tmp_path, way):
    with h5py.File(tmp_path / "s.h5", "w") as file:
        file["line/speed"], file["picks"], file["latest"] = np.zeros(4), np.full(4, 7.0), h5py.SoftLink("/line")
        file["best"], file["first picks"] = h5py.SoftLink("/line/speed"), file["picks"]
    program = tessel.write("""var x: [0..4] f64 = 1
        write x to "s.h5:line/speed"
        read x from "s.h5:latest/speed"; print sum(x)
        write 2 * x to "s.h5:latest/speed"
        read x from "s.h5:line/speed"; print sum(x)
        read x from "s.h5:best"; print sum(x)
        write x to "s.h5:first picks"
        read x from "s.h5:picks"; print sum(x)""")
    assert tessel("run", program, *way).stdout == "4\n8\n8\n28\n"
    with h5py.File(tmp_path / "s.h5") as file:
        assert file["line/speed"][0] == 2 and file["picks"][0] == 7


# The keeper dies once, just before or after it replaces model.npy.
DIES_AT_THE_INPUT = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
int rename(const char* from, const char* to) {
  const int dies = strcmp(basename(to), "model.npy") == 0 && mkdir("HERE/died", 0700) == 0;
  if (dies && getenv("BEFORE")) raise(SIGKILL);
  const int result = ((typeof(&rename))dlsym(RTLD_NEXT, "rename"))(from, to);
  if (dies) raise(SIGKILL);
  return result;
}
"""


@pytest.mark.parametrize("moment", ["BEFORE", "AFTER"])
def test_an_input_is_replaced_once_although_the_keeper_dies_at_it(job, moment):  # noqa: F811
    job.expect(restart_file(job.data) + "\noutput last = model")
    spy = {"LD_PRELOAD": str(library(job.tessel, "spy.so", DIES_AT_THE_INPUT)), "ASAN_OPTIONS": "verify_asan_link_order=0", moment: "1"}
    job.check(job.tessel("run", job.program, "-n", 2, "--simulate-machines", 2, "--job", "job", "--input", "data", "--output", "data", env=spy))
    assert (job.directory / "died").exists()


@pytest.mark.parametrize("trouble, status", [("is open", 75), ("has a group of that name", 1)])
def test_no_input_is_replaced_unless_all_can_be(tessel, tmp_path, trouble, status):
    np.save(tmp_path / "m.npy", np.zeros(4))
    for name in "ab":
        with h5py.File(tmp_path / f"{name}.h5", "w") as file:
            file["q"] = np.ones(4)
    program = tessel.write('''input m: [0..4] f64
        input q: [0..4] f64 from "a.h5:q"
        m += q; read q from "b.h5:q"; m += q
        output m; write m to "a.h5:q"; write m to "b.h5:sum"
        ''')
    with h5py.File(tmp_path / "b.h5", "a") as file:
        if trouble != "is open":
            file.create_group("sum")
            file.close()
        tessel("run", program, status=status)
    assert not np.load(tmp_path / "m.npy").any() and snapshots_in(tmp_path / "a.h5") == {"q": 1}


def test_without_checkpoints_a_new_file_in_place_of_an_input_is_kept(job):  # noqa: F811
    job.expect(restart_file(job.data))
    (job.directory / "hold").touch()
    run = job.tessel.start("run", job.program, "--input", "data", "--output", "data", "--set", "at=79")
    wait_until((job.directory / "reached").exists, "the iteration")
    np.save(job.data / "model.npy", np.full(100, 5.0))
    job.release()
    said = run.wait().stderr
    [kept] = job.data.glob("model.replaced-*.npy")
    assert kept.name in said and np.load(kept)[0] == 5 and np.load(job.data / "model.npy")[0] == 120


@pytest.mark.parametrize("way", [[], ["-n", 2, "--simulate-machines", 2, "--checkpoint", "off"]], ids=["one", "several"])
def test_it_is_kept_also_if_it_came_before_the_first_write(job, way):  # noqa: F811
    np.save(job.data / "m.npy", np.zeros(4))
    job.expect("input m: [0..4] f64\niterate k in 0..120 { m += 1 + held(k, at) }\noutput m")
    (job.directory / "hold").touch()
    command = ["run", job.program, "--input", "data", "--output", "data", "--set", "at=79", *way]
    run = job.tessel.start(*command)
    wait_until((job.directory / "reached").exists, "the iteration")
    np.save(job.data / "m.npy", np.full(4, 5.0))
    job.release()
    said = run.wait().stderr
    [kept] = job.data.glob("m.replaced-*.npy")
    assert kept.name in said and np.load(kept)[0] == 5
    job.tessel(*command)
    assert list(job.data.glob("m.replaced-*.npy")) == [kept] and np.load(job.data / "m.npy")[0] == 240


@pytest.mark.parametrize("written", ["m", "result"])
def test_so_is_a_changed_file_of_which_the_run_replaces_a_dataset_that_it_read(job, written):  # noqa: F811
    with h5py.File(job.data / "s.h5", "w") as file:
        file["m"] = np.zeros(4)
    job.expect(f'input m: [0..4] f64 from "s.h5"\niterate k in 0..120 {{ m += 1 + held(k, at) }}\nwrite m to "s.h5:{written}"')
    (job.directory / "hold").touch()
    run = job.tessel.start("run", job.program, "--input", "data", "--output", "data", "--set", "at=79")
    wait_until((job.directory / "reached").exists, "the iteration")
    with h5py.File(job.data / "s.h5", "a") as file:
        file["m"][:] = 5
    job.release()
    assert ("somebody changed" in run.wait().stderr) == (written == "m")
    assert [snapshots_in(path) for path in job.data.glob("s.replaced-*.h5")] == [{"m": 5}] * (written == "m")
    assert snapshots_in(job.data / "s.h5") == {"m": 5, written: 120}


def test_a_damaged_write_does_not_replace_an_input(job):  # noqa: F811
    np.save(job.data / "m.npy", np.ones(1000))
    job.expect('input m: [0..1000] f64\niterate k in 0..120 { m += 1 + held(k, at); if k == 30 { write m to "m.npy" } }')
    job.start(79)
    [staged] = job.data.glob(".tessel-*-stage-*/*-m.npy")
    staged.write_bytes(staged.read_bytes()[:-512] + bytes(512))
    job.release()
    assert "was lost" in job.run.wait(75).stderr and (np.load(job.data / "m.npy") == 1).all()


@WAYS
def test_pieces_that_are_taken_away_are_missed(job, way):  # noqa: F811
    job.expect('var u: [0..200000] f64\nwrite u to "a%.h5:x"\nwrite u to "b%.h5:x"\nprint held(0, at)')
    (job.directory / "hold").touch()
    run = job.tessel.start("run", job.program, "--output", "data", "--set", "at=0", "--pieces", *way)
    wait_until((job.directory / "reached").exists, "the end")
    (job.data / "a%.h5.pieces").rename(job.directory / "moved")
    job.release()
    said = run.wait().stderr
    assert "pieces are missing" in said and "a%.h5" in said and "b%.h5" not in said


def test_an_hdf5_file_with_the_longest_name_can_be_added_to(tessel, tmp_path):
    name = "\u00e9" * 126 + ".h5"
    tessel("run", tessel.write(f'var u: [0..4] f64\nwrite u to "{name}:a"\nwrite u + 1 to "{name}:b"'))
    assert snapshots_in(tmp_path / name) == {"a": 0, "b": 1}


def test_snapshots_that_cannot_be_merged_at_the_end_are_left_in_sight(job):  # noqa: F811
    job.expect(SNAPSHOTS.replace("COUNT", "5") + "print held(0, at)")
    (job.directory / "hold").touch()
    run = job.tessel.start("run", job.program, "--output", "data", "--set", "at=0")
    wait_until((job.directory / "reached").exists, "the end")
    (job.data / "all.h5").chmod(0o444)
    job.release()
    said = run.wait(1).stderr
    [folder] = job.data.glob("unpublished-*")
    assert folder.name in said and [snapshots_in(path) for path in sorted(folder.iterdir())] == [{f"u{k}": k + 1} for k in range(1, 5)]


def test_a_dataset_that_the_job_has_done_with_may_change_in_a_file_that_it_adds_to(job):  # noqa: F811
    with h5py.File(job.data / "s.h5", "w") as file:
        file["m"] = np.ones(4)
    job.expect('input m: [0..4] f64 from "s.h5:m"\niterate k in 0..120 { m += 1 + held(k, at) }\nwrite m to "s.h5:result"')
    job.start(79)
    with h5py.File(job.data / "s.h5", "a") as file:
        file["m"][:] = 5
    job.release()
    job.run.wait()
    assert snapshots_in(job.data / "s.h5") == {"m": 5, "result": 121}
