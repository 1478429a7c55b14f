"""Traffic that is known to crowd on one process. A control meets the same bound."""

import subprocess

import numpy as np
import pytest
import scipy.sparse

from support import TESSEL, events_in


class Crowded(Exception):
    """The only failure that is expected: a wrong answer is not."""


def still_open(value, name):
    return pytest.param(value, id="case", marks=pytest.mark.xfail(strict=True, raises=Crowded, reason=f"journal/bugs/{name}.md"))


def control(value):
    return pytest.param(value, id="control")


def end_of(tessel, text, processes):
    printed = tessel("run", tessel.write(text), "-n", processes, "--events", "events").stdout
    return float(printed), events_in(tessel.directory / "events", "finished")[-1]


def demand_less(found, bound):
    if found >= bound:
        raise Crowded(f"{found}, against {bound}")


@pytest.mark.parametrize("spelling", [
    control(("[0..n] int", "[b in 0..n] counts += found[b]")),
    still_open(("int[n]", "counts += found"), "each_sends_every_members_histogram_to_every_process")])
def test_full_histograms_that_members_add_up(tessel, spelling):
    total, end = end_of(tessel, f"""param n = 20_000
        var counts: {spelling[0]}
        each shot in 0..64 {{
          let found = histogram(n, 0, 1)[p in 0..2 * n](random(shot, p))
          {spelling[1]}
        }}
        print sum[b in 0..n](counts[b])""", 16)
    assert total == 64 * 40_000
    demand_less(end["max_received_bytes"], 48 * 8 * 20_000)


MATRIX = 'region Rays = [0..?]\nregion Cells = [0..?]\ninput A: [Rays, Cells] f64 from "A.npz"\n'


def save_matrix(tessel, rows, columns, shape, is_shuffled):
    random = np.random.default_rng(2)
    columns = random.permutation(shape[1])[columns] if is_shuffled else columns
    matrix = scipy.sparse.csr_matrix((random.random(rows.size), (rows, columns)), shape=shape)
    scipy.sparse.save_npz(tessel.directory / "A.npz", matrix, compressed=False)
    return matrix


@pytest.mark.parametrize("is_shuffled", [True, False])
def test_products_whose_long_rows_share_their_cells(tessel, is_shuffled):
    rows = np.r_[np.arange(40_000), np.repeat(np.arange(0, 40_000, 100), 1000)]
    columns = np.r_[5 * np.arange(40_000), np.random.default_rng(1).integers(0, 10_000, 400_000)]
    matrix, x = save_matrix(tessel, rows, columns, (40_000, 200_000), is_shuffled), np.ones(200_000)
    total, end = end_of(tessel, MATRIX + """var x: [Cells] f64 = 1
        var y: [Rays] f64
        iterate k in 0..100 {
          [r in Rays] y = sum[c in Cells](A[r, c] * x[c])
          [c in Cells] x = sum[r in Rays](A[r, c] * y[r])
          x /= norm(x)
        }
        print sum(x)""", 16)
    for _ in range(100):
        x = matrix.T @ (matrix @ x)
        x /= np.sqrt((x * x).sum())
    assert total == pytest.approx(x.sum())
    demand_less(end["max_received_bytes"], 4 * end["sent_bytes"] / 16)


@pytest.mark.parametrize("is_shuffled", [True, False])
def test_histograms_of_crowded_columns(tessel, is_shuffled):
    random, rows = np.random.default_rng(1), np.repeat(np.arange(20_000), 20)
    columns = random.integers(0, np.where(random.random(rows.size) < 0.9, 8000, 128_000))
    values = save_matrix(tessel, rows, columns, (20_000, 128_000), is_shuffled).data
    total, end = end_of(tessel, MATRIX + """var counts: [Cells] int[16]
        [c in Cells] counts = histogram(16, 0, 1)[r in Rays](A[r, c])
        print sum[c in Cells](counts[c][8])""", 16)
    assert total == np.count_nonzero((values >= 0.5) & (values < 0.5625))
    demand_less(end["max_received_bytes"], 4 * end["sent_bytes"] / 16)


@pytest.mark.xfail(strict=True, raises=Crowded, reason="journal/bugs/look_up_down_columns_copies_them_whole.md")
def test_a_look_up_that_reads_a_twentieth_of_each_column(tessel):
    total, end = end_of(tessel, """param n = 2000
        var A: [0..n, 0..n] f64
        [r in 0..n, k in 0..n] A = r
        A[n - 1, 0] = 0
        var slope: [0..n] f64
        [k in 0..n] slope = k % 20
        var B: [0..100, 0..n] f64
        iterate s in 0..10 {
          [h in 0..100, k in 0..n] B += A[int(h * slope[k]), k]
          A += 1
        }
        print sum(B)""", 2)
    assert total == 10 * 4950 * 19_000 + 45 * 200_000
    demand_less(end["max_received_bytes"], 2 * 10 * 8 * 200_000)  # Twice all that both processes read.


@pytest.mark.xfail(strict=True, raises=Crowded, reason="journal/bugs/some_layouts_stay_unbalanced.md")
def test_the_tile_under_the_busiest_station_sends_about_its_share():
    """At 2.5 times the mean here, and more on more tiles."""
    lines = subprocess.check_output([TESSEL.parents[1] / "tests" / "count_balance", "600", "130000", "8192", "32", "16"], text=True)
    demand_less(float(dict(line.split() for line in lines.splitlines())["byte_imbalance"]), 2)
