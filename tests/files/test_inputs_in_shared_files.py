"""A job depends on what it read from a file, and only until it has done with that."""

import os
import signal
import zipfile

import h5py
import numpy as np
import pytest
import scipy.sparse
from machines import machines  # noqa: F401
from test_inputs_by_contents import ADDING, move_in, resume, run_to

from support import wait_until

ONES = np.ones(100)
AGAIN = 'var w, m: [0..100] f64\niterate k in 0..60 { read w from "FILE"; m += 2 * w + held(k) }\nprint mean(m)'
MATRIX = "input w: [0..10, 0..10] f64\nvar m: [0..10] f64\niterate k in 0..120 { [i in 0..10] m += sum[j in 0..10](w[i, j]) + held(k) }\nprint mean(m)"


def recover(machines, k):
    os.kill(machines.first()["workers"][0]["pid"], signal.SIGKILL)
    machines.pace.release(k)


def put(path, mode="a", **datasets):
    with h5py.File(path, mode, libver="latest") as file:
        for name, values in datasets.items():
            file.pop(name, None)
            if values is not None:
                file[name] = values


def set_attribute(path, **attributes):
    with h5py.File(path, "a") as file:
        file["w"].attrs.update(attributes)


def repack(path):
    with h5py.File(path, "w") as file:
        file.create_dataset("w", data=ONES, chunks=(7,), compression="gzip")


def add_member(path):
    with zipfile.ZipFile(path, "a") as archive, archive.open("picks.npy", "w") as member:
        np.save(member, np.arange(5))


def hdf5(path):
    put(path, w=ONES)


HARMLESS = {
    "dataset": ("w.h5", hdf5, lambda path: put(path, picks=[1])),
    "beside the only one": ("w.h5", lambda path: put(path, data=ONES), lambda path: put(path, picks=[1])),
    "attribute": ("w.nc", hdf5, lambda path: set_attribute(path, units="s")),
    "repacked": ("w.h5", hdf5, repack),
    "member": ("w.npz", lambda path: np.savez(path, ONES), add_member),
    "saved again": ("w.npz", lambda path: np.savez(path, w=ONES), lambda path: np.savez_compressed(path, a=[1], w=ONES)),
    "beside a matrix": ("w.npz", lambda path: scipy.sparse.save_npz(path, scipy.sparse.eye(10, format="csr")), add_member),
}
HARMFUL = {
    "values": ("w.h5", hdf5, lambda path: put(path, w=2 * ONES)),
    "type": ("w.h5", hdf5, lambda path: put(path, w=ONES.view("i8"))),
    "shape": ("w.h5", hdf5, lambda path: put(path, w=ONES.reshape(100, 1))),
    "removed": ("w.h5", hdf5, lambda path: put(path, w=None, other=ONES)),
    "scale": ("w.nc", hdf5, lambda path: set_attribute(path, scale_factor=2.0)),
    "member": ("w.npz", lambda path: np.savez(path, w=ONES), lambda path: np.savez(path, w=2 * ONES)),
    "matrix": ("w.npz", HARMLESS["beside a matrix"][1], lambda path: scipy.sparse.save_npz(path, scipy.sparse.eye(10, k=1, format="csr"))),
}


def change_in_mid_job(machines, name, make, change, program=None, k=110, **options):
    make(machines.data / name)
    run_to(machines, k, program or (MATRIX if make is HARMFUL["matrix"][1] else ADDING), **options)
    change(machines.data / name)


@pytest.mark.parametrize("case", HARMLESS)
def test_a_job_recovers_after_a_change_to_the_rest_of_the_file(machines, case):
    change_in_mid_job(machines, *HARMLESS[case])
    recover(machines, 110)
    assert machines.finish().stdout == "120\n"


@pytest.mark.parametrize("case", ["beside the only one", "member"])
def test_it_resumes_too(machines, case):
    change_in_mid_job(machines, *HARMLESS[case])
    assert resume(machines, 110).stdout == "120\n"


@pytest.mark.parametrize("case", ["beside the only one", "saved again"])
def test_it_reads_the_same_array_again(machines, case):
    change_in_mid_job(machines, *HARMLESS[case], AGAIN.replace("FILE", HARMLESS[case][0]), 10)
    machines.pace.release(10)
    assert machines.finish().stdout == "120\n"


@pytest.mark.parametrize("case", HARMFUL)
def test_a_change_to_what_it_read_is_refused(machines, case):
    change_in_mid_job(machines, *HARMFUL[case])
    recover(machines, 110)
    assert f"{HARMFUL[case][0]} has changed" in machines.run.wait(75).stderr


@pytest.mark.parametrize("case", ["values", "matrix"])
def test_a_change_to_an_input_that_is_kept_does_no_harm(machines, case):
    change_in_mid_job(machines, *HARMFUL[case], keep_inputs="on")
    recover(machines, 110)
    assert machines.finish().stdout == "120\n"


def test_a_change_to_a_member_in_place_is_refused(machines):
    def flip(path):
        np.memmap(path, "u1", "r+")[500] ^= 1

    change_in_mid_job(machines, *HARMFUL["member"][:2], flip, AGAIN.replace("FILE", "w.npz"), 10)
    machines.pace.release(10)
    assert "w.npz has changed" in machines.run.wait(75).stderr


@pytest.mark.parametrize("is_recovery", [False, True], ids=["read again", "recovery"])
def test_so_is_one_to_the_values_of_a_matrix_whose_checksums_stay(machines, is_recovery):
    path = machines.data / "w.npz"
    scipy.sparse.save_npz(path, scipy.sparse.eye(10, format="csr"), compressed=False)
    mapped = np.memmap(path, "u1", "r+")
    again = 'var w: [0..10, 0..10] f64 sparse\niterate k in 0..120 { read w from "w.npz"; assert sum(w) + held(k) == 10 }'
    run_to(machines, 110, MATRIX if is_recovery else again)
    mapped[path.read_bytes().index(np.ones(10).tobytes()) + 46] ^= 1
    if is_recovery:
        recover(machines, 110)
    else:
        machines.pace.release(110)
    assert "w.npz has changed" in machines.run.wait(75).stderr


def test_a_recovery_waits_for_a_writer(machines):
    hdf5(machines.data / "w.h5")
    run_to(machines, 110, ADDING)
    with h5py.File(machines.data / "w.h5", "r+", libver="latest") as file:
        recover(machines, 110)
        wait_until(lambda: any("waiting for another program" in node.stderr for node in machines.nodes.values()), "the wait")
        file["picks"] = [1]
    assert machines.finish().stdout == "120\n"


STARTING = "input w: [0..100] f64\niterate k in 0..120 { w += 1 + held(k) }\nprint mean(w)"


def test_a_recovery_does_not_look_at_an_input_that_the_job_has_done_with(machines):
    run_to(machines, 110, STARTING)
    move_in(machines.data / "w.npy", 1000.0)
    recover(machines, 110)
    assert machines.finish().stdout == "121\n"


def test_a_command_refuses_that_and_says_how_to_go_on(machines):
    run_to(machines, 110, STARTING)
    move_in(machines.data / "w.npy", 1000.0)
    assert "moving the file away" in resume(machines, 110, status=75).stderr
    (machines.data / "w.npy").unlink()
    machines.pace.hold(110)
    assert resume(machines, 110).stdout == "121\n"


def test_an_input_that_is_read_again_after_a_recovery_is_checked_then(machines):
    run_to(machines, 110, STARTING + '\nread w from "w.npy"\nprint mean(w)')
    move_in(machines.data / "w.npy", 1000.0)
    recover(machines, 110)
    result = machines.run.wait(75)
    assert "w.npy has changed" in result.stderr and "1000" not in result.stdout
