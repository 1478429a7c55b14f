"""HDF5 files, against h5py."""

import os
import shutil
import time

import h5py
import netCDF4
import numpy as np
import pytest
from copying import DTYPES, assert_reads_as, copy, random_array, read, refusal
from test_changed_files import build_library

from support import files_in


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


def test_so_it_does_in_a_users_file_whose_groups_are_dated(tmp_path):
    np.save(tmp_path / "x.npy", random_array(9))
    netCDF4.Dataset(tmp_path / "first.nc", "w").close()
    h5py.File(tmp_path / "latest.h5", "w", libver="latest").close()
    h5py.File(tmp_path / "ordered.h5", "w", track_order=True).close()
    names = "first.nc", "latest.h5", "ordered.h5"
    for run in "ab":
        time.sleep(1.1 * (run == "b"))
        for name in names:
            shutil.copy(tmp_path / name, tmp_path / f"{run}-{name}")
            copy(tmp_path / "x.npy", f"{tmp_path}/{run}-{name}:group/x", [9])
    assert [name for name in names if (tmp_path / f"a-{name}").read_bytes() != (tmp_path / f"b-{name}").read_bytes()] == []
    with netCDF4.Dataset(tmp_path / "a-first.nc") as file:
        assert (file["group/x"][:] == np.load(tmp_path / "x.npy")).all()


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


def test_damage_that_crashes_the_library_is_refused(tmp_path, monkeypatch):
    monkeypatch.setenv("ASAN_OPTIONS", os.environ.get("ASAN_OPTIONS", "") + ":handle_sigfpe=0")  # HDF5 divides by zero.
    with h5py.File(tmp_path / "x.h5", "w") as file:
        file.create_dataset("x", data=random_array(77), chunks=(20,))
    layout = b"\x03\x02\x02"  # Its version, "chunked", and the number of dimensions of a chunk.
    (tmp_path / "x.h5").write_bytes((tmp_path / "x.h5").read_bytes().replace(layout, b"\x03\x02\x00", 1))
    assert "damage that crashes the HDF5 library" in refusal(tmp_path / "x.h5", [77])
    np.save(tmp_path / "x.npy", np.ones(77))
    assert "crashes the HDF5 library" in refusal(tmp_path / "x.npy", [77], target=tmp_path / "x.h5")


@pytest.mark.parametrize("storage", [dict(compression="lzf"), dict(compression="lzf", shuffle=True, fletcher32=True), dict(compression="szip"),
                                     dict(compression="gzip", fletcher32=True), dict(compression="gzip", scaleoffset=0)], ids=str)
def test_every_filter_that_h5py_offers(tmp_path, storage):
    array = random_array((50, 700), "i4")
    array[:20], array[20:30] = 7, np.random.default_rng(1).integers(-2**30, 2**30, (10, 700))
    with h5py.File(tmp_path / "x.h5", "w") as file:
        file.create_dataset("x", array.shape, "i4", chunks=(10, 300), **storage)[:40] = array[:40]
    array[40:] = 0  # Never written.
    assert_reads_as(tmp_path / "x.h5", array, "i32")


def test_a_missing_filter_is_named(tmp_path):
    with h5py.File(tmp_path / "x.h5", "w") as file:
        file.create_dataset("x", (4,), "f8", compression=511, allow_unknown_filter=True).id.write_direct_chunk((0,), bytes(9))
    assert "the filter 511" in refusal(tmp_path / "x.h5", [4])


def test_an_array_type_gives_more_dimensions(tmp_path):
    array = random_array((7, 4, 5))
    with h5py.File(tmp_path / "x.h5", "w") as file:
        file.create_dataset("x", (7,), dtype=("f8", (4, 5)))[...] = array
    assert_reads_as(tmp_path / "x.h5", array)
    np.testing.assert_array_equal(read(tmp_path / "x.h5", [7], [["f64", 5], 4]), array)


@pytest.mark.parametrize("old", [dict(shape=(1000,), dtype="f8"), dict(data=np.ones(1000)), dict(data=np.ones(9, "f4")), None])
def test_a_file_with_a_user_block(tmp_path, old):
    with h5py.File(tmp_path / "y.h5", "w", userblock_size=512) as file:
        file["picks"] = np.arange(5000.0)
        if old:
            file.create_dataset("x", **old)
    with open(tmp_path / "y.h5", "r+b") as file:
        file.write(b"M" * 512)
    np.save(tmp_path / "x.npy", random_array(1000))
    copy(tmp_path / "x.npy", tmp_path / "y.h5", [1000])
    with h5py.File(tmp_path / "y.h5") as file:
        assert (file["picks"][:] == np.arange(5000)).all() and (file["x"][:] == random_array(1000)).all()
    assert (tmp_path / "y.h5").read_bytes()[:512] == b"M" * 512


def test_a_write_never_changes_a_linked_file(tmp_path):
    with h5py.File(tmp_path / "line.h5", "w") as file:
        file["line/speed"] = np.ones(3)
    np.ones(3).tofile(tmp_path / "raw")
    with h5py.File(tmp_path / "y.h5", "w") as file:
        file["line"], file["soft"] = h5py.ExternalLink("line.h5", "/line"), h5py.SoftLink("/line")
        file["speed"] = h5py.ExternalLink("line.h5", "/line/speed")
        file.create_dataset("raw", (3,), "f8", external=[(str(tmp_path / "raw"), 0, 24)])
    np.save(tmp_path / "x.npy", [7.0, 7, 7])
    before = {name: (tmp_path / name).read_bytes() for name in ("line.h5", "raw", "y.h5")}
    for name in "line/speed", "line/new", "soft/speed", "/line/deeper/new":
        assert "is a link to line.h5" in refusal(tmp_path / "x.npy", [3], target=f"{tmp_path}/y.h5:{name}")
    assert "to be a dataset" in refusal(tmp_path / "x.npy", [3], target=f"{tmp_path}/y.h5:line")
    assert (tmp_path / "y.h5").read_bytes() == before.pop("y.h5")
    for name in "speed", "raw":
        copy(tmp_path / "x.npy", f"{tmp_path}/y.h5:{name}", [3])
        assert_reads_as(f"{tmp_path}/y.h5:{name}", np.full(3, 7.0))
    assert before == {name: (tmp_path / name).read_bytes() for name in before}


@pytest.mark.parametrize("libver", ["earliest", "latest"])
def test_a_replaced_dataset_keeps_its_attributes_and_what_refers_to_it(tmp_path, libver):
    with h5py.File(tmp_path / "y.h5", "w", libver=libver) as file:
        x, depth = file.create_dataset("x", data=np.ones(4, "f4"), compression="gzip"), file.create_dataset("depth", data=range(4))
        x.attrs.update(units="m/s", range=[1, 2], nothing=h5py.Empty("f4"))
        x.dims[0].attach_scale(depth)
        file.attrs["best"], file["cells"] = x.ref, np.array([depth.ref, x.ref], h5py.ref_dtype)
        file["part"] = np.ones(4, "f4")
        file.attrs["window"] = file["part"].regionref[1:3]
    np.save(tmp_path / "x.npy", np.full(4, 0.1))
    for name in "x", "depth":
        copy(tmp_path / "x.npy", f"{tmp_path}/y.h5:{name}", [4])
    assert "refers to a region" in refusal(tmp_path / "x.npy", [4], target=f"{tmp_path}/y.h5:part")
    with h5py.File(tmp_path / "y.h5") as file:
        assert list(file["x"]) == list(file["x"].dims[0][0]) == [0.1] * 4
        assert file["x"].attrs["units"] == "m/s" and list(file["x"].attrs["range"]) == [1, 2]
        referred = [*file["cells"], file.attrs["best"], file["depth"].attrs["REFERENCE_LIST"][0][0]]
        assert [file[reference].name for reference in referred] == ["/depth", "/x", "/x", "/x"]


@pytest.mark.parametrize("ending", ["h5", "nc"])
@pytest.mark.parametrize("name, other", [("soft", "x"), ("hard", "x"), ("x", "hard"), ("z", "depth")])
def test_a_write_to_one_of_a_datasets_names_keeps_the_attributes_of_all(tmp_path, ending, name, other):
    path = tmp_path / f"y.{ending}"
    with h5py.File(path, "w") as file:
        x, depth = file.create_dataset("x", data=np.ones(4)), file.create_dataset("depth", data=np.ones(4))
        x.dims[0].attach_scale(depth)
        for dataset in x, depth:
            dataset.attrs.update(units="m", scale_factor=2.0)
        file["soft"], file["hard"], file["z"] = h5py.SoftLink("/x"), x, depth
    np.save(tmp_path / "x.npy", np.full(3, 0.1))
    for _ in range(2):
        copy(tmp_path / "x.npy", f"{path}:{name}", [3])
        assert_reads_as(f"{path}:{name}", np.full(3, 0.1))
        with h5py.File(path) as file:
            assert dict(file[name].attrs) == {"units": "m", **({"scale_factor": 2} if ending == "h5" else {})}
            assert list(file[other]) == [1] * 4 and file[other].attrs["scale_factor"] == 2


NAMES = """fn invert(damping: f64) -> [0..4] f64 {
      var y: [0..4] f64 = damping
      return y
    }
    fn load(inout model: [0..4] f64) { read model from "out.h5" }
    let smooth = invert(1)
    let model = invert(2)
    let (counts, misfit) = (histogram(2, 0, 4)(smooth), sum(model))
    write smooth to "out.h5"
    write model to "out.h5"
    write counts to "out.h5"
    write misfit to "out.h5"
    write smooth + 2 to "out.h5"
    write smooth / 2 to "out.h5"
    if true {
      var smooth: [0..4] f64
      load(smooth)
      print smooth
    }"""


@pytest.mark.parametrize("way", [["-n", 2], ["--interpret"]], ids=str)
def test_a_dataset_is_named_as_the_statement_has_it(tessel, tmp_path, way):
    assert tessel("run", tessel.write(NAMES), *way).stdout == "[2 2 2 2]\n"
    with h5py.File(tmp_path / "out.h5") as file:
        assert {name: file[name][0] for name in file} == {"smooth": 1, "model": 2, "counts": 4, "misfit": 8, "smooth + 2": 3, "smooth over 2": 0.5}


@pytest.mark.parametrize("old", [False, True])
def test_a_full_disk_is_no_mistake_of_the_users(tessel, tmp_path, old):
    program = tessel.write('var a: [0..100] f64\nwrite a to "out/a.h5"')
    (tmp_path / "out").mkdir()
    if old:
        h5py.File(tmp_path / "out/a.h5", "w").close()
    before = files_in(tmp_path / "out")
    build_library(tmp_path / "full.so", """#include <errno.h>
        #include <stdio.h>
        #include <string.h>
        #include <sys/syscall.h>
        long readlink(const char*, char*, size_t), syscall(long, ...);
        long pwrite(int file, void* bytes, size_t count, long at) {
          char link[64], name[4096] = "";
          sprintf(link, "/proc/self/fd/%d", file);
          readlink(link, name, sizeof name - 1);
          return strstr(name, "a.h5.partial-") ? (errno = ENOSPC, -1) : syscall(SYS_pwrite64, file, bytes, count, at);
        }""")
    assert "No space left" in tessel("run", program, env={"LD_PRELOAD": str(tmp_path / "full.so")}, status=75).stderr
    assert files_in(tmp_path / "out") == before


def test_no_draft_stays_on_a_disk_that_fills_while_the_values_are_written(tessel, tmp_path):
    """Removing a large file takes a moment, in which the other worker would report the failure."""
    build_library(tmp_path / "full.so", """#include <errno.h>
        #include <string.h>
        #include <sys/syscall.h>
        long syscall(long, ...), usleep(unsigned);
        long pwrite(int file, void* bytes, size_t count, long at) {
          return count >= 8 && *(double*)bytes == 1234.5 ? (errno = ENOSPC, -1) : syscall(SYS_pwrite64, file, bytes, count, at);
        }
        int unlink(const char* path) { return usleep(strstr(path, ".partial-") ? 50000 : 0), syscall(SYS_unlinkat, -100, path, 0); }""")
    program = tessel.write('var a: [0..100000] f64 = 1234.5\nwrite a to "out/a.h5"')
    assert "No space left" in tessel("run", program, "-n", 2, env={"LD_PRELOAD": str(tmp_path / "full.so")}, status=75).stderr
    assert not files_in(tmp_path / "out")


@pytest.mark.parametrize("kind", ["int", "f64"])
def test_numbers_of_more_range_than_their_native_type_are_not_clipped(tmp_path, kind):
    if kind == "int":
        stored = h5py.h5t.STD_I64LE.copy()
        stored.set_size(16)
        stored.set_precision(128)
    else:  # Four bytes, with the exponent of eight.
        stored = h5py.h5t.IEEE_F64LE.copy()
        stored.set_fields(31, 20, 11, 0, 20)
        stored.set_precision(32)
        stored.set_size(4)
    large = (2**70).to_bytes(16, "little") if kind == "int" else np.float64(2.0**300).tobytes()[4:]
    with h5py.File(tmp_path / "x.h5", "w") as file:
        for name, value in (b"large", large), (b"zero", bytes(len(large))):
            dataset = h5py.h5d.create(file.id, name, stored, h5py.h5s.create_simple((1,)))
            dataset.write(h5py.h5s.ALL, h5py.h5s.ALL, np.frombuffer(value, f"V{len(value)}"), stored)
    assert_reads_as(f"{tmp_path}/x.h5:zero", np.zeros(1), kind)
    assert "conversion" in refusal(f"{tmp_path}/x.h5:large", (1,), kind)


def test_a_dataset_in_a_newer_format_is_called_that(tmp_path):
    with h5py.File(tmp_path / "x.h5", "w") as file:
        offset = file.create_dataset("x", data=np.ones(6)).id.get_offset()
    layout = bytes([1]) + offset.to_bytes(8, "little")  # Contiguous, after the message's version.
    (tmp_path / "x.h5").write_bytes((tmp_path / "x.h5").read_bytes().replace(b"\3" + layout, b"\x09" + layout))
    for source in tmp_path / "x.h5", f"{tmp_path}/x.h5:x":
        assert "newer version" in refusal(source, [6])
