"""HDF5 datasets whose values lie in other files, or are not all there."""

import os
import struct
import subprocess
import zlib

import h5py
import numpy as np
import pytest
from copying import assert_reads_as, random_array, refusal
from test_changed_files import build_library
from test_replacing import as_root

ARRAY = random_array((6, 8))
STRANGER = 4321


def plain(path, name="x", data=ARRAY, **storage):
    with h5py.File(path, "a") as file:
        file.create_dataset(name, data=data, **storage)
    return path


def linked(path, target):
    with h5py.File(path, "w") as file:
        file["x"] = h5py.ExternalLink(str(target), "x")
    return path


def virtual(path, target, name="x", source="x"):
    layout = h5py.VirtualLayout(ARRAY.shape, "f8")
    for rows in slice(0, None, 2), slice(1, None, 2):
        layout[rows] = h5py.VirtualSource(str(target).replace("%", "%%"), source, ARRAY.shape)[rows]
    with h5py.File(path, "a") as file:
        file.create_virtual_dataset(name, layout)
    return path


def stored(path, target):
    with h5py.File(path, "w") as file:
        file.create_dataset("x", ARRAY.shape, "f8", external=[(str(target), 0, ARRAY.nbytes)])
    return path


def values_for(way, path):
    """The file that `way` can name."""
    return (ARRAY.tofile(path) or path) if way is stored else plain(path, compression="gzip", chunks=(2, 3))


WAYS = pytest.mark.parametrize("way", [linked, virtual, stored])
OUTER = pytest.mark.parametrize("outer", [None, linked, virtual])


def chain(folder, outer, way, target):
    inner = way(folder / "inner.h5", target)
    return outer(folder / "outer.h5", "inner.h5") if outer else inner


@OUTER
@WAYS
def test_values_are_found_at_any_depth_or_missed(tmp_path, outer, way):
    target = values_for(way, tmp_path / "5%.data")
    top = chain(tmp_path, outer, way, target)
    assert_reads_as(top, ARRAY)
    os.truncate(target, target.stat().st_size - 8)
    assert "expected" in refusal(top, ARRAY.shape)
    target.unlink()
    assert "expected" in refusal(top, ARRAY.shape)
    os.mkfifo(target)
    assert "regular file" in refusal(top, ARRAY.shape)


@pytest.mark.parametrize("name", [".", "x.h5"])
def test_a_source_in_the_same_file(tmp_path, name):
    path = virtual(plain(tmp_path / "x.h5", "values", chunks=(2, 2)), name, source="values")
    assert_reads_as(f"{path}:x", ARRAY)
    assert "circle" in refusal(f"{virtual(path, name, 'loop', 'loop')}:loop", ARRAY.shape)


def test_a_source_that_is_being_written_is_not_taken_for_missing(tmp_path):
    top = virtual(tmp_path / "x.h5", plain(tmp_path / "part.h5"))
    with h5py.File(tmp_path / "part.h5", "a", locking=True):
        assert_reads_as(top, ARRAY)


def test_a_source_that_is_too_small_is_refused(tmp_path):
    top = virtual(tmp_path / "x.h5", plain(tmp_path / "part.h5", data=ARRAY[:4]))
    assert "to fill its place" in refusal(top, ARRAY.shape)


@pytest.mark.parametrize("way, variable, prefix", [(virtual, "HDF5_VDS_PREFIX", "${ORIGIN}/parts"), (virtual, "HDF5_VDS_PREFIX", "/none:HERE/parts"),
                                                   (linked, "HDF5_EXT_PREFIX", "HERE/parts"), (stored, "HDF5_EXTFILE_PREFIX", "${ORIGIN}/parts")])
def test_the_librarys_prefixes_are_obeyed(tmp_path, monkeypatch, way, variable, prefix):
    (tmp_path / "parts").mkdir()
    target, top = values_for(way, tmp_path / "parts/data"), way(tmp_path / "x.h5", "data")
    monkeypatch.setenv(variable, prefix.replace("HERE", str(tmp_path)))
    assert_reads_as(top, ARRAY)
    target.unlink()
    assert "expected" in refusal(top, ARRAY.shape)


@pytest.mark.parametrize("numbered", [False, True])
def test_unlimited_mappings(tmp_path, numbered):
    """The even rows and the odd ones come from a file each, or from a file for each row."""
    creation, unlimited = h5py.h5p.create(h5py.h5p.DATASET_CREATE), h5py.h5s.UNLIMITED
    whole = h5py.h5s.create_simple((0, 8), (unlimited, 8))
    for half in 0, 1:
        whole.select_hyperslab((half, 0), (unlimited, 1), (2, 1), (1, 8))
        part = h5py.h5s.create_simple((1, 8), (1 if numbered else unlimited, 8))
        if not numbered:
            part.select_hyperslab((0, 0), (unlimited, 1), (1, 1), (1, 8))
        creation.set_virtual(whole, f"{half}-{'%b' if numbered else 0}.h5".encode(), b"x", part)
        for block, rows in enumerate(ARRAY[half::2, None] if numbered else [ARRAY[half::2]]):
            plain(tmp_path / f"{half}-{block}.h5", data=rows, maxshape=(None, 8), compression="gzip")
    with h5py.File(tmp_path / "x.h5", "w") as file:
        h5py.h5d.create(file.id, b"x", h5py.h5t.IEEE_F64LE, whole, dcpl=creation)
    assert_reads_as(tmp_path / "x.h5", ARRAY)
    if numbered:
        (tmp_path / "0-2.h5").unlink()
    else:
        with h5py.File(tmp_path / "0-0.h5", "a") as file:
            file["x"].resize(2, 0)
    assert "a part of this virtual dataset" in refusal(tmp_path / "x.h5", ARRAY.shape)


@as_root
@OUTER
@WAYS
def test_a_strangers_file_leads_only_where_he_could_read(tmp_path, outer, way):
    (tmp_path / "home").mkdir(0o700)
    target = values_for(way, tmp_path / "home/data")
    top = chain(tmp_path, outer, way, target)
    assert_reads_as(top, ARRAY)
    os.chown(tmp_path / "inner.h5", STRANGER, STRANGER)
    assert "no right to read" in refusal(top, ARRAY.shape)  # Its mode is 644, but its folder's is not.
    os.chown(target, STRANGER, STRANGER)
    assert_reads_as(top, ARRAY)


@as_root
def test_a_stranger_cannot_swap_a_file_after_it_was_tested(tmp_path):
    (ARRAY + 1000).tofile(tmp_path / "secret")
    os.chmod(tmp_path / "secret", 0o600)
    top = stored(tmp_path / "x.h5", values_for(stored, tmp_path / "data"))
    for name in "x.h5", "data":
        os.chown(tmp_path / name, STRANGER, STRANGER)
    build_library(tmp_path / "swap.so", """#define _GNU_SOURCE
        #include <string.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int open(const char* path, int flags, int mode) {
          int file = syscall(SYS_openat, -100, path, flags, mode);
          if (!strcmp(path, "HERE/data")) unlink(path), symlink("secret", path);
          return file;
        }""".replace("HERE", str(tmp_path)))
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(tmp_path / "swap.so"))
        assert "not the file that was expected" in refusal(top, ARRAY.shape, by="boxes")


@pytest.mark.parametrize("outer", [None, linked, virtual])
@pytest.mark.parametrize("storage, chunk, skipped", [
    (dict(compression="gzip"), zlib.compress(bytes(8)), 0), (dict(compression="gzip", shuffle=True), zlib.compress(bytes(8)), 0),
    (dict(compression="gzip"), bytes(8), 1), (dict(shuffle=True), bytes(8), 0), (dict(compression="lzf"), b"\x07" + bytes(8), 0)])
def test_a_short_chunk_is_refused(tmp_path, outer, storage, chunk, skipped):
    path = plain(tmp_path / "inner.h5", chunks=(3, 8), **storage)
    with h5py.File(path, "a") as file:
        file["x"].id.write_direct_chunk((3, 0), chunk, filter_mask=skipped)
    assert "a shorter one" in refusal(outer(tmp_path / "outer.h5", path) if outer else path, ARRAY.shape)


def test_a_short_plain_chunk_is_refused(tmp_path):
    path = plain(tmp_path / "x.h5", chunks=(3, 8))
    key = struct.pack("<IIQQQ", 3 * 8 * 8, 0, 3, 0, 0)  # Its size, its filters and its place.
    assert key in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(key, struct.pack("<I", 8) + key[4:]))
    assert "a shorter one" in refusal(path, ARRAY.shape)


@pytest.mark.parametrize("locking", ["FALSE", "TRUE"])
def test_an_extern_library_may_hold_the_same_dataset_open(tessel, tmp_path, locking):
    plain(tmp_path / "model.h5", data=np.arange(100000.0))
    flags = subprocess.run(["pkg-config", "--cflags", "--libs", "hdf5"], capture_output=True, text=True, check=True).stdout.split()
    build_library(tmp_path / "holder.so", f"""#include <hdf5.h>
        long hold(long i) {{ return H5Dopen2(H5Fopen("{tmp_path}/model.h5", H5F_ACC_RDONLY, H5P_DEFAULT), "x", H5P_DEFAULT) > 0; }}""", *flags)
    program = tessel.write(f"""extern fn hold(i: int) -> int from "{tmp_path}/holder.so"
        print sum[i in 0..8](hold(i))
        var x: [0..100000] f64
        read x from "model.h5"
        print sum(x)""")
    assert tessel("run", program, "-n", 2, env={"HDF5_USE_FILE_LOCKING": locking}).stdout.split() == ["8", "4999950000"]


def test_a_source_that_the_disk_fails_to_read_is_not_taken_for_missing(tessel, tmp_path):
    virtual(tmp_path / "x.h5", plain(tmp_path / "part.h5"))
    build_library(tmp_path / "flaky.so", """#include <errno.h>
        #include <stdio.h>
        #include <stdlib.h>
        #include <string.h>
        #include <sys/syscall.h>
        long readlink(const char*, char*, size_t), syscall(long, ...);
        long pread(int file, void* bytes, size_t count, long at) {
          static int reads;
          char link[64], name[4096] = "";
          sprintf(link, "/proc/self/fd/%d", file);
          readlink(link, name, sizeof name - 1);
          if (strstr(name, "part.h5") && at == 0 && ++reads >= atoi(getenv("FIRST_TO_FAIL"))) return errno = EIO, -1;
          return syscall(SYS_pread64, file, bytes, count, at);
        }""")
    program = tessel.write("input x: [0..6, 0..8] f64\nprint sum(x)")
    for first in range(1, 9):
        result = tessel("run", program, env={"LD_PRELOAD": str(tmp_path / "flaky.so"), "FIRST_TO_FAIL": str(first)}, status=None)
        assert (result.returncode, result.stdout) in [(75, ""), (0, f"{ARRAY.sum():.0f}\n")]
