"""HDF5 files, against h5py."""

import time

import h5py
import numpy as np
import pytest
from copying import DTYPES, assert_reads_as, copy, random_array, read, refusal


@pytest.mark.parametrize("storage", [{}, dict(chunks=(3, 4, 5)), dict(compression="gzip", shuffle=True)])
@pytest.mark.parametrize("dtype", ["<f8", ">f4", "f2", ">i2", "u1", "c8", "?"])
def test_reading(tmp_path, storage, dtype):
    array = random_array((7, 9, 11), dtype)
    with h5py.File(tmp_path / "x.h5", "w") as file:
        file.create_dataset("survey/speed", data=array, **storage)
    assert_reads_as(f"{tmp_path}/x.h5:/survey/speed", array, "c128")


def test_a_large_dataset_with_a_dimension_for_each_factor(tmp_path):
    array = random_array((3, 100, 110, 120))
    with h5py.File(tmp_path / "x.h5", "w") as file:
        file["A"] = array.reshape(3, -1)
    assert_reads_as(tmp_path / "x.h5", array, factors=(1, 3))


@pytest.mark.parametrize("element", DTYPES)
@pytest.mark.parametrize("shape", [(5, 6), (0, 2), ()])
def test_h5py_reads_what_is_written(tmp_path, element, shape):
    array = random_array(shape, DTYPES[element])
    np.save(tmp_path / "x.npy", array)
    copy(tmp_path / "x.npy", f"{tmp_path}/y.h5:a/b", shape, element)
    with h5py.File(tmp_path / "y.h5") as file:
        assert file["a/b"].dtype == array.dtype and file["a/b"].shape == shape
        np.testing.assert_array_equal(file["a/b"][()], array)
    assert_reads_as(tmp_path / "y.h5", array, element)


def test_records(tmp_path):
    array = np.zeros(5, [("on", "?"), ("w", "f8", (2,)), ("z", "c8")])
    array["on"], array["w"], array["z"] = True, random_array((5, 2)), 1 + 2j
    element = {"on": "bool", "w": ["f64", 2], "z": "c64"}
    np.save(tmp_path / "x.npy", array)
    copy(tmp_path / "x.npy", tmp_path / "y.h5", [5], element)
    with h5py.File(tmp_path / "y.h5") as file:
        np.testing.assert_array_equal(file["x"][:], array)
    np.testing.assert_array_equal(read(tmp_path / "y.h5", [5], element), array)


def test_writing_keeps_the_files_other_contents(tmp_path):
    with h5py.File(tmp_path / "y.h5", "w") as file:
        file["kept"], file["same"], file["other"] = np.ones(3), np.full(3, 7.0), np.ones(8)
        file["alias"] = file["kept"]
        file.attrs["author"] = "me"
    np.save(tmp_path / "x.npy", [0.0, 2.0, 0.0])
    for name in ("same", "other", "alias", "new"):
        copy(tmp_path / "x.npy", f"{tmp_path}/y.h5:{name}", [3], by="entries")
    with h5py.File(tmp_path / "y.h5") as file:
        assert file.attrs["author"] == "me" and list(file["kept"]) == [1, 1, 1]
        assert all(list(file[name]) == [0, 2, 0] for name in ("same", "other", "alias", "new"))


def test_writing_again_later_gives_the_same_bytes(tmp_path):
    np.save(tmp_path / "x.npy", random_array(9))
    for name in "ab":
        copy(tmp_path / "x.npy", f"{tmp_path}/once.h5:group/{name}", [9])
    time.sleep(1.1)  # HDF5 would date objects to the second.
    for name in "aabab":
        copy(tmp_path / "x.npy", f"{tmp_path}/again.h5:group/{name}", [9])
    assert (tmp_path / "once.h5").read_bytes() == (tmp_path / "again.h5").read_bytes()


def test_damage_is_refused(tmp_path):
    with h5py.File(tmp_path / "x.h5", "w") as file:
        file["x"] = random_array(5000)
    (tmp_path / "x.h5").write_bytes((tmp_path / "x.h5").read_bytes()[:-10])
    assert "truncated" in refusal(tmp_path / "x.h5", [5000])
    (tmp_path / "x.h5").write_text("my notes")
    assert "expected a whole HDF5 or NetCDF-4 file" in refusal(tmp_path / "x.h5", [5000])
    np.save(tmp_path / "x.npy", np.ones(2))
    assert "already there" in refusal(tmp_path / "x.npy", [2], target=tmp_path / "x.h5")
    assert (tmp_path / "x.h5").read_text() == "my notes"


def test_damage_that_crashes_the_library_is_refused(tmp_path):
    with h5py.File(tmp_path / "x.h5", "w") as file:
        file.create_dataset("x", data=random_array(77), chunks=(20,))
    layout = b"\x03\x02\x02"  # Its version, "chunked", and the number of dimensions of a chunk.
    (tmp_path / "x.h5").write_bytes((tmp_path / "x.h5").read_bytes().replace(layout, b"\x03\x02\x00", 1))
    assert "damage that crashes the HDF5 library" in refusal(tmp_path / "x.h5", [77])
    np.save(tmp_path / "x.npy", np.ones(77))
    assert "crashes the HDF5 library" in refusal(tmp_path / "x.npy", [77], target=tmp_path / "x.h5")
