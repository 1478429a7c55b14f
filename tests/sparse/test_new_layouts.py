"""A matrix that the program builds may lay the grid out again."""

import numpy as np

from support import events_in

HEAD = """
param trips = 10, passes = 1
region Grid = [0..96, 0..96, 0..64]
region Rays = [0..10000]
var A: sparse [Rays, Grid] f64
var x: [Grid] f64 border 0
var y: [Rays] f64
fn crowd(corner: int, seed: int) {
  A = 0
  [i in Rays, k in 0..32] A[i, corner + random_int(seed, i, 32), random_int(2, (i, k), 32), k] = 1
}
fn solve() {
  iterate k in 0..trips {
    [i in Rays] y = sum[c in Grid](A[i, c] * x[c])
    [c in Grid] x += 1e-4 * sum[i in Rays](A[i, c] * (1 - y[i]))
  }
}
"""
MODEL = "[c in Grid] x = random(3, c); print sum(x)\n"


def run(tessel, body, **settings):
    words = [word for name, value in settings.items() for word in ("--set", f"{name}={value}")]
    tessel("run", tessel.write(HEAD + body), "-n", 8, "--tiles", 16, *words, "--events", "events", "--output", ".")
    return events_in(tessel.directory / "events", "finished")[-1]


def bytes_a_trip(tessel, body):
    return (run(tessel, body, trips=20)["sent_bytes"] - run(tessel, body, trips=10)["sent_bytes"]) / 10


def test_using_the_grid_first_costs_the_iterations_nothing(tessel):
    product = "[i in Rays] y = sum[c in Grid](A[i, c] * x[c]); print sum(y)\n"
    best = bytes_a_trip(tessel, "crowd(0, 1)\n" + product + MODEL + "solve()")
    assert bytes_a_trip(tessel, MODEL + "crowd(0, 1); solve()") == best


def test_the_layout_follows_a_crowd_that_moves(tessel):
    each = [bytes_a_trip(tessel, f"for pass in 0..2 {{ crowd({corner}, 1); solve() }}") for corner in ("0", "64 * pass")]
    assert each[1] < 1.2 * each[0]


def bytes_a_pass(tessel, corner, arrays):
    """With many arrays on the grid, which a move would send."""
    names = [f"a{k}" for k in range(arrays)]
    body = f"""var {", ".join(names)}: [Grid] f64
    [c in Grid] {{ {"; ".join(f"{name} = random({k}, c)" for k, name in enumerate(names))} }}
    for pass in 0..passes {{ crowd({corner}, pass); solve() }}
    print sum({" * ".join(names)} * x)"""
    return (run(tessel, body, trips=1, passes=8)["sent_bytes"] - run(tessel, body, trips=1, passes=4)["sent_bytes"]) / 4


def test_neither_other_rays_in_the_same_place_nor_a_crowd_that_keeps_moving_moves_the_arrays_in_every_pass(tessel):
    for corner in "0", "64 * (pass % 2)":
        assert bytes_a_pass(tessel, corner, 8) == bytes_a_pass(tessel, corner, 1)


def test_a_small_matrix_leaves_the_layout_to_a_large_one(tessel):
    small = """
    var B: sparse [0..50, Grid] f64
    var z: [0..50] f64
    [i in 0..50, k in 0..64] B[i, 40 + i, i, k] = 1
    iterate k in 0..2 { [i in 0..50] z = sum[c in Grid](B[i, c] * x[c]); x += 1e-9 * sum(z) }
    """
    alone = bytes_a_trip(tessel, "crowd(0, 1); solve(); solve()")
    assert bytes_a_trip(tessel, "crowd(0, 1); solve()" + small + "solve()") == alone


def test_arrays_keep_their_values_and_their_borders(tessel):
    start = np.random.default_rng(1).random((96, 96, 64))
    np.save(tessel.directory / "start.npy", start)
    body = f"""
    var kept, ring: [Grid] f64 border wrap
    var inner: [1..95, 1..95, 1..63] f64
    read kept from "{tessel.directory}/start.npy"
    ring = kept@(1, 0, -1)
    [1..95, 1..95, 1..63] inner = kept
    crowd(0, 1); solve()
    ring += kept@(1, 0, -1)
    output kept, ring, inner"""
    run(tessel, body)
    assert np.array_equal(np.load(tessel.directory / "kept.npy"), start)
    assert np.array_equal(np.load(tessel.directory / "ring.npy"), 2 * np.roll(start, (-1, 1), (0, 2)))
    assert np.array_equal(np.load(tessel.directory / "inner.npy"), start[1:-1, 1:-1, 1:-1])
