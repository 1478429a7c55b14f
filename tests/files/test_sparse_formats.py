""".npz and Matrix Market files, against SciPy."""

import zipfile

import numpy as np
import pytest
import scipy.io
import scipy.sparse as sp
from copying import DTYPES, assert_reads_as, copy, read, refusal


def random_matrix(rows, columns, density):
    return sp.random(rows, columns, density, "csr", random_state=2)


MATRICES = {
    "small": lambda: random_matrix(13, 30, 0.2),
    "empty": lambda: sp.csr_matrix((4, 6)),
    "no rows": lambda: sp.csr_matrix((0, 6)),
    "tall": lambda: random_matrix(30000, 6, 0.1),
    "one huge row": lambda: sp.vstack([sp.csr_matrix((3, 30000)), random_matrix(1, 30000, 1), random_matrix(5, 30000, 0.001)]),
}


@pytest.mark.parametrize("compressed", [False, True])
@pytest.mark.parametrize("format", ["csr", "csc", "coo"])
@pytest.mark.parametrize("name", MATRICES)
def test_npz(tmp_path, name, format, compressed):
    matrix = MATRICES[name]().asformat(format)
    sp.save_npz(tmp_path / "A.npz", matrix, compressed)
    assert_reads_as(tmp_path / "A.npz", matrix.toarray())
    counts = copy(tmp_path / "A.npz", tmp_path / "B.npz", [None, None], by="entries", parts=11)
    assert sum(counts) == matrix.nnz and max(counts) - min(counts) <= 1
    assert (sp.load_npz(tmp_path / "B.npz") != matrix).nnz == 0


def test_columns_unfold_into_a_grid(tmp_path):
    matrix = random_matrix(13, 30, 0.2)
    sp.save_npz(tmp_path / "A.npz", matrix)
    assert_reads_as(tmp_path / "A.npz", matrix.toarray().reshape(13, 2, 3, 5), factors=(1, 3))


@pytest.mark.parametrize("shape", [(1, 9), (9, 1)])
def test_a_row_or_a_column_is_a_vector(tmp_path, shape):
    matrix = random_matrix(*shape, 0.5)
    sp.save_npz(tmp_path / "v.npz", matrix)
    assert_reads_as(tmp_path / "v.npz", matrix.toarray().ravel())
    assert read(tmp_path / "v.npz", [None]).shape == (9,)


def save_csr(path, data=(1.0, 2.0, 3.0), indices=(2, 0, 1), indptr=(0, 2, 2, 3), shape=(3, 3), format=b"csr"):
    np.savez(path, data=data, indices=indices, indptr=indptr, shape=shape, format=format)
    return path


def test_duplicates_add_and_stored_zeros_are_dropped(tmp_path):
    path = save_csr(tmp_path / "A.npz", (1.0, 2.0, -0.0), (2, 2, 1))
    assert read(path, [3, 3]).tolist() == [[0, 0, 3], [0, 0, 0], [0, 0, 0]]
    assert copy(path, tmp_path / "B.npz", [3, 3], by="entries", parts=1) == [2]


def test_indices_beyond_32_bits(tmp_path):
    path = save_csr(tmp_path / "A.npz", indices=(2, 19_999_999_999, 1), shape=(3, 20_000_000_000))
    copy(path, tmp_path / "B.npz", [3, 2000, 2000, 5000], factors=(1, 3), by="entries")
    assert sp.load_npz(tmp_path / "B.npz").col.tolist() == [2, 19_999_999_999, 1]


@pytest.mark.parametrize("by", ["entries", "boxes"])
@pytest.mark.parametrize("damage, message", [
    (dict(indices=(2, 3, 1)), "expected 0 <= index < 3, but found indices[1] = 3"),
    (dict(indices=(-1, 0, 1)), "found indices[0] = -1"),
    (dict(indptr=(0, 2, 1, 3)), "found indptr[2] = 1 after 2"),
    (dict(indptr=(1, 2, 2, 3)), "found indptr[0] = 1"),
    (dict(indptr=(0, 2, 2, 2)), "found indptr[3] = 2"),
    (dict(indptr=(0, 2, 3)), "expected 4 values in `indptr`"),
    (dict(indices=(0, 1)), "expected 3 values in `indices`"),
    (dict(shape=(3, 4)), "expected the shape (3, 3), but found (3, 4)"),
    (dict(format=b"bsr"), "tocsr()")])
def test_a_malformed_matrix_is_refused(tmp_path, damage, message, by):
    assert message in refusal(save_csr(tmp_path / "A.npz", **damage), [3, 3], by=by)


@pytest.mark.parametrize("row", [1, 4095, 4096, 4097, 6667, 19999])
def test_a_fall_is_found_wherever_it_lies(tmp_path, row):
    indptr = np.full(20001, 3)
    indptr[0], indptr[row] = 0, 2 if row > 1 else -1
    assert "offsets" in refusal(save_csr(tmp_path / "A.npz", indptr=indptr, shape=(20000, 3)), [20000, 3])


@pytest.mark.parametrize("compressed", [False, True])
def test_a_damaged_archive_is_refused(tmp_path, compressed):
    path = tmp_path / "A.npz"
    sp.save_npz(path, random_matrix(200, 200, 0.5), compressed)
    whole = bytearray(path.read_bytes())
    path.write_bytes(whole[:-100])
    assert "truncated" in refusal(path, [200, 200])
    whole[-5000] ^= 1  # The last bit of some value.
    path.write_bytes(whole)
    assert "damage" in refusal(path, [200, 200])


@pytest.mark.parametrize("dense", [False, True])
@pytest.mark.parametrize("symmetry, element", [
    ("general", "f64"), ("general", "int"), ("general", "c128"), ("symmetric", "f64"),
    ("skew-symmetric", "int"), ("skew-symmetric", "f64"), ("hermitian", "c128")])
def test_matrix_market(tmp_path, symmetry, element, dense):
    matrix = np.round(random_matrix(20, 20, 0.2).toarray() * 100).astype(DTYPES[element])
    if element == "c128":
        matrix *= 1 + 2j
    matrix = {"general": matrix[:17], "symmetric": matrix + matrix.T, "skew-symmetric": matrix - matrix.T,
              "hermitian": matrix + matrix.conj().T}[symmetry]
    scipy.io.mmwrite(tmp_path / "A.mtx", matrix if dense else sp.coo_matrix(matrix), "a note", symmetry=symmetry)
    assert_reads_as(tmp_path / "A.mtx", matrix, element)


def test_matrix_market_shares_meet_at_every_byte(tmp_path):
    path = tmp_path / "A.mtx"
    path.write_bytes(b"%%MatrixMarket MATRIX Coordinate pattern general\r\n\r\n 2 3 3\r\n1 1\r\n\r\n%\n2\t3\r\n1 2")
    assert read(path, [2, 3], by="entries", parts=40).tolist() == [[1, 1, 0], [0, 0, 1]]


@pytest.mark.parametrize("body, message", [
    ("2 2 2\n1 1 1\n", "truncated: expected 2 entries"), ("2 2 1\n1 1 1\n2 2 1\n", "expected 1 entries"),
    ("2 2 1\n3 1 1\n", "row index in the range 1 to 2"), ("2 2 1\n1 0 1\n", "column index"),
    ("2 2 1\n1 1 one\n", 'found the line "1 1 one"'), ("", "a count of rows"), ("2 2 1\n1 1 +-2\n", "a value")])
def test_malformed_matrix_market_is_refused(tmp_path, body, message):
    (tmp_path / "A.mtx").write_text("%%MatrixMarket matrix coordinate real general\n" + body)
    assert message in refusal(tmp_path / "A.mtx", [2, 2])


@pytest.mark.parametrize("element", DTYPES)
@pytest.mark.parametrize("name, load", [("B.npz", sp.load_npz), ("B.mtx", scipy.io.mmread)])
def test_scipy_reads_what_is_written(tmp_path, name, load, element):
    matrix = (random_matrix(150, 130, 0.5).toarray() * 9).astype(DTYPES[element])
    np.save(tmp_path / "A.npy", matrix)
    copy(tmp_path / "A.npy", tmp_path / name, matrix.shape, element)
    np.testing.assert_array_equal(load(tmp_path / name).toarray(), matrix)
    assert sorted(path.name for path in tmp_path.iterdir()) == ["A.npy", name]


@pytest.mark.parametrize("element", ["f32", "c64"])
def test_matrix_market_in_single_precision(tmp_path, element):
    values = np.random.default_rng(5).lognormal(0, 9, (40, 50, 2)).view("c16")[..., 0]
    values = values if element == "c64" else values.real
    single = values.astype(DTYPES[element])
    scipy.io.mmwrite(tmp_path / "A.mtx", sp.coo_matrix(single), precision=9)
    assert_reads_as(tmp_path / "A.mtx", single, element)
    scipy.io.mmwrite(tmp_path / "A.mtx", sp.coo_matrix(single))
    assert_reads_as(tmp_path / "A.mtx", scipy.io.mmread(tmp_path / "A.mtx").toarray().astype(DTYPES[element]), element)
    scipy.io.mmwrite(tmp_path / "A.mtx", sp.coo_matrix(values))
    assert "holds exactly" in refusal(tmp_path / "A.mtx", values.shape, element)


@pytest.mark.filterwarnings("ignore:Duplicate name")
def test_of_two_members_with_one_name_the_later_counts(tmp_path):
    np.savez(tmp_path / "x.npz", x=np.ones(4))
    with zipfile.ZipFile(tmp_path / "x.npz", "a") as archive, archive.open("x.npy", "w") as member:
        np.save(member, np.arange(4.0))
    assert_reads_as(f"{tmp_path}/x.npz:x", np.load(tmp_path / "x.npz")["x"])


def test_arrays_called_format_and_shape_make_no_sparse_matrix(tessel, tmp_path):
    np.savez(tmp_path / "x.npz", x=np.ones(4), format=2, shape=[2, 2])
    assert tessel("run", tessel.write("input x: [0..?] f64\nprint sum(x)")).stdout == "4\n"
