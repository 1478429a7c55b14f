"""No process receives many times the mean if a matrix's nonzeros crowd in neighbouring columns or rows."""

import numpy as np
import pytest
import scipy.sparse

from support import events_in

PROCESSES = 32


def answer_of_an_even_run(tessel, matrix, text, regions="region Rays = [0..?]\nregion Cells = [0..?]\n", processes=PROCESSES, times_the_mean=4):
    scipy.sparse.save_npz(tessel.directory / "A.npz", matrix, compressed=False)
    program = tessel.write(regions + text)
    printed = tessel("run", program, "-n", processes, "--events", "events").stdout
    end = events_in(tessel.directory / "events", "finished")[-1]
    assert end["max_received_bytes"] < times_the_mean * end["sent_bytes"] / processes
    return float(printed)


def matrix_of(rows, columns, shape):
    return scipy.sparse.csr_matrix((np.random.default_rng(2).random(rows.size), (rows, columns)), shape=shape)


def with_long_rows(rays, length):
    """A diagonal, and 1,000 rows with more entries in the first tile's columns."""
    cells = 500_000
    rows = np.r_[np.arange(rays), np.repeat(np.arange(0, rays, rays // 1000), length)]
    columns = np.r_[cells // rays * np.arange(rays), np.random.default_rng(1).integers(0, 15_000, 1000 * length)]
    return matrix_of(rows, columns, (rays, cells))


MATRIX = 'input A: [Rays, Cells] f64 from "A.npz"\n'
SHAPES = {
    "every tile has every crowded cell": lambda: with_long_rows(100_000, 1000),
    "a few tiles have each": lambda: with_long_rows(100_000, 100),
    "crowded rows": lambda: with_long_rows(100_000, 1000).T.tocsr(),
    "square": lambda: with_long_rows(500_000, 1000),
}


@pytest.mark.parametrize("shape, before", [*((shape, "") for shape in SHAPES),
                                           ("every tile has every crowded cell", "x[0] = 1\nassert sum(x) > 0\n")])
def test_products(tessel, shape, before):
    matrix = SHAPES[shape]()
    total = answer_of_an_even_run(tessel, matrix, MATRIX + "var x: [Cells] f64 = 1\n" + before + """var y: [Rays] f64
        iterate k in 0..60 {
          [r in Rays] y = sum[c in Cells](A[r, c] * x[c])
          [c in Cells] x = sum[r in Rays](A[r, c] * y[r])
          x /= norm(x)
        }
        print sum(x)""")
    x = np.ones(matrix.shape[1])
    for _ in range(60):
        x = matrix.T @ (matrix @ x)
        x /= np.sqrt((x * x).sum())
    assert total == pytest.approx(x.sum())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/some_layouts_stay_unbalanced.md")
def test_a_square_matrix_whose_crowded_columns_few_tiles_share(tessel, monkeypatch):
    monkeypatch.setitem(SHAPES, "square", lambda: with_long_rows(500_000, 100))
    test_products(tessel, "square", "")


def test_a_histogram_for_each_column(tessel):
    random, rows = np.random.default_rng(1), np.repeat(np.arange(20_000), 20)
    matrix = matrix_of(rows, random.integers(0, np.where(random.random(rows.size) < 0.9, 8000, 128_000)), (20_000, 128_000))
    total = answer_of_an_even_run(tessel, matrix, MATRIX + """var counts: [Cells] int[16]
        [c in Cells] counts = histogram(16, 0, 1)[r in Rays](A[r, c])
        print sum[c in Cells](counts[c][8])""", processes=16)
    assert total == np.count_nonzero((matrix.data >= 0.5) & (matrix.data < 0.5625))


def test_a_matrix_that_is_read_after_its_grid_was_used(tessel):
    random, rows = np.random.default_rng(1), np.repeat(np.arange(20_000), 100)
    matrix = matrix_of(rows, random.integers(0, np.where(random.random(rows.size) < 0.9, 30_000, 2_000_000)), (20_000, 2_000_000))
    total = answer_of_an_even_run(tessel, matrix, """var x: [Cells] f64 = 1
        x[3] = 0
        var A: [Rays, Cells] f64
        let name = if min(x) == 0 then "A" else "B"
        read A from "{name}.npz"
        var y: [Rays] f64
        iterate k in 0..60 {
          y += 1
          [c in Cells] x += sum[r in Rays](A[r, c] * y[r])
        }
        print sum(x)""", regions="region Rays = [0..20_000]\nregion Cells = [0..2_000_000]\n", times_the_mean=6)
    assert total == pytest.approx(1830 * matrix.sum() + 1_999_999)


def test_sums_by_keys_that_crowd(tessel):
    program = tessel.write("""region R = [0..1_000_000]
        var y: [R] int
        iterate k in 0..5 { [i in R] y[int(random(k, i) * 15_000)] += i }
        print sum(y)""")
    assert int(tessel("run", program, "-n", PROCESSES, "--events", "events").stdout) == 5 * sum(range(1_000_000))
    end = events_in(tessel.directory / "events", "finished")[-1]
    assert end["max_received_bytes"] < end["sent_bytes"] / 3  # Its owner hears from 7 of the 31 others.
