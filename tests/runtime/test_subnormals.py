"""After `flush subnormals`, no value is subnormal, wherever it comes from and whoever computes it."""

import numpy as np
import pytest
import scipy.sparse

WAYS = [
    ("--interpret",),
    ("-n", 1),
    ("-n", 3, "--tiles", 7, "--threads", 2),
    ("-n", 2, "--no-fusion"),
    ("-n", 2, "--simulate-machines", 2, "--job", "job"),
]


def flushed(values):
    return np.where(abs(values) < np.finfo(values.dtype).tiny, values * 0, values)


def run(tessel, text, *options):
    return tessel("run", tessel.write(text), "--output", "out", *options).stdout.split()


@pytest.mark.parametrize("way", WAYS, ids=str)
@pytest.mark.parametrize("mode", ["kept", "declared", "option"])
def test_every_source_of_a_number(tessel, way, mode):
    sizes = np.float32([1e-40, -1e-40, 1e-30, -1e-20, 1]).repeat(3000)
    np.save(tessel.directory / "a.npy", sizes)
    scipy.sparse.save_npz(tessel.directory / "A.npz", scipy.sparse.diags([[1e-310, 1e-300] * 20], [0]).tocsr())
    text = """
    param given: (f32, f64)
    region Line = [0..15000]
    region Rows = [0..40]
    input a: [Line] f32
    input A: sparse [Rows, Rows] f64
    var small, product, difference: [Rows] f64
    [i in Rows] small = 1e-15
    [i in Rows] product = sum[j in Rows](A[i, j] * small[j])
    [i in Rows] difference = if i == 0 then 3e-308 else if i == 39 then -2.5e-308 else 0
    let named = 1e-300
    output copy = a, square = a * a, same = a * 1, product, matrix = A
    print 1e-310, given.0, given.1, named * 1e-10, f32(named * 1e260), exp(-720.0), sum(difference)
    """
    options = ["--set", "given=(1e-40, -1e-310)", *way] + ["--flush-subnormals"] * (mode == "option")
    printed = run(tessel, "flush subnormals" * (mode == "declared") + text, *options)
    if mode == "kept":
        assert 0 not in map(float, printed)
    else:
        assert printed == ["0", "0", "-0", "0", "0", "0", "0"]

    settle = flushed if mode != "kept" else lambda values: values
    a, diagonal = settle(sizes), settle(np.array([1e-310, 1e-300] * 20))
    wanted = {"copy": a, "square": a * a, "same": a, "product": diagonal * 1e-15, "matrix": np.diag(diagonal)}
    for name, values in wanted.items():
        assert np.load(tessel.directory / "out" / f"{name}.npy").tobytes() == settle(values).tobytes(), name


@pytest.mark.parametrize("way", WAYS, ids=str)
def test_the_front_of_a_pulse_has_numpys_bits(tessel, way):
    text = """
    flush subnormals
    var u: [0..9000] f32 border 0
    [i in 0..9000 by 100] u = 1
    iterate step in 0..30 { u = 0.5 * u + 0.001 * (u@-1 + u@1) }
    output u
    """
    run(tessel, text, *way)
    u = np.float32(np.arange(9000) % 100 == 0)
    for _ in range(30):
        padded = np.pad(u, 1)
        u = flushed(np.float32(0.5) * u) + flushed(np.float32(0.001) * (padded[:-2] + padded[2:]))
    assert 0 in u and np.load(tessel.directory / "out" / "u.npy").tobytes() == u.tobytes()


def test_the_mode_is_not_for_part_of_a_program(tessel):
    message = tessel("check", tessel.write("if true { flush subnormals }"), status=1).stderr
    assert "in a whole program" in message
