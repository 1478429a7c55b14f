"""Open bugs that rest on what a format or its library can say. Each has a file in journal/bugs."""

import h5py
import numpy as np
import pytest
from machines import PACER, Pace, machines  # noqa: F401
from test_changed_files import build_library

ON_NFS = """#include <sys/vfs.h>
int fstatfs(int file, struct statfs* system) { return *system = (struct statfs){.f_type = 0x6969}, 0; }"""


def between_two_additions(tessel, tmp_path):
    build_library(tmp_path / "pacer.so", PACER)
    build_library(tmp_path / "nfs.so", ON_NFS)
    (pace := Pace(tmp_path / "pace")).hold(0)
    program = tessel.write(f'extern fn held(k: int) -> int from "{tmp_path}/pacer.so"\nwrite 1 to "m.h5:a"\nwrite held(0) to "m.h5:b"')
    run = tessel.start("run", program, "-n", 1, env={"PACE": str(pace.folder), "LD_PRELOAD": str(tmp_path / "nfs.so"), "ASAN_OPTIONS": "verify_asan_link_order=0"})
    pace.wait_for(0)
    return run, pace


def test_a_writer_without_locks_may_add_to_the_jobs_own_file_on_a_file_server(tessel, tmp_path):
    run, pace = between_two_additions(tessel, tmp_path)
    with h5py.File(tmp_path / "m.h5", "r+", locking=False) as file:
        pace.release(0)
        said = run.wait().stderr
        file["late"] = 2
    [kept] = tmp_path.glob("m.replaced-*.h5")
    with h5py.File(kept) as file:
        assert file["late"][()] == 2 and kept.name in said


def test_or_to_one_that_held_only_what_a_run_replaces(tessel, tmp_path):
    build_library(tmp_path / "nfs.so", ON_NFS)
    command = "run", tessel.write('write 1 to "m.h5:a"'), "--interpret"
    tessel(*command)
    with h5py.File(tmp_path / "m.h5", "r+", locking=False) as file:
        tessel(*command, env={"LD_PRELOAD": str(tmp_path / "nfs.so"), "ASAN_OPTIONS": "verify_asan_link_order=0"})
        file["late"] = 2
    [kept] = tmp_path.glob("m.replaced-*.h5")
    with h5py.File(kept) as file:
        assert file["late"][()] == 2


@pytest.mark.xfail(strict=True, raises=KeyError, reason="hdf5_writer_without_locks_loses_its_work")
def test_so_may_one_whose_mark_has_not_reached_the_server(tessel, tmp_path):
    run, pace = between_two_additions(tessel, tmp_path)
    with open(tmp_path / "m.h5", "r+b") as opened:
        pace.release(0)
        run.wait()
        with h5py.File(opened, "r+") as file:
            file["late"] = 2
    found = {}
    for path in tmp_path.glob("*.h5"):
        with h5py.File(path) as file:
            found.update({name: file[name][()] for name in file})
    assert found["late"] == 2


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="copy_without_its_folder_of_pieces_is_nan")
def test_a_dataset_that_is_copied_away_from_its_pieces_cannot_be_read(tessel, tmp_path):
    tessel("run", tessel.write("var model: [0..200000] f64 = 1\noutput model"), "-n", 2, "--pieces", "--output", "out")
    with h5py.File(tmp_path / "out/model.h5") as file, h5py.File(tmp_path / "copy.h5", "w") as copy:
        file.copy("model", copy)
    with h5py.File(tmp_path / "copy.h5") as copy, pytest.raises(OSError):
        copy["model"][0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="npz_and_mtx_outputs_lose_the_sign_of_zero")
def test_a_matrix_of_mostly_negative_zeros_reads_back_from_a_list_of_entries(tessel, tmp_path):
    np.save(tmp_path / "a.npy", -np.eye(4))
    tessel("run", tessel.write('input a: [0..4, 0..4] f64\nwrite a to "b.npz"\nread a from "b.npz"\noutput c = a'), "--interpret")
    assert np.signbit(np.load(tmp_path / "c.npy")).all()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="replaced_copies_stay_on_nfs")
def test_an_addition_on_a_file_server_leaves_no_copy(tessel, tmp_path):
    build_library(tmp_path / "nfs.so", ON_NFS)
    with h5py.File(tmp_path / "m.h5", "w") as file:
        file["first"] = 1
    tessel("run", tessel.write('write 1 to "m.h5:a"'), "--interpret", env={"LD_PRELOAD": str(tmp_path / "nfs.so"), "ASAN_OPTIONS": "verify_asan_link_order=0"})
    assert not list(tmp_path.glob("m.replaced-*"))


@pytest.mark.parametrize("inputs", ["view/data", "pace"])
def test_an_enumeration_that_only_the_submitter_has_is_written_whole_in_spite_of_pieces(machines, inputs):  # noqa: F811
    for name in "ab":
        machines.own_folder(name)
    with h5py.File(machines.data / "m.h5", "w") as file:
        file.create_dataset("a", (200000,), h5py.enum_dtype({"sand": 0, "salt": 1}, "i1"))
    machines.write('var a: [0..200000] int = 1\nwrite a to "m.h5"')
    machines.submit("--pieces", "--input", inputs)
    machines.join("ab")
    machines.finish()
    with h5py.File(machines.data / "m.h5") as file:
        assert file["a"][:].all()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="same_matrix_written_twice_to_an_npz_is_refused")
def test_one_matrix_may_be_written_to_an_npz_under_two_names(tessel):
    tessel("run", tessel.write('var A: [0..3, 0..3] f64 = 1\nfn save(m: [0..3, 0..3] f64) { write m to "A.npz" }\nsave(A)\nwrite A to "A.npz"'), "--interpret")
