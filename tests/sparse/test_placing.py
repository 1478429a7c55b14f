"""What it costs to place a matrix, beside the size of its file."""

import numpy as np
import pytest
import scipy.sparse as sparse

from support import SANITIZED, events_in

PROGRAM = """
region Rays = [0..?]
region Cells = [0..?]
input A: [Rays, Cells] f64
var u: [Rays] f64
[i in Rays] u = sum[c in Cells](A[i, c] * c)
print int(sum(u))
"""


def place(tessel, rays, cells, *options):
    """Each ray has 256 nonzeros in 8 runs, anywhere. Returns the last event and the file's size."""
    starts = np.random.default_rng(0).integers(0, cells // 256, (rays, 8)) * 32 + np.arange(8) * (cells // 8)
    columns = (starts[:, :, None] + np.arange(32)).astype(np.int32).ravel()
    values = 1.0 + np.arange(len(columns)) % 3
    matrix = sparse.csr_matrix((values, columns, np.arange(rays + 1) * 256), (rays, cells))
    sparse.save_npz(tessel.directory / "A.npz", matrix, compressed=False)
    assert int(tessel("run", tessel.write(PROGRAM), "--input", ".", "--events", "events", *options).stdout) == values @ columns
    return events_in(tessel.directory / "events", "finished")[0], (tessel.directory / "A.npz").stat().st_size


def test_a_nonzero_travels_once_even_among_many_machines(tessel):
    finished, size = place(tessel, 16_384, 1 << 20, "-n", 32, "--simulate-machines", 16, "--checkpoint", "off", "--job", "job")
    assert finished["sent_bytes"] < 1.5 * size


@pytest.mark.skipif(SANITIZED, reason="most of the memory is the sanitizer's")
@pytest.mark.parametrize("cells", [1 << 18, 1 << 22], ids=["in clusters", "with their columns"])
def test_memory_peaks_at_little_over_twice_the_file(tessel, cells):
    finished, size = place(tessel, 100_000, cells, "-n", 2)
    assert 2 * finished["peak_memory_bytes"] < 2.6 * size


def test_an_input_over_a_replicated_side_reaches_every_worker(tessel):
    matrix = sparse.random(300, 20_000, 0.01, "csr", random_state=1, data_rvs=np.ones)
    times = np.arange(300.0)
    sparse.save_npz(tessel.directory / "A.npz", matrix)
    np.save(tessel.directory / "t.npy", times)
    program = tessel.write("""region Rays = [0..?]
        region Cells = [0..?]
        input A: [Rays, Cells] f64
        input t: [Rays] f64
        var r: [Cells] f64
        [c in Cells] r = sum[i in Rays](A[i, c] * t[i])
        output r""")
    tessel("run", program, "-n", 3, "--tiles", 5, "--simulate-machines", 2)
    np.testing.assert_array_equal(np.load(tessel.directory / "r.npy"), times @ matrix)
