"""Each example's answer, against a published value or an independent one from NumPy or SciPy."""

import base64
import ctypes
import itertools
import re
import subprocess
import sys

import h5py
import numpy as np
import pytest
import scipy.fft
import scipy.ndimage
import scipy.sparse
import scipy.sparse.linalg

import travel_times_twin
from support import ROOT

EXAMPLES = ROOT / "examples"
WAYS = pytest.mark.parametrize("way", ["-n 1", "-n 3", "-n 8 --tiles 27", "--interpret"])


def run(tessel, name, way, *options, **parameters):
    settings = [f"--set={key}={value}" for key, value in parameters.items()]
    words = ["--input", ".", "--output", "out", *way.split(), *options, *settings]
    printed = tessel("run", EXAMPLES / f"{name}.tsl", *words).stdout
    return printed, {path.stem: np.load(path) for path in tessel.directory.glob("out/*.npy")}


def assert_drawn(tessel, *arrays):
    with open(tessel("report", "job").stdout.strip()) as page:
        pictures = [base64.b64decode(text) for text in re.findall(r'"([A-Za-z0-9+/=]{1000,})"', page.read())]
    for array in arrays:
        assert np.float32(array).tobytes() in pictures or np.float64(array).tobytes() in pictures


@pytest.mark.parametrize(
    "size, way", [("S", "-n 1"), ("S", "-n 3"), ("S", "-n 8 --tiles 27"), ("A", "-n 3")]
)
def test_nas_cg_gives_the_published_eigenvalue(tessel, size, way):
    subprocess.run(
        [sys.executable, EXAMPLES / "nas_cg_matrix.py", size, tessel.directory], check=True
    )
    printed, _ = run(tessel, "nas_cg", way, "--params", "params.json")
    published = {"S": 8.5971775078648, "A": 17.130235054029}
    assert float(printed.split()[-1]) == pytest.approx(published[size], rel=1e-10)


def test_nas_cg_survives_an_exact_solve(tessel):
    np.save(tessel.directory / "A", 2 * np.eye(4))
    printed, _ = run(tessel, "nas_cg", "--interpret", shift=10, sweeps=2)
    assert float(printed.split()[-1]) == 12


@pytest.mark.parametrize("name, sizes", [("wave", dict(ny=6)), ("shots", dict(shots=2))])
def test_waves_need_no_sponge(tessel, name, sizes):
    printed, _ = run(tessel, name, "--interpret", nx=6, nz=6, steps=4, sponge=0, **sizes)
    assert 0 < float(printed.split()[-1]) < np.inf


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


def travel_times(crossing, source):
    times = np.full(crossing.shape, np.inf)
    times[source] = 0
    for _ in range(crossing.size):
        around = np.pad(times, 1, constant_values=np.inf)
        a = np.minimum(around[:-2, 1:-1], around[2:, 1:-1])
        b = np.minimum(around[1:-1, :-2], around[1:-1, 2:])
        with np.errstate(invalid="ignore"):
            both = (a + b + np.sqrt(2 * crossing**2 - (a - b) ** 2)) / 2
            one = np.minimum(a, b) + crossing
            times = np.minimum(times, np.where(abs(a - b) < crossing, both, one))
    return times


@WAYS
def test_eikonal_times_bend_round_a_slow_body(tessel, way):
    z, x = np.indices((23, 37))
    velocity = np.float32(1500 + 50 * z - 1200 * np.exp(-((z - 9) ** 2 + (x - 18) ** 2) / 20))
    np.save(tessel.directory / "velocity", velocity)
    np.save(tessel.directory / "stations", [(0, 36), (22, 5), (3, 2)])
    _, out = run(tessel, "eikonal", way, source="(3, 2)")
    expected = travel_times(10 / np.float64(velocity), (3, 2))
    np.testing.assert_allclose(out["times"], expected, atol=1e-8)
    np.testing.assert_allclose(out["picks"], [expected[0, 36], expected[22, 5], 0], atol=1e-8)


def test_travel_times_find_a_smooth_earth(tessel):
    def earth(x, y):
        return 1 + 0.05 * np.sin(x / 5) * np.cos(y / 6)

    stations = np.random.default_rng(1).uniform(2, 28, (24, 2))
    a, b = np.nonzero(np.linalg.norm(stations[:, None] - stations, axis=2) > 5)
    path = np.linspace(stations[a], stations[b], 50)
    picks = earth(path[..., 0], path[..., 1]).mean(0) * np.linalg.norm(stations[a] - stations[b], axis=1)
    for name, values in dict(sources=stations, source_of=a, receivers=stations[b], picks=picks).items():
        np.save(tessel.directory / name, values)
    _, out = run(tessel, "travel_times", "-n 3 --job job", n=31, passes=3, inner=400, smoothing=5, samples=2)
    slowness, coverage = travel_times_twin.invert(stations, a, stations[b], picks, n=31, passes=3, smoothing=5)
    np.testing.assert_allclose(out["slowness"], slowness, atol=1e-5)
    np.testing.assert_allclose(out["coverage"], coverage, atol=1e-3)
    x, y = np.mgrid[9:22, 9:22]
    assert np.linalg.norm(out["slowness"][x, y] - earth(x, y)) < 0.5 * np.linalg.norm(earth(x, y) - 1)
    assert out["coverage"].sum() == pytest.approx(picks.sum(), rel=0.05)
    assert_drawn(tessel, out["slowness"], out["coverage"], out["recovered"], out["spread"])


def test_eikonal_ends_when_the_front_can_reach_no_more(tessel):
    velocity = np.full((23, 37), 1500, np.float32)
    velocity[:, 30] = 0
    np.save(tessel.directory / "velocity", velocity)
    np.save(tessel.directory / "stations", [(3, 12), (3, 36)])
    printed, out = run(tessel, "eikonal", "--interpret", source="(3, 2)")
    np.testing.assert_allclose(out["picks"], [100 / 1500, np.inf])
    assert "sweep 100" not in printed


def fista(A, b, weight, steps):
    v = np.ones(A.shape[1])
    for _ in range(20):
        v = A.T @ (A @ v)
        largest = np.linalg.norm(v)
        v /= largest
    step, t = 1 / (1.05 * largest), 1
    x = ahead = np.zeros_like(v)
    for _ in range(steps):
        y = ahead - step * (A.T @ (A @ ahead - b))
        next_x = np.sign(y) * np.maximum(abs(y) - step * weight, 0)
        next_t = (1 + np.sqrt(1 + 4 * t**2)) / 2
        x, t, ahead = next_x, next_t, next_x + (t - 1) / next_t * (next_x - x)
    return x


@WAYS
def test_sparse_inversion_and_its_residuals_by_station(tessel, way):
    random = np.random.default_rng(5)
    G = random.random((90, 40)) * (random.random((90, 40)) < 0.1)
    G[11] = G[:, 7] = 0
    d = G @ (random.random(40) < 0.2) + 0.01 * random.normal(size=90)
    station = random.integers(0, 4, 90)
    scipy.sparse.save_npz(tessel.directory / "G", scipy.sparse.csr_matrix(G))
    np.save(tessel.directory / "d", d)
    np.save(tessel.directory / "station", station)
    _, out = run(tessel, "sparse_inversion", way, steps=60)

    def lengths(matrix, axis):
        found = np.linalg.norm(matrix, axis=axis)
        return np.where(found > 0, found, 1)

    row = lengths(G, 1)
    column = lengths(G / row[:, None], 0)
    A, b = G / row[:, None] / column, d / row
    x = fista(A, b, 0.01, 60)
    np.testing.assert_allclose(out["model"], x / column, atol=1e-10)
    for s in range(4):
        e = (b - A @ x)[station == s]
        assert out["spread"][s].tolist() == pytest.approx((e.mean(), e.var()))
        assert out["drift"][s] == pytest.approx((np.diff(e) ** 2).sum() / (e**2).sum())


def invert_sparsely(tessel, G, d, **parameters):
    for name, array in dict(G=G, d=d, station=np.arange(len(d)) % 2).items():
        np.save(tessel.directory / name, array)
    return run(tessel, "sparse_inversion", "--interpret", **parameters)[1]["model"]


@pytest.mark.parametrize("own", [1, 2])
def test_sparse_inversion_of_differences(tessel, own):
    """A flat model is an eigenvector here, of the least eigenvalue."""
    G = own * np.eye(12) - np.roll(np.eye(12), 1, axis=1)
    np.testing.assert_allclose(invert_sparsely(tessel, G, G[:, 4]), np.eye(12)[4], atol=0.02)


def test_sparse_inversion_keeps_the_step_of_a_flat_start_that_is_nearly_right(tessel):
    """The least eigenvalue is within 5% of the largest, and three steps are too few to hide their length."""
    G = (np.eye(12) - 0.01 * np.roll(np.eye(12), 1, axis=1)) / np.hypot(1, 0.01)
    np.testing.assert_allclose(invert_sparsely(tessel, G, G[:, 4], steps=3), fista(G, G[:, 4], 0.01, 3), atol=1e-12)


def test_sparse_inversion_of_rays_that_cross_no_cell(tessel):
    assert invert_sparsely(tessel, np.zeros((4, 3)), np.ones(4)).tolist() == [0, 0, 0]


@WAYS
@pytest.mark.parametrize("steps", [20, 300])
def test_each_damping_value_gives_its_own_least_squares_model(tessel, way, steps):
    random = np.random.default_rng(3)
    A, t = random.random((60, 12)) * (random.random((60, 12)) < 0.25), random.normal(size=60)
    scipy.sparse.save_npz(tessel.directory / "A", scipy.sparse.csr_matrix(A))
    np.save(tessel.directory / "t", t)
    _, out = run(tessel, "damping_sweep", way, steps=steps)
    np.testing.assert_allclose(out["damping"], np.geomspace(0.01, 10, 8))
    for damping, model, misfit in zip(out["damping"], out["models"], out["misfit"]):
        np.testing.assert_allclose(model, np.linalg.solve(A.T @ A + damping**2 * np.eye(12), A.T @ t), atol=1e-9)
        assert misfit == pytest.approx(np.linalg.norm(t - A @ model))


@pytest.mark.parametrize("unit", [2.0**-570, 2.0**570])
def test_damping_sweep_takes_data_of_any_size(tessel, unit):
    random = np.random.default_rng(0)
    np.save(tessel.directory / "A", random.random((9, 4)))
    t, outputs = random.normal(size=9), []
    for scale in (1, unit):
        np.save(tessel.directory / "t", scale * t)
        outputs.append(run(tessel, "damping_sweep", "--interpret", steps=10)[1])
    for name in ("models", "misfit", "length"):
        np.testing.assert_allclose(outputs[1][name] / unit, outputs[0][name], rtol=1e-6)


@pytest.mark.parametrize("rays", [6, 40])
def test_tomography_without_damping_stays_out_of_the_null_space(tessel, rays):
    random = np.random.default_rng(0)
    A, t = random.random((rays, 5)) @ random.random((5, 27)), random.normal(size=rays)
    np.save(tessel.directory / "A", A)
    np.save(tessel.directory / "t", t)
    sizes = dict(nx=3, ny=3, nz=3, histogram_low=-1, histogram_high=1, outer=3)
    _, out = run(tessel, "tomography", "-n 2", damping=0, smoothing=0, scale=1e9, **sizes)
    np.testing.assert_allclose(out["model"].ravel(), np.linalg.lstsq(A, t, rcond=1e-10)[0], atol=1e-8)


@WAYS
def test_shots_side_by_side_are_the_shots_one_at_a_time(tessel, way):
    shots, nx, nz, steps, sponge = 3, 18, 12, 70, 4
    _, out = run(tessel, "shots", way, shots=shots, nx=nx, nz=nz, steps=steps, sponge=sponge)
    i, k = np.indices((nx, nz))
    courant = (np.where(k < nz / 2 + i / 10, 1500, 2500) * 0.001 / 10) ** 2
    edge = np.minimum.reduce([i, nx - 1 - i, nz - 1 - k])
    damping = np.exp(-((0.3 * np.maximum(sponge - edge, 0) / sponge) ** 2))
    for s in range(shots):
        before = u = np.zeros((nx, nz))
        for step in range(steps):
            before, u = u, damping * (2 * u - damping * before + courant * scipy.ndimage.laplace(u, mode="constant"))
            phase = (np.pi * (15 * step * 0.001 - 1)) ** 2
            u[(2 * s + 1) * nx // (2 * shots), 2] += (1 - 2 * phase) * np.exp(-phase)
            np.testing.assert_allclose(out["gathers"][step, s], u[:, 1], atol=2e-4)


@WAYS
def test_bent_rays_give_what_scipy_does_with_the_same_tracer(tessel, way):
    library = tessel.directory / "libbent_rays.so"
    subprocess.run(["gfortran", "-O2", "-frecursive", "-shared", "-fPIC", "-o", library, EXAMPLES / "bent_rays.f90"],
                   check=True, cwd=tessel.directory)
    tessel.environment["LD_LIBRARY_PATH"] = str(tessel.directory)
    nx, nz, stations = 9, 12, 7
    _, out = run(tessel, "bent_rays", way, nx=nx, nz=nz, stations=stations, outer=3, inner=5, damping=1)

    def operator(slowness):
        A, positions, lengths = np.zeros((stations**2, nx * nz)), np.zeros(999, np.int64), np.zeros(999)
        depths = (np.arange(stations) + 0.5) / stations * nz
        for row, (near, far) in zip(A, itertools.product(depths, depths)):
            arguments = [np.array([0, near]), np.array([nx, far]), slowness, nx, nz, positions, lengths, 999]
            count = ctypes.CDLL(library).trace_ray(*(ctypes.c_int64(one) if type(one) is int else one.ctypes for one in arguments))
            np.add.at(row, positions[:count], lengths[:count])
        return A

    i, k = np.indices((nx, nz)).reshape(2, -1)
    slowness = 1 / (1 + 0.4 * k / nz)
    truth = slowness * (1 + 0.12 * np.exp(-30 * ((i / nx - 0.5) ** 2 + (k / nz - 0.45) ** 2)))
    picks, patterns = operator(truth) @ truth, set()
    for _ in range(3):
        A = operator(slowness)
        patterns.add((A != 0).tobytes())
        slowness = slowness + scipy.sparse.linalg.lsqr(A, picks - A @ slowness, 1, 0, 0, iter_lim=5)[0]
    assert len(patterns) == 3
    np.testing.assert_allclose(out["slowness"].ravel(), slowness, rtol=1e-9)


@pytest.mark.parametrize("name", ["eikonal", "sparse_inversion"])
def test_declared_reductions_keep_their_laws(tessel, name):
    tessel("check", EXAMPLES / f"{name}.tsl", "--laws")


def elastic_shot(lame, mu, rho, receivers, steps):
    def ahead(a, axis):
        return np.diff(a, axis=axis, append=0)

    def behind(a, axis):
        return np.diff(a, axis=axis, prepend=0)

    c = 0.001 / 10
    vx, vz, sxx, szz, sxz = np.zeros((5, *rho.shape))
    traces = []
    for step in range(steps):
        vx += c / rho * (ahead(sxx, 1) + behind(sxz, 0))
        vz += c / rho * (behind(sxz, 1) + ahead(szz, 0))
        phase = (np.pi * (15 * step * 0.001 - 1.2)) ** 2
        vz[5, 12] += (1 - 2 * phase) * np.exp(-phase)
        traces.append(vz[tuple(receivers.T)])
        xx, zz = behind(vx, 1), behind(vz, 0)
        sxx += c * ((lame + 2 * mu) * xx + lame * zz)
        szz += c * (lame * xx + (lame + 2 * mu) * zz)
        sxz += c * mu * (ahead(vx, 0) + ahead(vz, 1))
    return np.array(traces)


@WAYS
def test_the_elastic_gradient_agrees_with_finite_differences(tessel, way):
    random = np.random.default_rng(1)
    vp, vs, rho = (mean * random.uniform(0.9, 1.1, (18, 24)) for mean in (3000, 1600, 2200))
    receivers = np.array([(2, 3), (2, 20), (15, 9), (2, 3)])
    lame, mu = rho * (vp**2 - 2 * vs**2), rho * vs**2
    observed = elastic_shot(1.1 * lame, 0.9 * mu, rho, receivers, 150)
    np.save(tessel.directory / "observed.npy", observed)
    with h5py.File(tessel.directory / "model.h5", "w") as file:
        file.update(vp=vp, vs=vs, rho=rho, receivers=receivers)
    _, found = run(tessel, "elastic_gradient", way, source="(5,12)")

    def misfit(lame, mu):
        return 0.5 * ((elastic_shot(lame, mu, rho, receivers, 150) - observed) ** 2).sum()

    np.testing.assert_allclose(found["synthetic"], elastic_shot(lame, mu, rho, receivers, 150), atol=1e-12)
    nudge = 1e5 * random.normal(size=rho.shape)
    for name, (a, b) in {"lambda_gradient": (nudge, 0), "mu_gradient": (0, nudge)}.items():
        slope = (misfit(lame + a, mu + b) - misfit(lame - a, mu - b)) / 2
        assert (found[name] * nudge).sum() == pytest.approx(slope, rel=1e-6)


def acoustic_shot(vp, s, steps, dt, frequency):
    before = u = np.zeros(vp.shape)
    for step in range(steps):
        before, u = u, 2 * u - before + (vp * dt / 0.03) ** 2 * scipy.ndimage.laplace(u, mode="constant")
        phase = (np.pi * (frequency * step * dt - 1.2)) ** 2
        u[30 + 25 * s, 32] += (1 - 2 * phase) * np.exp(-phase)
        yield u[:, 32]


def test_waveform_inversion_fits_its_data(tessel):
    sizes = dict(steps=150, dt=0.004, frequency=8)
    i, k = np.indices((70, 44))
    truth = 2 + 0.2 * np.exp(-((i - 42) ** 2 + (k - 30) ** 2) / 30)
    start = np.full(truth.shape, 2.0)

    def survey(vp):
        return np.array([list(acoustic_shot(vp, s, **sizes)) for s in range(2)])

    observed = survey(truth)
    np.save(tessel.directory / "start", np.float32(start))
    np.save(tessel.directory / "observed", np.float32(observed))
    _, out = run(tessel, "waveform_inversion", "-n 2 --job job", shots=2, **sizes)
    assert np.linalg.norm(survey(out["vp"]) - observed) < 0.1 * np.linalg.norm(survey(start) - observed)
    assert_drawn(tessel, out["vp"])


def test_a_derived_gradient_finds_the_lens(tessel):
    _, out = run(tessel, "derived_gradient", "-n 2", n=40, steps=160, shots=4)
    assert np.linalg.norm(out["vp"] - out["truth"]) < 0.3 * np.linalg.norm(2 - out["truth"])


@WAYS
def test_the_chains_find_the_gaussian_posterior(tessel, way):
    _, out = run(tessel, "posterior", way, n=4)
    variance = 1 / (1 / 0.2**2 + 1 / 0.5**2)
    mean = variance * (out["measured"] / 0.2**2 + 3 / 0.5**2)
    np.testing.assert_allclose(out["speed"], mean, atol=0.03)
    np.testing.assert_allclose(out["uncertainty"], np.sqrt(variance), rtol=0.1)
    np.testing.assert_allclose(out["least_misfit"], (out["measured"] - 3) ** 2 / (0.2**2 + 0.5**2) / 2, atol=1e-4)
    assert (out["marginal"].sum(axis=2) == 5000).all()
    np.testing.assert_allclose(out["marginal"] @ np.linspace(2.05, 3.95, 20) / 5000, out["speed"], atol=0.005)
