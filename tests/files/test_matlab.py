"""MATLAB's files, against what SciPy and hdf5storage read."""

from pathlib import Path

import h5py
import numpy as np
import pytest
import scipy.io
import scipy.sparse
from copying import assert_reads_as, random_array, read, refusal


def save_7_3(path, variables):
    hdf5storage = pytest.importorskip("hdf5storage")
    hdf5storage.savemat(str(path), {name: 0.0 if scipy.sparse.issparse(value) else value for name, value in variables.items()}, store_python_metadata=False)
    with h5py.File(path, "a") as file:
        for name, matrix in variables.items():
            if isinstance(matrix, np.ndarray) and matrix.size == 0:
                file[name][:] = matrix.shape  # As matio reads it. hdf5storage 0.1 reverses it.
            if scipy.sparse.issparse(matrix):
                del file[name]
                group = file.create_group(name)
                group.attrs.update(MATLAB_class=np.bytes_("double"), MATLAB_sparse=np.uint64(matrix.shape[0]))
                group["jc"] = matrix.indptr.astype("u8")
                if matrix.nnz:
                    group["ir"], group["data"] = matrix.indices.astype("u8"), matrix.data


SAVERS = {"4": lambda path, variables: scipy.io.savemat(path, variables, format="4"), "6": scipy.io.savemat,
          "7": lambda path, variables: scipy.io.savemat(path, variables, do_compression=True), "7.3": save_7_3}


@pytest.mark.parametrize("version", SAVERS)
def test_matrices_have_matlabs_shape(tmp_path, version):
    path, matrix = tmp_path / "a.mat", random_array((5, 7))
    sparse = scipy.sparse.random(300, 200, 0.2, format="csc", random_state=1)
    SAVERS[version](path, {"m": matrix, "v": matrix[:1], "z": matrix + 2j * matrix[::-1], "s": sparse, "none": sparse[:4, :3] - sparse[:4, :3]})
    assert_reads_as(f"{path}:m", matrix)
    assert_reads_as(f"{path}:v", matrix[0], "int")
    assert_reads_as(f"{path}:z", matrix + 2j * matrix[::-1], "c128")
    assert_reads_as(f"{path}:s", sparse.toarray())
    assert [read(f"{path}:{name}", [None, None]).shape for name in "ms"] == [(5, 7), (300, 200)]
    assert_reads_as(f"{path}:none", np.zeros((4, 3)))
    assert "but found m, " in refusal(f"{path}:other", [5, 7])


@pytest.mark.parametrize("version", list(SAVERS)[1:])
def test_cubes_classes_and_fields(tmp_path, version):
    path, cube = tmp_path / "a.mat", random_array((3, 4, 6), "i2")
    SAVERS[version](path, {"model": {"vp": cube}, "flags": cube[0] > 50, "text": "abc", "flat": cube.reshape(3, 24).astype("f4"), "empty": np.zeros((0, 3))})
    assert_reads_as(f"{path}:model.vp", cube)
    assert_reads_as(f"{path}:flags", cube[0] > 50, "bool")
    assert_reads_as(f"{path}:flat", cube, "f32", factors=[1, 2])
    assert read(f"{path}:empty", [None, None]).shape == (0, 3)
    assert "text, cells or an object" in refusal(f"{path}:text", [3])
    assert "Choose a field" in refusal(f"{path}:model", [3])
    assert "vs" in refusal(f"{path}:model.vs", [3])


@pytest.mark.parametrize("version", SAVERS)
def test_a_file_that_is_cut_short_is_refused(tmp_path, version):
    path = tmp_path / "a.mat"
    SAVERS[version](path, {"a": np.random.default_rng(0).random((50, 50))})
    whole = path.read_bytes()
    for size in 0, 100, 150, len(whole) // 2, len(whole) - 1:
        path.write_bytes(whole[:size])
        refusal(path, [50, 50])


def test_a_compressed_variable_must_match_its_checksum(tmp_path):
    path = tmp_path / "a.mat"
    SAVERS["7"](path, {"a": np.random.default_rng(0).integers(0, 256, (50, 50), "u1")})
    contents = bytearray(path.read_bytes())
    contents[-100] ^= 1
    path.write_bytes(contents)
    assert "damaged" in refusal(path, [50, 50])


def test_the_files_that_matlab_wrote_for_scipys_tests(tmp_path):
    folder = Path(scipy.io.matlab.__file__).parent / "tests/data"
    paths = [path for kind in "double matrix 3dmatrix complex minus sparse bool".split() for path in folder.glob(f"test{kind}*_*.mat")]
    if not paths:
        pytest.skip("SciPy's test files are not installed")
    for path in [*paths, folder / "logical_sparse.mat"]:
        (tmp_path / "a.mat").write_bytes(path.read_bytes())
        (name, _, _), = scipy.io.whosmat(path)
        expected = scipy.io.loadmat(path)[name]
        expected = expected.toarray() if scipy.sparse.issparse(expected) else expected
        np.testing.assert_array_equal(read(f"{tmp_path}/a.mat:{name}", expected.shape, "c128"), expected, err_msg=path.name)
    (tmp_path / "a.mat").write_bytes((folder / "testhdf5_7.4_GLNX86.mat").read_bytes())
    np.testing.assert_array_equal(read(f"{tmp_path}/a.mat:testdouble", [None, None]), [np.arange(9) * np.pi / 4])


@pytest.mark.parametrize("format", ["csr", "coo"])
@pytest.mark.parametrize("factor, element", [(1, "f64"), (1 + 2j, "c128")])
def test_version_4_lists_entries_in_any_order(tmp_path, format, factor, element):
    matrix = factor * scipy.sparse.random(30, 20, 0.2, format=format, random_state=1)
    SAVERS["4"](tmp_path / "a.mat", {"text": "abc", "z": np.ones(3) * 1j, "s": matrix})
    assert_reads_as(f"{tmp_path}/a.mat:s", matrix.toarray(), element)


@pytest.mark.parametrize("version", list(SAVERS)[:3])
def test_a_variable_that_was_appended_again_has_its_new_values(tmp_path, version):
    with open(tmp_path / "a.mat", "wb") as file:
        for values in np.ones((2, 2)), random_array((3, 4)):
            SAVERS[version](file, {"vp": values})
    np.testing.assert_array_equal(read(tmp_path / "a.mat", [None, None]), random_array((3, 4)))


def test_a_logical_matrix_may_store_false(tmp_path):
    mask = scipy.sparse.csc_matrix(np.ones((2, 2), bool))
    mask[1, 0] = False
    SAVERS["7"](tmp_path / "a.mat", {"mask": mask})
    assert_reads_as(tmp_path / "a.mat", mask.toarray(), "bool")


def test_a_variable_whose_name_is_utf_8_is_not_read_as_zeros(tmp_path):
    path = tmp_path / "a.mat"
    SAVERS["6"](path, {"speeds": np.ones(3)})
    path.write_bytes(path.read_bytes().replace(b"\1\0\0\0\6\0\0\0speeds", b"\x10\0\0\0\6\0\0\0speeds"))
    assert scipy.io.loadmat(path)["speeds"].sum() == 3
    assert "its variable's name" in refusal(path, [3])
