"""Each example's answer, against a published value or an independent one from NumPy or SciPy."""

import subprocess
import sys

import numpy as np
import pytest
import scipy.fft
import scipy.ndimage
import scipy.sparse
import scipy.sparse.linalg

from support import ROOT

EXAMPLES = ROOT / "examples"
WAYS = pytest.mark.parametrize("way", ["-n 1", "-n 3", "-n 8 --tiles 27", "--interpret"])


def run(tessel, name, way, *options, **parameters):
    settings = [f"--set={key}={value}" for key, value in parameters.items()]
    words = ["--input", ".", "--output", "out", *way.split(), *options, *settings]
    printed = tessel("run", EXAMPLES / f"{name}.tsl", *words).stdout
    return printed, {path.stem: np.load(path) for path in tessel.directory.glob("out/*.npy")}


@pytest.mark.parametrize("way", ["-n 1", "-n 3", "-n 8 --tiles 27"])
def test_nas_cg_gives_the_published_eigenvalue(tessel, way):
    subprocess.run(
        [sys.executable, EXAMPLES / "nas_cg_matrix.py", "S", tessel.directory], check=True
    )
    printed, _ = run(tessel, "nas_cg", way, "--params", "params.json")
    assert float(printed.split()[-1]) == pytest.approx(8.5971775078648, rel=1e-10)


def shot(shape, steps, sponge):
    i, j, k = np.indices(shape)
    courant = ((1500 + 500 * (4 * k // shape[2])) * 0.001 / 10) ** 2
    edge = np.min([i, shape[0] - 1 - i, j, shape[1] - 1 - j, shape[2] - 1 - k], axis=0)
    damping = np.exp(-((0.3 * np.maximum(sponge - edge, 0) / sponge) ** 2))
    side = [-1 / 560, 8 / 315, -1 / 5, 8 / 5]
    weights = side + [-205 / 72] + side[::-1]
    before, now, seismogram = np.zeros(shape), np.zeros(shape), []
    for step in range(steps):
        laplacian = sum(
            scipy.ndimage.correlate1d(now, weights, d, mode="constant") for d in range(3)
        )
        before, now = now, damping * (2 * now - damping * before + courant * laplacian)
        phase = (np.pi * (60 * step * 0.001 - 1)) ** 2
        now[shape[0] // 2, shape[1] // 2, 4] += (1 - 2 * phase) * np.exp(-phase)
        seismogram.append(now[:, shape[1] // 2, 2])
    return {"pressure": now, "seismogram": np.array(seismogram)}


@WAYS
def test_wave_agrees_with_numpy(tessel, way):
    _, arrays = run(tessel, "wave", way, nx=17, ny=11, nz=13, steps=40, sponge=3, frequency=60)
    for name, wanted in shot((17, 11, 13), steps=40, sponge=3).items():
        assert arrays[name].dtype == np.float32
        np.testing.assert_allclose(arrays[name], wanted, atol=1e-4 * abs(wanted).max())


@WAYS
def test_multigrid_agrees_with_a_sine_transform(tessel, way):
    levels = 4 if way == "--interpret" else 5
    printed, arrays = run(tessel, "multigrid", way, levels=levels)
    n = 2**levels
    along = (2 * n * np.sin(np.pi * np.arange(1, n) / (2 * n))) ** 2
    eigenvalues = along[:, None, None] + along[:, None] + along
    wanted = scipy.fft.idstn(scipy.fft.dstn(arrays["charge"], 1) / eigenvalues, 1)
    np.testing.assert_allclose(arrays["potential"], wanted, atol=1e-8 * abs(wanted).max())
    assert len(printed.splitlines()) <= 10


@WAYS
def test_least_squares_agrees_with_scipy(tessel, way):
    matrix = scipy.sparse.random(150, 60, density=0.08, format="csr", random_state=1)
    data = np.random.default_rng(1).normal(size=150)
    scipy.sparse.save_npz(tessel.directory / "A.npz", matrix)
    np.save(tessel.directory / "b.npy", data)
    _, arrays = run(tessel, "least_squares", way, damping=0.3)
    wanted = scipy.sparse.linalg.lsqr(matrix, data, damp=0.3, atol=1e-14, btol=1e-14)[0]
    np.testing.assert_allclose(arrays["x"], wanted, atol=1e-7)
    np.testing.assert_allclose(arrays["misfit"], data - matrix @ wanted, atol=1e-7)
