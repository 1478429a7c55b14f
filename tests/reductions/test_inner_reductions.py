"""Reductions inside others, which are computed a block at a time, against NumPy."""

import numpy as np
import pytest

from support import SANITIZED, events_in

PROGRAM = """
param n, m, features: int
region I = [0..n]
region J = [0..m]
region F = [0..features]
reduction hashed(v: int) noncommutative {
  state { hash, power: int }
  identity { power = 1 }
  accumulate { hash = 31 * hash + v; power *= 31 }
  combine(right) { hash = hash * right.power + right.hash; power *= right.power }
  finalize { return hash }
}
var x: [I, F] int
var y: [J, F] int
var nearest, ordered, close, both, shifted, guarded: [I] int
var by_j: [J] int
[i in I, f in F] x = (i * 7 + f * f) % 23
[j in J, f in F] y = (j * j + 3 * f) % 19
[i in I] nearest = min_at[j in J where j != i](sum[f in F]((x[i, f] - y[j, f])^2)).index
[i in I] ordered = hashed[j in J](hashed[f in F where x[i, f] > 2](x[i, f] * y[j, f]))
[i in I] close = count[j in J where any[f in F](x[i, f] == y[j, f])](j % 2 == 0)
[i in I] both = sum[j in J](sum[f in F](x[i, f] * y[j, f]) * count[g in F](x[i, g] < y[j, g]) + j)
[i in I] shifted = sum[j in J](sum[f in F](y[(j + x[i, f]) % m, f])^2)
[i in I] guarded = sum[j in J where j > 0](sum[f in F](x[i, f] div j + y[j - 1, f])^2)
[j in J] by_j = hashed[i in I](sum[f in F](x[i, f] - y[j, f]))
output nearest, ordered, close, both, shifted, guarded, by_j
output pairs = hashed[i in I, j in J where j < i](sum[f in F](x[i, f] * y[j, f]))
"""


def hashed(values, keep=True):
    """Along the last axis."""
    state, keep = np.zeros(values.shape[:-1], int), np.broadcast_to(keep, values.shape)
    with np.errstate(over="ignore"):
        for k in range(values.shape[-1]):
            state = np.where(keep[..., k], 31 * state + values[..., k], state)
    return state


@pytest.mark.parametrize("n, m, features", [(700, 301, 5), (3, 5000, 2), (4100, 9, 7), (40, 30, 0), (5, 4, 900)])
def test_every_placement_agrees_with_numpy(tessel, n, m, features):
    i, j, f = np.ogrid[:n, :m, :features]
    x, y = (i * 7 + f * f) % 23, (j * j + 3 * f) % 19
    row, column = i[..., 0], j[..., 0]
    expected = {
        "nearest": np.where(row != column, ((x - y) ** 2).sum(2), 2**62).argmin(1),
        "ordered": hashed(hashed(x * y, x > 2)),
        "close": ((x == y).any(2) & (column % 2 == 0)).sum(1),
        "both": ((x * y).sum(2) * (x < y).sum(2) + column).sum(1),
        "shifted": (y[0, (j + x) % m, f].sum(2) ** 2).sum(1),
        "guarded": ((x // j[:, 1:] + y[:, :-1]).sum(2) ** 2).sum(1),
        "by_j": hashed((x - y).sum(2).T),
        "pairs": hashed((x * y).sum(2)[column < row]),
    }
    program = tessel.write(PROGRAM)
    sizes = ["--set", f"n={n}", "--set", f"m={m}", "--set", f"features={features}"]
    for options in [["-n", 1], ["-n", 3], ["-n", 2, "--tiles", 37, "--threads", 2]]:
        tessel("run", program, *sizes, *options, "--output", ".")
        for name, values in expected.items():
            np.testing.assert_array_equal(np.load(tessel.directory / f"{name}.npy"), values, f"{name} {options}")


DISTANCES = """
param n = 6000, divisor = 1
var x: [0..n, 0..2] int
var nearest: [0..n] int
[i in 0..n, f in 0..2] x = i * i + f
[i in 0..n] nearest = min[j in 0..n where j != i](sum[f in 0..2](2 * abs(x[i, f] - x[j, f]) div (j * divisor + 1)))
print nearest[0]
"""


def test_the_distances_of_all_pairs_are_never_stored(tessel):
    assert tessel("run", tessel.write(DISTANCES), "-n", 2, "--events", "events").stdout == "2\n"
    assert SANITIZED or events_in(tessel.directory / "events", "finished")[0]["peak_memory_bytes"] < 64e6


def test_a_failure_inside_is_reported_alike_on_any_number_of_processes(tessel):
    program = tessel.write(DISTANCES)
    runs = [tessel("run", program, "--set", "divisor=-1", "-n", n, "--tiles", 6, "-q", status=1) for n in (1, 3)]
    assert "by zero" in runs[0].stderr
    assert runs[0].stderr == runs[1].stderr
