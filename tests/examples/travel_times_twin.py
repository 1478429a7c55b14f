"""The passes of examples/travel_times.tsl, in NumPy and SciPy."""

import numpy as np
import scipy.sparse
import scipy.sparse.linalg


def first_arrivals(slowness, sources, h):
    """By Jacobi passes, which have the fixed point of fast sweeping."""
    distance = np.linalg.norm(np.moveaxis(np.indices(slowness.shape), 0, 2) * h - sources[:, None, None], axis=3)
    times, f = np.where(distance < 2 * h, distance * slowness, 1e9), h * slowness
    while True:
        wide = np.pad(times, [(0, 0), (1, 1), (1, 1)], constant_values=1e9)
        a, b = np.minimum(wide[:, :-2, 1:-1], wide[:, 2:, 1:-1]), np.minimum(wide[:, 1:-1, :-2], wide[:, 1:-1, 2:])
        new = np.where(abs(a - b) < f, (a + b + np.sqrt(abs(2 * f**2 - (a - b) ** 2))) / 2, np.minimum(a, b) + f)
        if (new >= times).all():
            return times
        times = np.minimum(times, new)


def ray_lengths(times, sources, source_of, receivers, h):
    n = times.shape[1]
    lengths, p, r = np.zeros((len(receivers), n, n)), receivers, np.arange(len(receivers))
    while len(r):
        s = source_of[r]
        left = np.linalg.norm(p - sources[s], axis=1)
        cell = np.clip((p / h).astype(int), 0, n - 2)
        step, slope = np.minimum(h / 2, left), np.zeros_like(p)
        for corner in np.array([(0, 0), (1, 0), (0, 1), (1, 1)]):
            weights, (i, j) = np.where(corner, p / h - cell, 1 - p / h + cell), (cell + corner).T
            lengths[r, i, j] += step * weights.prod(1)
            slope += times[s, i, j][:, None] * (2 * corner - 1) * weights[:, ::-1]
        slope = np.where(left[:, None] < 3 * h, p - sources[s], slope)
        p = p - step[:, None] * slope / np.linalg.norm(slope, axis=1, keepdims=True)
        p, r = p[left > h / 2], r[left > h / 2]
    return scipy.sparse.csr_matrix(lengths.reshape(len(receivers), -1))


def invert(sources, source_of, receivers, picks, n, passes, smoothing, damping=0.5, width=30):
    """Gives the slowness, and the coverage of the last pass. Each linear system is solved to the end."""
    h = width / (n - 1)
    slowness = np.full((n, n), np.mean(picks / np.linalg.norm(receivers - sources[source_of], axis=1)))
    difference = scipy.sparse.csr_matrix(np.diff(np.eye(n), axis=0))
    laplace = scipy.sparse.kronsum(difference.T @ difference, difference.T @ difference)
    for _ in range(passes):
        A = ray_lengths(first_arrivals(slowness, sources, h), sources, source_of, receivers, h)
        residual = np.concatenate([picks - A @ slowness.ravel(), np.zeros(n * n)])
        change = scipy.sparse.linalg.lsqr(scipy.sparse.vstack([A, smoothing * laplace]), residual, damping, 1e-12, 1e-12)[0]
        slowness = np.clip(slowness + change.reshape(n, n), 0.3, 3)
    return slowness, np.asarray(A.sum(0)).reshape(n, n)
