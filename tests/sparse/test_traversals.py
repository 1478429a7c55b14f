"""What a traversal sends between machines, and that the machines decide no bit of its results."""

import subprocess

import numpy as np
import pytest
import scipy.sparse as sparse

from support import files_in

SIZE = 4096
DECLARATIONS = """
param trips: int
region Line = [0..?]
input A: [Line, Line] f64
var x, y: [Line] f64
[i in Line] x = sin(f64(i))
"""


# Runs a command on a loopback of its own, and then prints the kernel's counts for it.
COUNTING = ["unshare", "--map-root-user", "--net", "sh", "-c", 'ip link set lo up && "$@" && grep lo: /proc/net/dev', "-"]


def network_bytes_a_trip(tessel, statement, processes, machines):
    """With the packets' headers, and whatever the nodes say meanwhile."""
    if subprocess.run([*COUNTING, "true"], capture_output=True).returncode != 0:
        pytest.skip("needs a network namespace")
    program = tessel.write(f"{DECLARATIONS} iterate trip in 0..trips {{\n {statement}\n x = y + 1 }}\n print sum(x)")
    totals = []
    for trips in (2, 102):
        printed = tessel("run", program, "--input", ".", "--set", f"trips={trips}", "-n", processes, "--tiles", processes,
                         "--simulate-machines", machines, "--checkpoint", "off", prefix=COUNTING).stdout
        totals.append(int(printed.split("lo:")[1].split()[0]))
    return (totals[1] - totals[0]) / 100


@pytest.mark.parametrize("statement, processes, machines, copies", [
    # Every tile wants nearly all of x, and each machine gets what it does not own.
    ("[i in Line] y = min[j in Line where A[i, j] != 0](A[i, j] + x[j])", 8, 2, 1),
    ("[i in Line] y = min[j in Line where A[i, j] != 0](A[i, j] + x[j])", 9, 3, 2),
    # Every tile has a state for nearly all of y, and a machine's four tiles are one node of the tree.
    ("[j in Line] y = max[i in Line where A[i, j] != 0](A[i, j] + x[i])", 8, 2, 1),
])
def test_an_element_crosses_to_a_machine_once(tessel, statement, processes, machines, copies):
    columns = np.random.default_rng(1).random((SIZE, SIZE)).argsort()[:, :40]
    matrix = sparse.csr_matrix((np.ones(columns.size), columns.ravel(), np.arange(SIZE + 1) * 40))
    sparse.save_npz(tessel.directory / "A.npz", matrix)
    needed = 8 * SIZE * copies
    assert 0.95 * needed <= network_bytes_a_trip(tessel, statement, processes, machines) <= 1.3 * needed


PROGRAM = """
param n: int
region Line = [0..n]
region Twice = [0..2 * n + 9]
region Few = [0..3]
input A: [Line, Line] f64
var M: [Line, Line] f64
var x, rows, columns, spread: [Line] f64
var hashes: [Line] int
var keep: [Line] bool
var long: [Twice] f64
var P, Q, R: [Line, Few] f64

reduction digest(v: int) {
  state { hash, scale: int }
  identity { hash = 0; scale = 1 }
  accumulate { hash = hash * 31 + v; scale *= 31 }
  combine(right) { hash = hash * right.scale + right.hash; scale *= right.scale }
  finalize { return hash }
}

iterate trip in 0..3 {
  [i in Line] x = sin(f64(i + trip))
  [i in Line] keep = (i + trip) % 3 != 0
  [i in Twice] long = cos(f64(i + trip))
  [i in Line, k in Few] P = x[i] + k
  let stride = 2 - trip  // At 0, a table has one element many times.
  [i in Line, j in Line] M = A * (x[j] + long[stride * j + 5] + long[i + 9])
  [i in Line] rows = sum[j in Line where keep[j]](abs(M[i, j]) * x[j] * x[i])
  [j in Line] columns = sum[i in Line where keep[i]](abs(M[i, j]) * x[i])
  [j in Line] spread = variance[i in Line](M[i, j])
  [j in Line] hashes = digest[i in Line where A[i, j] != 0](i)
  [i in Line, k in Few] Q = sum[j in Line](M[i, j] * P[j, k])
  [j in Line, k in Few] R = sum[i in Line](M[i, j] * P[i, k])
  print sum[i in Line, j in Line](abs(M[i, j]) * x[j])
}
output rows, columns, spread, hashes, Q, R
"""


def test_results_are_right_and_the_same_on_any_machines(tessel):
    """Most rows are a band's, and can run while messages travel. The others join all the tiles."""
    n = 30_000
    matrix = sparse.diags([1.0 + k % 4 for k in range(11)], range(-5, 6), (n, n), "lil")
    joining = np.flatnonzero(np.arange(n) % 2500 < 300)
    matrix[n // 3, ::3], matrix[joining, 7] = 2, 3
    matrix[joining, 599 * np.random.default_rng(1).integers(0, 50, len(joining))] = 5
    A = matrix.tocsr()
    sparse.save_npz(tessel.directory / "A.npz", A)
    program = tessel.write(PROGRAM)
    printed = []
    for number, (processes, machines) in enumerate([(1, 1), (5, 1), (4, 2), (12, 3), (6, 2)]):
        printed.append(tessel("run", program, "--input", ".", "--set", f"n={n}", "--tiles", 12, "-n", processes,
                              "--simulate-machines", machines, "--checkpoint", "off", "--output", f"out{number}").stdout)
        assert printed[-1] == printed[0]
        assert files_in(tessel.directory / f"out{number}") == files_in(tessel.directory / "out0")

    x, keep, long = np.sin(np.arange(n) + 2), (np.arange(n) + 2) % 3 != 0, np.cos(np.arange(2 * n + 9) + 2)
    M, P = A.tocoo(), x[:, None] + np.arange(3)
    M.data = M.data * (x[M.col] + long[5] + long[M.row + 9])
    found = {path.stem: np.load(path) for path in (tessel.directory / "out0").glob("*.npy")}
    expected = {"rows": x * (abs(M) @ (x * keep)), "columns": abs(M).T @ (x * keep), "Q": M @ P, "R": M.T @ P}
    for name, values in expected.items():
        np.testing.assert_allclose(found[name], values, atol=1e-8, err_msg=name)
    for column in (7, 599, n // 2):
        hashed = 0
        for row in sorted(A[:, column].nonzero()[0]):
            hashed = (hashed * 31 + int(row) + 2**63) % 2**64 - 2**63
        assert found["hashes"][column] == hashed
