"""The nonzeros of a heavy row or column lie with the owners of their other positions."""

import numpy as np
import pytest
import scipy.sparse

from support import yardstick

LODGED = "with no further exchange"
SIDE = 40_000


@pytest.mark.parametrize("reduction, numpy_way", [("sum", lambda terms: terms.sum(axis=1)), ("max", lambda terms: terms.max(axis=1).toarray())])
def test_a_loop_of_products_with_a_hub(tessel, tmp_path, reduction, numpy_way):
    chance = np.random.default_rng(0)
    rows = np.repeat(np.arange(SIDE), 3)
    band = scipy.sparse.csr_array((chance.random(3 * SIDE), (rows, (rows + np.tile([0, 7, 30], SIDE)) % SIDE)))
    hub = scipy.sparse.csr_array((chance.random(SIDE), (np.full(SIDE, 5), np.arange(SIDE))), shape=band.shape)
    A = (band + hub + hub.T * 0.5).tocsr()
    scipy.sparse.save_npz(tmp_path / "A.npz", A)
    x = np.ones(SIDE)
    for _ in range(4):
        y = np.ravel(numpy_way(A * x))
        x = np.ravel(numpy_way(A.T * y))
        x /= x.max()
    program = tessel.write(f"""region R = [0..{SIDE}]
        input A: [R, R] f64
        var x, y: [R] f64 = 1
        iterate k in 0..4 {{
          [i in R] y = {reduction}[j in R](A[i, j] * x[j])
          [j in R] x = {reduction}[i in R](A[i, j] * y[i])
          x /= max(x)
        }}
        output x""")
    tessel("run", program, "--tiles", 13, "-n", 1, "--output", "one")
    tessel("run", program, "--tiles", 13, "-n", 5, "--simulate-machines", 2, "--checkpoint", "off", "--output", "five")
    assert LODGED in tessel("explain", program, "--input", ".", "--tiles", 13, "-n", 2).stdout
    np.testing.assert_allclose(np.load(tmp_path / "one/x.npy"), x, rtol=1e-11)
    assert (tmp_path / "one/x.npy").read_bytes() == (tmp_path / "five/x.npy").read_bytes()


def test_the_main_job_with_a_very_busy_station(tessel, tmp_path):
    inputs, rays, chance = yardstick.generate("grid", tmp_path / "in", [96]), 20_000, np.random.default_rng(0)
    A = scipy.sparse.load_npz(inputs / "A.npz")
    cells = np.column_stack([np.full(rays, 5), chance.integers(6, A.shape[1], rays)])
    short = scipy.sparse.csr_matrix((chance.random(2 * rays), cells.ravel(), 2 * np.arange(rays + 1)), shape=(rays, A.shape[1]))
    scipy.sparse.save_npz(inputs / "A.npz", scipy.sparse.vstack([A, short], format="csr"), compressed=False)
    np.save(inputs / "t.npy", np.append(np.load(inputs / "t.npy"), chance.normal(0, 0.01, rays)))
    files = ["--input", inputs, "--params", inputs / "params.json", "--tiles", 12]
    assert LODGED in tessel("explain", yardstick.PROGRAM, *files, "-n", 2).stdout
    for name, ways in ("one", ["-n", 1]), ("four", ["-n", 4, "--simulate-machines", 2]):
        tessel(*yardstick.command(inputs, tmp_path / name, 1, 60), "--tiles", 12, *ways, env={"TESSEL_REPLAY": "3"})
    yardstick.check(inputs, tmp_path / "four", 1, 60)
    for name in yardstick.OUTPUTS:
        assert (tmp_path / "one" / name).read_bytes() == (tmp_path / "four" / name).read_bytes()
