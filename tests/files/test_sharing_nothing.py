"""Machines that have no directory in common get inputs from the submitter, and send it outputs from where they lie."""

import gzip
import os
import shutil
import signal

import h5py
import netCDF4
import numpy as np
import pytest
import scipy.io
import scipy.sparse
import segyio
from machines import machines  # noqa: F401
from test_changed_files import build_library

from support import events_in

# To preload. For each read of a file under `data*/` it appends the bytes to $COUNTS/read, and likewise for writes.
# The first long write kills the process if there is a file `die`, and fails if there is one called `fail`.
COUNTER = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static ssize_t count(int file, const char* what, ssize_t bytes) {
  char link[4096], path[4096] = "";
  sprintf(link, "/proc/self/fd/%d", file);
  if (bytes < 0 || readlink(link, path, sizeof path - 1) < 0 || !strstr(path, getenv("DATA"))) return bytes;
  sprintf(link, "%s/%s", getenv("COUNTS"), what);
  const int log = open(link, O_WRONLY | O_CREAT | O_APPEND, 0600);
  dprintf(log, "%zd\n", bytes);
  close(log);
  return bytes;
}
static int is_asked(const char* what) {
  char path[4096];
  return sprintf(path, "%s/%s", getenv("COUNTS"), what), unlink(path) == 0;
}
ssize_t pread(int file, void* into, size_t bytes, off_t at) { return count(file, "read", syscall(SYS_pread64, file, into, bytes, at)); }
ssize_t pwrite(int file, const void* from, size_t bytes, off_t at) {
  if (at > 5000000 && is_asked("die")) kill(getpid(), SIGKILL);
  if (at > 5000000 && is_asked("fail")) return errno = EIO, -1;
  return count(file, "written", syscall(SYS_pwrite64, file, from, bytes, at));
}
"""


class Apart:
    """Two machines, whose folders are empty at first."""

    def __init__(self, machines):  # noqa: F811
        self.machines, self.data, self.directory = machines, machines.data, machines.directory
        self.folders = [machines.own_folder(name) for name in "ab"]
        build_library(self.directory / "counter.so", COUNTER)

    def counting(self, who):
        (self.directory / who).mkdir(exist_ok=True)
        return ["env", f"LD_PRELOAD={self.directory}/counter.so", f"COUNTS={self.directory / who}", f"DATA={self.data}",
                "ASAN_OPTIONS=verify_asan_link_order=0"]

    def count(self, who, what):
        log = self.directory / who / what
        return [int(line) for line in log.read_text().split()] if log.exists() else []

    def start(self, text, *options):
        self.machines.write(text)
        self.machines.submit("--events", "events", *options, prefix=self.counting("submitter"))
        self.machines.join("ab", prefix=self.counting("nodes"))

    def run(self, text, *options, status=0):
        self.start(text, *options)
        return self.machines.finish(status)

    def sent_bytes(self):
        return events_in(self.directory / "events", "finished")[0]["sent_bytes"]


@pytest.fixture
def apart(machines):  # noqa: F811
    return Apart(machines)


def numbers(*shape):
    return np.random.default_rng(39).integers(1, 1000, shape).astype(float)


@pytest.mark.parametrize("checkpoint", ["on", "off"])
def test_every_format_is_read_from_the_submitter(apart, checkpoint):
    data, cube = apart.data, numbers(12, 30, 700)
    matrix = scipy.sparse.random(3000, 2000, 0.01, format="csr", random_state=1)
    np.save(data / "a.npy", np.asfortranarray(cube))
    np.savez(data / "b.npz", cube)
    with h5py.File(data / "c.h5", "w") as file:
        file.create_dataset("c", data=cube, compression="gzip")
    with netCDF4.Dataset(data / "d.nc", "w", format="NETCDF3_CLASSIC") as file:
        file.createVariable("d", "f8", [file.createDimension(*pair) for pair in zip("xyz", cube.shape, strict=True)])[:] = cube
    segyio.tools.from_array(data / "e.sgy", cube.astype("f4"))
    (data / "f.npy.gz").write_bytes(gzip.compress((data / "a.npy").read_bytes(), 1))
    cube.tofile(data / "g.bin")
    scipy.sparse.save_npz(data / "p.npz", matrix, compressed=False)
    scipy.sparse.save_npz(data / "q.npz", matrix)
    scipy.io.mmwrite(data / "r.mtx", matrix, precision=17)
    apart.run("".join(f"input {name}: [0..?, 0..?, 0..?] f64\noutput {name}2 = {name}\n" for name in "abcdef")
              + "".join(f'input {name}: [0..?, 0..?] f64\nwrite {name} to "{name}2.npz"\n' for name in "pqr")
              + 'var g2: [0..12, 0..30, 0..700] f64\nread g2 from "g.bin:float64"\noutput g2', "--tiles", 6, "--checkpoint", checkpoint)
    for name in "abcdefg":
        np.testing.assert_array_equal(np.load(data / f"{name}2.npy"), cube)
    for name in "pqr":
        assert (scipy.sparse.load_npz(data / f"{name}2.npz") != matrix).nnz == 0
    assert [os.listdir(folder) for folder in apart.folders] == [[], []]


@pytest.mark.parametrize("tiles", [2, 64], ids=["slabs", "short rows"])
def test_an_input_is_hashed_once_and_sent_once(apart, tiles):
    values = numbers(40, 50, 400)
    np.save(apart.data / "u.npy", values)
    assert float(apart.run("input u: [0..40, 0..50, 0..400] f64\nprint sum(u)", "--tiles", tiles).stdout) == values.sum()
    assert 2 * values.nbytes <= sum(apart.count("submitter", "read")) < 2.02 * values.nbytes
    assert not apart.count("nodes", "read") and not apart.count("nodes", "written")


@pytest.mark.parametrize("has_it", [0, 1])
@pytest.mark.parametrize("differs", [False, True])
def test_a_machines_own_copy_must_be_the_submitters(apart, has_it, differs):
    np.save(apart.data / "u.npy", np.ones(100))
    np.save(apart.folders[has_it] / "u.npy", np.ones(100) + differs)
    result = apart.run("input u: [0..100] f64\nprint sum(u)", status=int(differs))
    assert f"differs from the submitter's on {'ab'[has_it]}" in result.stderr if differs else result.stdout == "100\n"


def lose_a_worker(apart, is_changed, *options):
    np.save(apart.data / "w.npy", np.ones(100))
    apart.machines.pace.hold(79)
    apart.start("input w: [0..100] f64\nvar m: [0..100] f64\niterate k in 0..120 { m += w + held(k) }\nprint mean(m)", *options)
    apart.machines.pace.wait_for(79)
    np.save(apart.data / "w.npy", np.ones(100) + is_changed)
    os.kill(apart.machines.first()["workers"][0]["pid"], signal.SIGKILL)
    apart.machines.pace.release(79)


def test_a_recovery_with_kept_inputs_never_uses_a_changed_one(apart):
    lose_a_worker(apart, True)
    result = apart.machines.finish(None)
    assert (result.returncode, result.stdout) == ((75, "") if "w.npy has changed" in result.stderr else (0, "120\n"))


@pytest.mark.parametrize("is_changed", [False, True])
def test_a_recovery_borrows_it_again_unless_it_has_changed(apart, is_changed):
    lose_a_worker(apart, is_changed, "--keep-inputs", "off")
    result = apart.machines.finish(75 if is_changed else 0)
    assert "w.npy has changed on the submitter's machine" in result.stderr if is_changed else result.stdout == "120\n"


@pytest.mark.parametrize("path", ["../private.npy", "{}/private.npy"])
def test_nothing_outside_the_input_directory_is_lent_unless_it_is_bound(apart, path):
    np.save(apart.data / "private.npy", np.ones(100))
    np.save(apart.data / "named.npy", np.ones(100))
    (apart.data / "in").mkdir()
    result = apart.run(f'input v: [0..100] f64\nprint sum(v)\nvar u: [0..100] f64\nread u from "{path.format(apart.directory / "view/data")}"\nprint sum(u)',
                       "--input", "view/data/in", "--bind", "v=view/data/named.npy", status=1)
    assert result.stdout == "100\n" and "expected a file, but found none" in result.stderr


def test_a_dataset_that_lies_in_other_files_is_refused(apart):
    with h5py.File(apart.data / "part.h5", "w") as part, h5py.File(apart.data / "u.h5", "w") as file:
        part["x"] = np.ones(100)
        file["u"] = h5py.ExternalLink("part.h5", "x")
    assert "lies in other files" in apart.run("input u: [0..100] f64\nprint sum(u)", status=1).stderr


def test_damage_in_a_borrowed_archive_is_found(apart):
    np.savez(apart.data / "u.npz", np.ones(10000))
    with open(apart.data / "u.npz", "r+b") as file:
        file.seek(30000)
        file.write(b"!")
    assert "found damage" in apart.run("input u: [0..10000] f64\nprint sum(u)", status=1).stderr


FIELD = "var u: [0..200, 0..80, 0..100] f64\n[(i, j, k) in region_of(u)] u = (i * 80 + j) * 100 + k\n"
VALUES = np.arange(200 * 80 * 100.0).reshape(200, 80, 100)


@pytest.mark.parametrize("tiles", [2, 64], ids=["slabs", "short rows"])
def test_a_large_output_is_stored_on_no_machine(apart, tiles):
    text = FIELD + 'write u + 1 to "u.npy"\nwrite u to "u.npy"\nwrite u to "u.h5"\nwrite u to "u.nc"\nwrite u to "u.bin:float64"'
    result = apart.run(text, "--tiles", tiles)
    apart.machines.tessel("run", "program.tsl", "-n", 1, "--output", "expected")
    for name in "u.npy", "u.h5", "u.nc", "u.bin":
        assert (apart.data / name).read_bytes() == (apart.directory / "expected" / name).read_bytes()
    assert sum(apart.count("nodes", "written")) < VALUES.nbytes / 100
    assert tiles > 2 or apart.sent_bytes() < VALUES.nbytes / 100
    assert "changed" not in result.stderr and len(os.listdir(apart.data)) == 4


@pytest.mark.parametrize("name", ["u.npy", "u.h5"])
def test_the_submitter_gives_it_the_hash_that_a_worker_would(apart, name):
    """Rank 0 fetches and accepts the file, before the other machine is found to lack it."""
    assert "needs an output directory that all" in apart.run(FIELD + f'write u to "{name}"\nread u from "{name}"\nprint sum(u)', status=1).stderr


@pytest.mark.parametrize("mishap", ["die", "fail"])
def test_an_output_arrives_whole_although_its_stream_breaks(apart, mishap):
    apart.counting("submitter")
    (apart.directory / "submitter" / mishap).touch()
    apart.run(FIELD + "output u")
    assert not (apart.directory / "submitter" / mishap).exists() and os.listdir(apart.data) == ["u.npy"]
    np.testing.assert_array_equal(np.load(apart.data / "u.npy"), VALUES)


def test_tiles_that_share_a_piece_are_written_by_their_own_workers(tessel, tmp_path):
    for kind in "f32", "f64":
        tessel("run", tessel.write(FIELD + f"output u = {kind}(u)"), "-n", 7, "--tiles", 520, "--pieces", "--events", kind)
    narrow, wide = (events_in(tmp_path / kind, "finished")[0]["sent_bytes"] for kind in ("f32", "f64"))
    assert wide - narrow < VALUES.nbytes / 520 / 4
    with h5py.File(tmp_path / "u.h5") as file:
        np.testing.assert_array_equal(file["u"][:], VALUES)


def test_a_piece_gets_its_tiles_from_a_machine_that_cannot_see_it(apart):
    apart.run(FIELD + "output u", "--tiles", 516, "--pieces")
    for folder in apart.folders:
        shutil.copytree(folder / "u.h5.pieces", apart.data / "u.h5.pieces", dirs_exist_ok=True)
    with h5py.File(apart.data / "u.h5") as file:
        np.testing.assert_array_equal(file["u"][:], VALUES)


@pytest.mark.parametrize("checkpoint", ["on", "off"])
def test_members_read_their_inputs_from_the_submitter(apart, checkpoint):
    shots = numbers(8, 30000)
    with h5py.File(apart.data / "all.h5", "w") as file:
        for s, shot in enumerate(shots):
            np.save(apart.data / f"shot{s}.npy", shot)
            file[f"shot{s}"] = 2 * shot
    np.save(apart.data / "image.npy", shots[0])
    apart.run("""input image: [0..30000] f64
each s in 0..8 {
  var u, v: [0..30000] f64
  read u from "shot{s}.npy"
  read v from "all.h5:shot{s}"
  image += u + v
}
output stack = image""", "--checkpoint", checkpoint)
    np.testing.assert_array_equal(np.load(apart.data / "stack.npy"), shots[0] + 3 * shots.sum(axis=0))
