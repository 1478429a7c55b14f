"""matio and libmseed believe a header, and take what the file lacks from whatever follows."""
import numpy as np
import pytest
import scipy.io
import scipy.sparse
from copying import read, refusal
from test_miniseed_times import record, saved

VALUES = np.arange(1.0, 13).reshape(3, 4)


@pytest.mark.parametrize("name, values, at, byte", [
    pytest.param("x", VALUES, 160, 2, id="fewer rows"), pytest.param("x", VALUES, 164, 5, id="more columns"),
    pytest.param("x", VALUES, 176, 1, id="narrower numbers"), pytest.param("x", VALUES * 1j, 280, 8, id="no such numbers"),
    pytest.param("x", VALUES * 1j, 145, 0, id="no longer complex"), pytest.param("x", scipy.sparse.csc_matrix(VALUES), 144, 7, id="no longer sparse"),
    pytest.param("x.a", {"a": VALUES}, 224, 2, id="a field's rows")])
def test_a_matlab_variable_has_the_numbers_that_its_header_says(tmp_path, name, values, at, byte):
    path = tmp_path / "a.mat"
    scipy.io.savemat(path, {"x": values, "y": VALUES})
    assert abs(read(f"{path}:{name}", [None, None], "c128")).tolist() == VALUES.tolist()
    whole = path.read_bytes()
    path.write_bytes(whole[:at] + bytes([byte]) + whole[at + 1:])
    assert "damaged" in refusal(f"{path}:{name}", [None, None], "c128")


@pytest.mark.parametrize("at, byte", [pytest.param(31, 120, id="more samples"), pytest.param(33, 0, id="no rate"), pytest.param(52, 0, id="text")])
def test_a_miniseed_record_neither_gains_nor_loses_samples(tmp_path, at, byte):
    last = record(1, 100)
    assert "damaged" in refusal(saved(tmp_path, [record(0), last[:at] + bytes([byte]) + last[at + 1:], bytes(128)]), [None])


def test_no_room_is_made_for_a_name_that_the_file_cannot_hold(tmp_path):
    (tmp_path / "a.mat").write_bytes(np.array([0, 1, 1, 0, 2**28, 0, 0], "<i4").tobytes())
    assert "a whole MATLAB 4 file" in refusal(tmp_path / "a.mat", [1])  # And not in matio's words.


def test_two_netcdf_variables_cannot_have_one_name(tmp_path):
    path = tmp_path / "a.nc"
    with scipy.io.netcdf_file(path, "w") as file:
        file.createDimension("n", 1)
        for name in "vp", "vs":
            file.createVariable(name, "d", ["n"])[:] = 1
    path.write_bytes(path.read_bytes().replace(b"vs", b"vp"))
    assert "damaged" in refusal(f"{path}:vp", [1])


def test_a_matrix_without_columns_has_no_entries(tmp_path):
    (tmp_path / "a.mtx").write_text("%%MatrixMarket matrix coordinate real general\n3 0 1\n1 1 1.5\n")
    assert "3 0 1" in refusal(tmp_path / "a.mtx", [None, None], by="boxes")
