"""Reductions by key into tables with about as many keys as elements, against NumPy.

Such a table may turn out to be crowded while it is filled; counts travel as tallies; and a tile's neighbours add a
few keys to its own. TESSEL_KEYED_TABLES=0..200 gives other seeds.
"""

import os
import random

import numpy as np
import pytest
from compare import QUICK_COMPILER

SEEDS = range(*map(int, os.environ.get("TESSEL_KEYED_TABLES", "0..8").split("..")))
PROGRAM = """region R = [0..?]; param keys = 1
region K = [0..keys]; region C = [0..20]
input key: dense [R] int
reduction signs(x: int) commutative {
  state { below, above: int }
  accumulate { below += int(x < 0); above += int(x > 0) }
  combine(right) { below += right.below; above += right.above }
  finalize { return 1000000 * below + above }
}
reduction from_seven(x: int) commutative {
  state { n: int }
  identity { n = 7 }
  accumulate { n += int(x > 0) }
  combine(right) { n += right.n - 7 }
}
reduction digest(x: int) noncommutative {
  state { hash, scale: int }
  identity { scale = 1 }
  accumulate { hash = hash * 31 + x; scale *= 31 }
  combine(right) { hash = hash * right.scale + right.hash; scale *= right.scale }
  finalize { return hash }
}
var x: [R] int; var counted, masked, signed, seven, hashed: dense [K] int; var summed, some: dense [K] f64
var rows: dense [K, C] int
[i in R] x = i * i % 7 - 3
iterate trip in 0..2 {
  [K] counted = count[R per key](true)
  [i in R] x += 0 * max(counted)
  [K] masked = count[i in R where x > -3 per key](i % 2 == 0)
  [K] signed = signs[R per key](x)
  [K] seven = from_seven[R per key](x)
  [K] hashed = digest[R per key](x)
  [i in R] x += 0 * max(hashed)
  [K] summed = sum[R per key](x / 3)
  [i in R] x += int(0 * max(summed))
  [K] some = sum[R where x > -3 per key](x / 3)
  [K, C] rows = count[i in R, j in C per (key[i], j)](x[i] < j - 3)
}
output counted, masked, signed, seven, hashed, summed, some, rows
"""


def keys_of(pattern, n, keys, picks):
    scattered, ordered = picks.integers(keys, size=n), np.arange(n) * keys // n
    return [
        scattered,
        np.clip(ordered + picks.integers(-9, 10, size=n), 0, keys - 1),
        np.where(np.arange(n) % 3000 < 2500, scattered, scattered[np.arange(n) // 200]),  # With long runs.
        (keys * picks.random(n) ** 5).astype(int),
    ][pattern]


def expected(key, keys):
    place = np.arange(len(key))
    x = place * place % 7 - 3

    def total(terms):
        return np.bincount(key, terms, keys)

    hashed = [0] * keys
    for k, value in zip(key.tolist(), x.tolist()):
        hashed[k] = (hashed[k] * 31 + value) % 2**64
    return {
        "counted": total(None),
        "masked": total((x > -3) & (place % 2 == 0)),
        "signed": 1000000 * total(x < 0) + total(x > 0),
        "seven": 7 + total(x > 0),
        "hashed": np.array(hashed, np.uint64).view(np.int64),
        "summed": total(x / 3),
        "some": total((x > -3) * x / 3),
        "rows": np.stack([total(x < j - 3) for j in range(20)], axis=1),
    }


@pytest.mark.parametrize("seed", SEEDS)
def test_a_roomy_table_gives_numpys_totals(tessel, seed):
    dice, path = random.Random(seed), tessel.write(PROGRAM)
    n, tiles = dice.choice([900, 20011, 60000]), dice.choice([1, 2, 3, 5])
    keys = max(1, int(n * dice.choice([0.02, 0.3, 0.7, 1.5])))
    key = keys_of(seed % 4, n, keys, np.random.default_rng(seed))
    np.save(tessel.directory / "key.npy", key)

    def run(*options, **environment):
        tessel("run", path, f"--set=keys={keys}", "--tiles", tiles, "--output", "results", *options, env=environment)
        return {file.stem: np.load(file) for file in (tessel.directory / "results").glob("*.npy")}

    found = run("-n", min(tiles, 3))
    unfused = run("-n", 1, "--no-fusion", TESSEL_CXX=QUICK_COMPILER)
    in_full_words = run("-n", min(tiles, 2), TESSEL_LOW_THRESHOLDS="1", TESSEL_CXX=QUICK_COMPILER)
    for name, meant in expected(key, keys).items():
        for results in found, in_full_words:
            assert np.allclose(results[name], meant) if name in ("summed", "some") else np.array_equal(results[name], meant), name
        assert found[name].tobytes() == unfused[name].tobytes(), name
