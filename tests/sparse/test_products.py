"""Sparse inputs and their products, against SciPy and the interpreter."""

import numpy as np
import pytest
import scipy.io
import scipy.sparse as sparse

from support import events_in, files_in

PRODUCTS = """
param rows, columns: int
region Rows = [0..rows]
region Columns = [0..columns]
input A: ANNOTATION [Rows, Columns] f64
input x: [Columns] f64
input w: [Rows] f64
var u: [Rows] f64
var q: [Columns] f64
[i in Rows] u = sum[j in Columns](A[i, j] * x[j])
[j in Columns] q = sum[i in Rows](A[i, j] * (w[i] * u[i]))
output u, q
"""


def scattered(shape, count, row=None, column=None):
    """Unsorted, with repeats and explicit zeros. Half of the entries may be in one row or column."""
    random = np.random.default_rng(count)
    rows, columns = (random.integers(0, extent, count) for extent in shape)
    if row is not None:
        rows[::2] = row
    if column is not None:
        columns[::2] = column
    values = random.normal(size=count) * (random.random(count) > 0.02)
    return sparse.coo_matrix((values, (rows, columns)), shape)


def power_law(size, count):
    random = np.random.default_rng(size)
    ends = (size * random.random((2, count)) ** 4).astype(int)
    return sparse.coo_matrix((random.normal(size=count), tuple(ends)), (size, size))


MATRICES = {
    "empty": lambda: sparse.coo_matrix((9, 14)),
    "one entry": lambda: sparse.coo_matrix([[0, 0, 0], [0, 0, 5.0]]),
    "wide": lambda: scattered((23, 9000), 4000),
    "tall": lambda: scattered((7000, 31), 9000),
    "crowded": lambda: scattered((800, 500), 60000),
    "heavy row": lambda: scattered((300, 20000), 30000, row=7),
    "heavy column": lambda: scattered((20000, 300), 30000, column=7),
    "banded": lambda: sparse.diags([1.0, -2.0, 3.0, 0.5], [-1, 0, 1, 40], (3000, 3000)).tocoo(),
    "power law": lambda: power_law(2500, 40000),
    "nearly full": lambda: scattered((40, 70), 9000),
}


class Problem:
    def __init__(self, tessel, matrix, annotation="", save=True):
        self.tessel, self.matrix, self.runs = tessel, matrix, 0
        self.program = tessel.write(PRODUCTS.replace("ANNOTATION", annotation))
        self.x, self.w = (np.sin(np.arange(extent) + 0.5) for extent in matrix.shape[::-1])
        self.inputs = tessel.directory / "inputs"
        self.inputs.mkdir(exist_ok=True)
        if save:
            sparse.save_npz(self.inputs / "A.npz", matrix)

    def options(self):
        np.save(self.inputs / "x.npy", self.x)
        np.save(self.inputs / "w.npy", self.w)
        rows, columns = self.matrix.shape
        return [self.program, "--input", self.inputs, "--set", f"rows={rows}", "--set", f"columns={columns}"]

    def run(self, *options):
        self.runs += 1
        output = self.tessel.directory / f"output{self.runs}"
        self.tessel("run", *self.options(), "--output", output, *options)
        return output

    def check(self, *options):
        output = self.run(*options)
        u = self.matrix @ self.x
        for name, expected in dict(u=u, q=self.matrix.T @ (self.w * u)).items():
            found = np.load(output / f"{name}.npy")
            np.testing.assert_allclose(found, expected, rtol=0, atol=1e-12 * abs(expected).max())
        return files_in(output)


@pytest.mark.parametrize("name", MATRICES)
def test_products_agree_with_scipy_and_their_bits_depend_only_on_the_tiles(tessel, name):
    problem = Problem(tessel, MATRICES[name]())
    for options in (["--interpret"], ["-n", 1], ["-n", 2], ["-n", 7], ["-n", 3, "--tiles", 200]):
        problem.check(*options)
    expected = problem.check("-n", 1, "--tiles", 12)
    assert problem.check("-n", 5, "--tiles", 12) == expected
    assert problem.check("-n", 2, "--tiles", 12, "--threads", 3) == expected
    assert problem.check("-n", 2, "--tiles", 12, "--no-fusion") == expected


def test_the_bits_do_not_depend_on_the_files_format(tessel):
    matrix = MATRICES["crowded"]().tocsr()
    savers = [
        ("A.npz", lambda path: sparse.save_npz(path, matrix, compressed=False)),
        ("A.npz", lambda path: sparse.save_npz(path, matrix.tocsc())),
        ("A.npy", lambda path: np.save(path, np.asfortranarray(matrix.toarray()))),
        ("A.mtx", lambda path: scipy.io.mmwrite(path, matrix, precision=18)),
    ]
    problem, results = Problem(tessel, matrix, save=False), []
    for name, save in savers:
        save(problem.inputs / name)
        results.append(problem.check("-n", 3))
        (problem.inputs / name).unlink()
    assert all(result == results[0] for result in results)


@pytest.mark.parametrize(
    "name, annotation, is_sparse",
    [("wide", "", True), ("wide", "dense", False), ("nearly full", "", False), ("nearly full", "sparse", True)],
)
def test_counts_choose_the_storage_but_only_an_annotation_changes_the_meaning(tessel, name, annotation, is_sparse):
    problem = Problem(tessel, MATRICES[name](), annotation)
    problem.x[3] = np.nan
    reached = problem.matrix.toarray()[:, 3] != 0 if annotation == "sparse" else np.ones(len(problem.w), bool)
    for options in (["-n", 3], ["--interpret"]):
        assert (np.isnan(np.load(problem.run(*options) / "u.npy")) == reached).all()
    explained = tessel("explain", *problem.options(), "-n", 2).stdout
    assert f"`A` is {'sparse' if is_sparse else 'dense'}, {'as annotated' if annotation else 'since'}" in explained
    assert "nonzeros live" in explained


@pytest.mark.parametrize("heavy", ["row", "column"])
def test_a_line_with_half_of_all_nonzeros_is_shared_out(tessel, heavy):
    problem = Problem(tessel, scattered((900_000, 800_000), 600_000, **{heavy: 11}))
    problem.check("-n", 4, "--tiles", 1000, "--events", "events")
    (finished,) = events_in(tessel.directory / "events", "finished")
    assert 1 <= finished["nonzero_imbalance"] <= 1.25


@pytest.mark.parametrize(
    "field, damage", [("indices", lambda a: a + 9000), ("indptr", lambda a: a[::-1]), ("shape", lambda a: a + 1)]
)
def test_a_malformed_file_is_refused_once_by_name(tessel, field, damage):
    problem = Problem(tessel, MATRICES["wide"]().tocsr())
    fields = dict(np.load(problem.inputs / "A.npz"))
    np.savez(problem.inputs / "A.npz", **fields | {field: damage(fields[field])})
    message = tessel("run", *problem.options(), "-n", 4, status=1).stderr
    assert message.count("error") == 1 and "A.npz" in message
