"""An input's format is told by its contents."""
import h5py
import numpy as np
import pytest
import scipy.io
import scipy.sparse
from copying import assert_reads_as

MATRIX = np.array([[1.0, 0], [0, 2.5], [3, 0]])


def save_hdf5(file, **options):
    with h5py.File(file, "w", **options) as opened:
        opened["a"] = MATRIX


SAVERS = {
    "npy": lambda file: np.save(file, MATRIX),
    "npz": lambda file: scipy.sparse.save_npz(file, scipy.sparse.csr_matrix(MATRIX)),
    "mtx": lambda file: scipy.io.mmwrite(file, scipy.sparse.coo_matrix(MATRIX)),
    "h5": save_hdf5,
}


@pytest.mark.parametrize("format", SAVERS)
def test_a_format_is_read_under_any_name(tessel, tmp_path, format):
    names = ["a.npy", "a.npz", "a.mtx", "a.nc", "a.sgy", "a.dat", "a.saved", "a"]
    for name in names:
        with open(tmp_path / name, "w+b") as file:
            SAVERS[format](file)
    source = "var a: [0..3, 0..2] f64\n" + "".join(f'read a from "{name}"\nprint sum(a)\n' for name in names)
    assert tessel("run", tessel.write(source), "-n", 2).stdout.split() == ["6.5"] * len(names)


def test_hdf5_may_follow_a_user_block(tmp_path):
    save_hdf5(tmp_path / "x.saved", userblock_size=2048)
    assert_reads_as(f"{tmp_path}/x.saved:a", MATRIX)


def test_raw_numbers_may_look_like_a_signature(tmp_path):
    (tmp_path / "x.bin").write_bytes(b"CDF\1PK\3\4")
    assert_reads_as(f"{tmp_path}/x.bin:int32", np.fromfile(tmp_path / "x.bin", "i4"), "i32")
    with open(tmp_path / "y.bin", "wb") as file:
        np.save(file, MATRIX)
    assert_reads_as(f"{tmp_path}/y.bin:float64,skip=128", MATRIX)


@pytest.mark.parametrize("end", ["\r", "\r\n"])
def test_matrix_market_as_editors_save_it(tmp_path, end):
    lines = ["\ufeff%%MatrixMarket matrix coordinate real general", "% note", "3 2 3", "1 1 1", "2 2 2.5", "3 1 3"]
    (tmp_path / "x.mtx").write_bytes(end.join(lines).encode())
    assert_reads_as(tmp_path / "x.mtx", MATRIX)
