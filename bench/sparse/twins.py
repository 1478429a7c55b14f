"""The programs of solvers/ as one would write them with SciPy.

Each is a generator that does a trip for each item, and yields what computes the printed number.
"""

import numpy as np
from numpy.linalg import norm


def with_values(A, values):
    return type(A)((values, A.indices, A.indptr), A.shape)


def rows_of(A):
    return np.repeat(np.arange(A.shape[0]), np.diff(A.indptr))


def by_row(operation, A, values):
    """No row is empty."""
    return operation.reduceat(values, A.indptr[:-1])


def product(A):
    x = np.ones(A.shape[0])
    while True:
        x = 0.5 + 0.05 * (A @ x)
        yield lambda: norm(x)


def pagerank(A):
    rank, degree = np.ones(A.shape[0]), A.sum(1).A1
    while True:
        rank = 0.15 + 0.85 * (A.T @ (rank / degree))
        yield lambda: norm(rank)


def jacobi(A):
    x, diagonal = np.zeros(A.shape[0]), A.diagonal() + 20
    rest = with_values(A, A.data * (A.indices != rows_of(A)))
    while True:
        x = (1 - rest @ x) / diagonal
        yield lambda: norm(x)


def sirt(A):
    x, rows, columns = np.zeros(A.shape[0]), abs(A).sum(1).A1, abs(A).sum(0).A1
    while True:
        x += A.T @ ((1 - A @ x) / rows) / columns
        yield lambda: norm(x)


def shortest_paths(A):
    distance = np.full(A.shape[0], 1000.0)
    distance[0] = 0
    while True:
        distance = np.minimum(distance, by_row(np.minimum, A, A.data + distance[A.indices]))
        yield lambda: norm(distance)


def components(A):
    label, transposed = np.arange(A.shape[0]), A.T.tocsr()
    while True:
        label = by_row(np.minimum, transposed, label[transposed.indices])
        yield label.sum


def row_statistics(A):
    scale = np.ones(A.shape[0])
    while True:
        scaled = A.data * scale[A.indices]
        scale = np.maximum(0, by_row(np.maximum, A, scaled)) / np.sqrt(by_row(np.add, A, scaled**2))
        yield lambda: norm(scale)


def block(A, first_period):
    return 1.0 + np.arange(A.shape[0])[:, None] % (np.arange(8) + first_period)


def block_iteration(A):
    X = block(A, 2)
    while True:
        X = A @ X
        length = np.sqrt(np.einsum("ik,ik->k", X, X))
        X /= length
        yield lambda: norm(length)


def sinkhorn(A):
    B, ones = A.copy(), np.ones(A.shape[0])
    while True:
        B.data /= np.repeat(B @ ones, np.diff(B.indptr))
        B.data /= (B.T @ ones)[B.indices]
        yield lambda: norm(B.data)


def attention(A):
    x, rows = np.ones(A.shape[0]), rows_of(A)
    while True:
        weight = with_values(A, 1 / (1 + (A.data - x[rows] * x[A.indices]) ** 2))
        x = weight @ x / (by_row(np.add, A, weight.data) + 1)
        yield lambda: norm(x)


def factorisation(A):
    W, H, rows = block(A, 2), block(A, 3), rows_of(A)
    while True:
        ratio = with_values(A, A.data / np.einsum("ek,ek->e", W.take(rows, 0), H.take(A.indices, 0)))
        W *= ratio @ H / H.sum(0)
        H *= ratio.T @ W / W.sum(0)
        yield lambda: norm(W)


def pruning(A):
    B, x = A.copy(), np.ones(A.shape[0])
    while True:
        B.data = np.where(B.data > 0.01, 0.99 * B.data, 0)
        B.eliminate_zeros()
        x = 0.5 + 0.05 * (B @ x)
        yield lambda: norm(x)


def aggregation(A):
    x, group = np.ones(A.shape[0]), np.arange(A.shape[0]) // 4
    while True:
        x = 0.5 + 0.01 * np.bincount(group, A @ x, A.shape[0])
        yield lambda: norm(x)


def triangles(A):
    total = 0
    while True:
        total += A.multiply(A @ A).sum()
        yield lambda: total


def square(A):
    while True:
        C = A @ A
        yield lambda: norm(C.data)
