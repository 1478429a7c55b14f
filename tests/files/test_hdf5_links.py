"""HDF5 datasets whose values lie in other files, or are not all there."""

import os
import struct
import subprocess
import tempfile
import zlib
from pathlib import Path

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


@pytest.mark.parametrize("storage", [{}, dict(chunks=(4, 3), compression="gzip")])
def test_a_whole_source_may_have_gained_rows_but_not_columns(tmp_path, storage):
    layout = h5py.VirtualLayout(ARRAY.shape, "f8")
    for half in 0, 1:
        layout[3 * half:3 * half + 3] = h5py.VirtualSource(f"{half}.h5", "x", (3, 8))
        plain(tmp_path / f"{half}.h5", data=np.vstack([ARRAY[3 * half:3 * half + 3], ARRAY]), **storage)
    with h5py.File(tmp_path / "x.h5", "w") as file:
        file.create_virtual_dataset("x", layout)
    assert_reads_as(tmp_path / "x.h5", ARRAY)
    (tmp_path / "1.h5").unlink()
    plain(tmp_path / "1.h5", data=np.ones((4, 12)), **storage)
    assert "to fill its place" in refusal(tmp_path / "x.h5", ARRAY.shape)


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


@pytest.fixture
def project():
    """A folder that others can reach, unlike pytest's own."""
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        os.chmod(folder, 0o755)
        yield Path(folder)


@as_root
@pytest.mark.parametrize("right", ["as a user", "as a group", "with two groups"])
def test_whoever_can_write_a_file_counts_as_its_author(project, right):
    target = plain(project / "data")
    top = linked(project / "x.h5", target)
    if right == "with two groups":
        for path, group, mode in (project, 4000, 0o750), (top, 4001, 0o664):
            os.chown(path, 0, group)
            path.chmod(mode)
    else:
        entries = sorted([(0x01, 6, -1), (0x02 if "user" in right else 0x08, 6, STRANGER), (0x04, 4, -1), (0x10, 6, -1), (0x20, 4, -1)])
        try:
            os.setxattr(top, "system.posix_acl_access", struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries))
        except OSError:
            pytest.skip("this file system has no ACLs")
    target.chmod(0o644)
    assert_reads_as(top, ARRAY)
    target.chmod(0o600)
    assert "no right to read" in refusal(top, ARRAY.shape)


@as_root
@WAYS
@pytest.mark.parametrize("place", ["in memory", "removed"])
def test_a_strangers_file_leads_to_nothing_that_only_the_users_processes_hold(project, way, place):
    """A job's key is in such a file while `ssh` runs, and so are its arrays."""
    values = values_for(way, project / "data")
    with open(os.memfd_create("secret") if place == "in memory" else project / "removed", "wb", buffering=0) as secret:
        secret.write(values.read_bytes())
        (project / "removed").unlink(missing_ok=True)
        top = way(project / "x.h5", f"/proc/{os.getpid()}/fd/{secret.fileno()}")
        os.chown(top, STRANGER, STRANGER)
        assert "no right to read" in refusal(top, ARRAY.shape)


@as_root
def test_an_author_cannot_hide_by_moving_the_file_into_his_folder(project):
    """The file is the user's own, which his group can write. The folder lets in only the user."""
    target = plain(project / "data")
    target.chmod(0o600)
    (project / "his").mkdir(0o700)
    top = linked(project / "his/x.h5", target)
    os.chown(top.parent, STRANGER, STRANGER)
    os.chown(top, 0, 4000)
    top.chmod(0o644)
    assert_reads_as(top, ARRAY)
    top.chmod(0o664)
    assert "no right to read" in refusal(top, ARRAY.shape)


@as_root
@pytest.mark.parametrize("ending", ["npy", "h5"])
def test_a_strangers_symbolic_link_leads_to_nothing_private(project, ending):
    np.save(project / "own.npy", ARRAY)
    plain(project / "own.h5")
    target, link = project / f"own.{ending}", project / f"x.{ending}"
    link.symlink_to(target)
    target.chmod(0o600)
    assert_reads_as(link, ARRAY)
    os.lchown(link, STRANGER, STRANGER)
    assert "no right to read" in refusal(link, ARRAY.shape)
    target.chmod(0o644)
    assert_reads_as(link, ARRAY)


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
        static int opened;  // Once to see whether it is a link, and once for the test.
        int openat(int folder, const char* name, int flags, int mode) {
          int file = syscall(SYS_openat, folder, name, flags, mode);
          if (!strcmp(name, "data") && file >= 0 && ++opened == 2) unlink("HERE/data"), symlink("secret", "HERE/data");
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


def packed(path, way, data):
    """A dataset in chunks, of whose elements only some bits are kept."""
    creation, kind = h5py.h5p.create(h5py.h5p.DATASET_CREATE), h5py.h5t.STD_I32LE.copy()
    if way.startswith("scale"):
        return plain(path, data=data.astype("f8" if "floats" in way else "i4"), chunks=(3, 8), scaleoffset=32 if "whole" in way else 0,
                     compression="gzip" if "gzip" in way else None, shuffle="shuffle" in way)
    creation.set_chunk((3, 8))
    creation.set_filter(h5py.h5z.FILTER_NBIT)
    kind.set_precision(32 if "whole" in way else 11)
    with h5py.File(path, "w") as file:
        h5py.Dataset(h5py.h5d.create(file.id, b"x", kind, h5py.h5s.create_simple(data.shape), dcpl=creation))[:] = data
    return path


@pytest.mark.parametrize("way", ["scale", "scale floats", "scale whole", "scale gzip", "scale shuffle gzip", "n-bit", "n-bit whole"])
def test_a_short_chunk_of_packed_bits_is_refused(tmp_path, way):
    data = np.arange(56.0).reshape(7, 8) * 17
    data[:3] = 5  # This takes no bits at all.
    path = packed(tmp_path / "x.h5", way, data)
    assert_reads_as(path, data)
    with h5py.File(path, "a") as file:
        chunk = file["x"].id.read_direct_chunk((3, 0))[1]
        file["x"].id.write_direct_chunk((3, 0), zlib.compress(zlib.decompress(chunk)[:-8]) if "gzip" in way else chunk[:-8])
    assert "a shorter one" in refusal(path, data.shape)


def test_a_short_chunk_of_packed_records_is_refused(tessel, tmp_path):
    creation, number = h5py.h5p.create(h5py.h5p.DATASET_CREATE), h5py.h5t.STD_I32LE.copy()
    creation.set_chunk((24,))
    creation.set_filter(h5py.h5z.FILTER_NBIT)
    number.set_precision(11)
    kind = h5py.h5t.create(h5py.h5t.COMPOUND, 20)
    kind.insert(b"a", 0, h5py.h5t.array_create(number, (3,)))
    kind.insert(b"b", 12, h5py.h5t.IEEE_F64LE)
    with h5py.File(tmp_path / "x.h5", "w") as file:
        dataset = h5py.Dataset(h5py.h5d.create(file.id, b"x", kind, h5py.h5s.create_simple((24,)), dcpl=creation))
        dataset[:] = np.ones(24, dataset.dtype)
    program = tessel.write("record R { a: int[3], b: f64 }\ninput x: [0..24] R\nprint sum(x.b)")
    assert tessel("run", program).stdout == "24\n"
    with h5py.File(tmp_path / "x.h5", "a") as file:
        file["x"].id.write_direct_chunk((0,), file["x"].id.read_direct_chunk((0,))[1][:-3])
    assert "a shorter one" in tessel("run", program, status=1).stderr


def test_a_short_chunk_behind_a_plugin_is_refused(tmp_path, monkeypatch):
    flags = subprocess.run(["pkg-config", "--cflags", "hdf5"], capture_output=True, text=True, check=True).stdout.split()
    (tmp_path / "plugins").mkdir()
    build_library(tmp_path / "plugins/libsame.so", """#include <H5PLextern.h>
        static size_t same(unsigned f, size_t n, const unsigned* v, size_t bytes, size_t* room, void** at) { return bytes; }
        static const H5Z_class2_t filter = {H5Z_CLASS_T_VERS, 300, 1, 1, "same", 0, 0, same};
        H5PL_type_t H5PLget_plugin_type(void) { return H5PL_TYPE_FILTER; }
        const void* H5PLget_plugin_info(void) { return &filter; }""", *flags)
    with h5py.File(tmp_path / "x.h5", "w") as file:
        for name, values in ("whole", ARRAY), ("short", ARRAY[:5]):
            dataset = file.create_dataset(name, ARRAY.shape, "f8", chunks=ARRAY.shape, compression=300, allow_unknown_filter=True)
            dataset.id.write_direct_chunk((0, 0), values.tobytes())
    monkeypatch.setenv("HDF5_PLUGIN_PATH", str(tmp_path / "plugins"))
    assert_reads_as(f"{tmp_path}/x.h5:whole", ARRAY)
    assert "a shorter one" in refusal(f"{tmp_path}/x.h5:short", ARRAY.shape)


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


def test_a_job_may_write_one_dataset_by_two_names(tessel, tmp_path):
    with h5py.File(tmp_path / "u.h5", "w") as file:
        file.create_group("run7")
        file["latest"] = h5py.SoftLink("/run7")
    program = tessel.write('var u: [0..4] f64\nwrite u to "u.h5:run7/u"\nwrite u to "u.h5:first/u"\niterate k in 0..9 { u += 1 }\nwrite u to "u.h5:latest/u"')
    tessel("run", program, "-n", 2, "--simulate-machines", 2, "--job", "job")
