"""An error is not an absence, nor a mistake of the user's. Each call on some file fails in turn."""

import itertools
import shutil
from pathlib import Path

import h5py
import numpy as np
import pytest
import scipy.sparse
import segyio
from test_changed_files import build_library
from test_programs import save_hdf5


def with_each_failure(tessel, calls, part, *arguments):
    """The results of the command, if its first call of that kind on a path that holds `part` fails, if its second does..."""
    library, failed = tessel.directory / "flaky.so", tessel.directory / "failed"
    build_library(library, Path(__file__).with_name("flaky.c").read_text(), *("-D" + name for name in calls.split()))
    for nth in itertools.count(1):
        result = tessel("run", *arguments, status=None, env={"LD_PRELOAD": str(library), "PART": part, "NTH": str(nth), "FAILED": str(failed)})
        if not failed.exists():
            assert result.returncode == 0 and nth > 1
            return
        failed.unlink()
        assert result.returncode in (0, 75), result.stderr
        yield result


def test_what_was_written_through_a_link_is_never_mistaken_for_the_input(tessel, tmp_path):
    for folder in "in", "out", "real":
        (tmp_path / folder).mkdir()
    np.save(tmp_path / "in/state.npy", np.zeros(4))
    (tmp_path / "out/state.npy").symlink_to("../real/state.npy")
    program = tessel.write('var t: [0..4] f64 = 1\nwrite t to "state.npy"\nread t from "state.npy"\nprint sum(t)')
    for result in with_each_failure(tessel, "LOOKS", "state.npy", program, "-n", 1, "--input", "in", "--output", "out"):
        assert result.stdout == ("4\n" if result.returncode == 0 else "")


STALE = r"""
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fstat(int file, void* status) {
  static __thread int looks;
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/out/state.npy") && looks++ % 2 == 0) return errno = ESTALE, -1;
  return syscall(SYS_fstat, file, status);
}
"""


def test_an_output_may_be_published_while_a_worker_looks_at_its_place(tessel, tmp_path):
    """On NFS the file that the worker has just opened is then stale."""
    build_library(tmp_path / "stale.so", STALE)
    program = tessel.write("""var t: [0..4] f64
        for k in 0..3 { t += 1; write t to "state.npy"; read t from "state.npy" }
        print sum(t)""")
    assert tessel("run", program, "-n", 2, "--output", "out", env={"LD_PRELOAD": str(tmp_path / "stale.so")}).stdout == "12\n"
    assert np.load(tmp_path / "out/state.npy").tolist() == [3] * 4


@pytest.mark.parametrize("calls, part", [("LOOKS", "/kept.h5"), ("LISTINGS", "/results")])
def test_the_pieces_of_a_copy_stay_if_it_cannot_be_seen(tessel, tmp_path, calls, part):
    command = [tessel.write("param v = 1.0\nvar t: [0..200000] f64 = v\noutput t"), "-n", 2, "--pieces", "--output", "results"]
    tessel("run", *command, "--set", "v=2")
    shutil.copy(tmp_path / "results/t.h5", tmp_path / "results/kept.h5")
    for _ in with_each_failure(tessel, calls, part, *command):
        with h5py.File(tmp_path / "results/kept.h5") as file:
            assert (file["t"][()] == 2).all()


@pytest.mark.parametrize("calls, name", [("STREAMS", "x.sgy"), ("STREAMS", "x.npz"), ("LOOKS", "x.npy"), ("LOOKS SANDBOX", "x.h5")])
def test_an_input_that_the_disk_fails_to_give_is_not_called_wrong(tessel, tmp_path, calls, name):
    cube = np.ones((2, 2, 3), "f4")
    save = {"x.sgy": segyio.tools.from_array, "x.npy": np.save, "x.h5": save_hdf5,
            "x.npz": lambda path, cube: scipy.sparse.save_npz(path, scipy.sparse.coo_matrix(cube.reshape(2, 6)))}
    save[name](str(tmp_path / name), cube)
    for result in with_each_failure(tessel, calls, name, tessel.write("input x: [0..2, 0..2, 0..3] f32\nprint sum(x)"), "-n", 1):
        assert result.stdout == ("12\n" if result.returncode == 0 else "")
