"""In `A * w * u`, a steady `w` goes into a copy of the matrix. Workers that forget all after each trip make no copy."""

import numpy as np
import pytest
import scipy.sparse

from support import events_in

RAYS, CELLS = 900, 20_000


@pytest.fixture(autouse=True)
def as_large(monkeypatch):
    monkeypatch.setenv("TESSEL_LOW_THRESHOLDS", "1")


def program(tessel, change, term="A[i, c] * w[i] * u[i]", mode="", has_hub=False):
    chance = np.random.default_rng(0)
    rays = np.repeat(np.arange(RAYS), 2 if has_hub else 60)
    cells = chance.integers(CELLS, size=rays.size)
    if has_hub:
        cells[::2] = 5
    scipy.sparse.save_npz(tessel.directory / "A.npz", scipy.sparse.csr_matrix((chance.random(rays.size), (rays, cells)), (RAYS, CELLS)))
    return tessel.write(f"""{mode}
        region Rays = [0..sum[0..{RAYS}](1)]   // If its size were foreseen, A would be too wide for an operator.
        region Cells = [0..{CELLS}]
        input A: [Rays, Cells] f64
        var u, w, spare: dense [Rays] f64
        var x: dense [Cells] f64
        [i in Rays] {{ w = random(1, i); spare = random(2, i); u = 1 }}
        iterate k in 0..30 {{
          {change}
          [c in Cells] x = 0.5 * x + sum[i in Rays]({term})
          [i in Rays] u = sin(sum[c in Cells](A[i, c] * x[c]))
        }}
        output x, u""")


def outcome(tessel, path, *options, env=None):
    (tessel.directory / "events").unlink(missing_ok=True)
    tessel("run", path, "--tiles", 4, "--checkpoint", "off", "--events", "events", "--output", "out", *options, env=env or {})
    return [(tessel.directory / "out" / name).read_bytes() for name in ("x.npy", "u.npy")]


@pytest.mark.parametrize("change, more", [
    ("if k % 7 == 6 { [Rays] w = 1 / (1 + u * u) }", {}),
    ("if k % 7 == 6 { [Rays] w = 1 / (1 + u * u) }", {"has_hub": True}),
    ("if k == 9 { w[17] = 4 }", {"term": "u[i] * (w[i] * A[i, c])"}),
    ("if k % 5 == 0 { (w, spare) = (spare, w) }", {}),
    ("[Rays] w *= 0.9", {}),
    ("", {"term": "A[i, c] * u[i] * w[i]"}),
    ("if k == 0 { [Rays] w *= 1e-307 }\n[Rays] u *= 1e300", {"mode": "flush subnormals"}),
    ("if k == 0 { w[3] = inf }\n[Rays] u = 1\n[Cells] x = 0", {}),
])
def test_no_bit_depends_on_the_copy(tessel, change, more):
    path = program(tessel, change, **more)
    meant = outcome(tessel, path, "-n", 1, env={"TESSEL_FORGET": "1"})
    assert outcome(tessel, path, "-n", 1) == meant
    assert outcome(tessel, path, "-n", 3, "--simulate-machines", 2) == meant


def test_steady_weights_do_not_travel(tessel):
    sent = []
    for change in "", "[Rays] w *= 0.9":
        outcome(tessel, program(tessel, change), "-n", 4)
        sent.append(events_in(tessel.directory / "events", "finished")[-1]["sent_bytes"])
    assert sent[1] - sent[0] > 20 * 8 * RAYS
