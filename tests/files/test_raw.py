"""Raw binary files, against NumPy's `tofile` and `fromfile`."""

import os
import subprocess

import numpy as np
import pytest
from copying import DTYPES, assert_reads_as, copy, random_array, read, refusal


@pytest.mark.parametrize("dtype", ["float16", "float32", "float64", "int8", "int16", "uint32", "int64", "complex64"])
@pytest.mark.parametrize("words", ["", ",big", ",fortran", ",big,fortran,skip=5,trailing=3"])
def test_any_type_and_order(tmp_path, dtype, words):
    array = random_array((4, 3, 5), dtype) + (1j if dtype == "complex64" else 0)
    stored = array.astype(np.dtype(dtype).newbyteorder(">" if "big" in words else "<")).tobytes("F" if "fortran" in words else "C")
    (tmp_path / "x.bin").write_bytes(b"start" + stored + b"end" if "skip" in words else stored)
    assert_reads_as(f"{tmp_path}/x.bin:{dtype}{words}", array, "c128")


@pytest.mark.parametrize("element", ["f32", "int", "c64"])
@pytest.mark.parametrize("order", ["big", "little"])
def test_numpy_reads_what_is_written(tmp_path, element, order):
    array = random_array((7, 9), DTYPES[element]) * (1 + 2j if element == "c64" else 1)
    np.save(tmp_path / "x.npy", array)
    copy(tmp_path / "x.npy", f"{tmp_path}/x.raw:{array.dtype},{order}", array.shape, element)
    assert (tmp_path / "x.raw").read_bytes() == array.astype(array.dtype.newbyteorder(order[0])).tobytes()


def test_nothing_is_guessed(tmp_path):
    path = tmp_path / "x.dat"
    np.arange(6, dtype="f4").tofile(path)
    assert read(f"{path}:float32", [None]).tolist() == list(range(6))
    assert "as in vp.bin:float32" in refusal(path, [6]) and "found `huge`" in refusal(f"{path}:float32,huge", [6])
    assert "expected 48 bytes of float64 for the shape (2, 3), but found 24" in refusal(f"{path}:float64", [2, 3])
    assert "expected the shape (6,), but found (3,)" in refusal(f"{path}:float64", [6])
    assert "Make that size a parameter" in refusal(f"{path}:float32", [None, 3])
    for words, said in ("float32", "Convert it in the program"), ("float64,fortran", "transpose"):
        assert said in refusal(f"{path}:float32", [2, 3], target=f"{tmp_path}/y.bin:{words}")


def test_fortran_order_includes_the_dimensions_of_an_element(tmp_path):
    array = random_array((4, 2, 3))
    (tmp_path / "x.bin").write_bytes(array.tobytes("F"))
    np.testing.assert_array_equal(read(f"{tmp_path}/x.bin:float64,fortran", [None], [["f64", 3], 2]), array)
    np.save(tmp_path / "x.npy", array[:, 0])
    assert "row-major" in refusal(tmp_path / "x.npy", [4], ["f64", 3], target=f"{tmp_path}/y.bin:float64,fortran")


@pytest.mark.parametrize("order", ["little", "big"])
@pytest.mark.parametrize("longest", [2039, 2000, 10**6])
def test_a_fortran_record_in_subrecords(tmp_path, order, longest):
    (tmp_path / "w.f90").write_text("""real :: a(1000) = [(i, i = 0, 999)]
        open(1, file='one.dat', form='unformatted'); write(1) a
        open(2, file='two.dat', form='unformatted'); write(2) 7; write(2) a
        end""")
    subprocess.run(["gfortran", "w.f90", f"-fmax-subrecord-length={longest}", f"-fconvert={order}-endian"], cwd=tmp_path, check=True)
    subprocess.run(["./a.out"], cwd=tmp_path, check=True)
    one, two = (f"{tmp_path}/{name}.dat:float32,{order},trailing=4,skip=" for name in ("one", "two"))
    for source in one + "4", two + "16":
        assert_reads_as(source, np.arange(1000.0))
        assert read(source, [None]).shape == (1000,)
    assert "expected one Fortran record, but found 2" in refusal(two + "4", [None])
    if longest < 4000:
        os.truncate(tmp_path / "one.dat", 3008)
        assert "only some" in refusal(one + "4", [None])


@pytest.mark.parametrize("order", ["little", "big"])
@pytest.mark.parametrize("marker", [4, 8])
@pytest.mark.parametrize("first, length", [("", 0), ("7, 8", 8)])
def test_no_marker_between_fortran_records_is_read_as_data(tmp_path, order, marker, first, length):
    (tmp_path / "w.f90").write_text(f"""real :: a(10) = [(i, i = 0, 9)]
        open(1, file='two.dat', form='unformatted'); write(1) {first}; write(1) a
        end""")
    subprocess.run(["gfortran", "w.f90", f"-frecord-marker={marker}", f"-fconvert={order}-endian"], cwd=tmp_path, check=True)
    subprocess.run(["./a.out"], cwd=tmp_path, check=True)
    two = f"{tmp_path}/two.dat:float32,{order},trailing={marker},skip="
    assert "expected one Fortran record, but found 2" in refusal(f"{two}{marker}", [None])
    np.testing.assert_array_equal(read(f"{two}{3 * marker + length}", [None]), np.arange(10.0))


@pytest.mark.parametrize("count", [2, 4, 1000])
@pytest.mark.parametrize("header", [4, 8])
def test_zeros_are_no_fortran_records(tmp_path, count, header):
    (tmp_path / "x.bin").write_bytes(bytes(4 * count + 2 * header))
    np.testing.assert_array_equal(read(f"{tmp_path}/x.bin:float32,skip={header},trailing={header}", [None]), np.zeros(count))
