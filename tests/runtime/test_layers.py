"""An array that a loop goes through a layer at a time is cut as its layers are."""

import pytest

from support import events_in

PROGRAM = """
param n = 64, steps = 300
region Grid = [0..n, 0..n]
var u: [Grid] int
var history: [0..steps, Grid] int
iterate t in 0..steps {
  [(i, j) in Grid] u = (u + i * t + j) % 1000
  [c in Grid] history[t, c] = u
}
iterate t in reverse 0..steps { [c in Grid] u = (3 * u + history[t, c]) % 1009 }
print sum(u), sum(history)
"""


@pytest.mark.parametrize("layout", ["-n 3", "-n 4 --tiles 11"])
def test_keeping_a_history_sends_nothing(tessel, layout):
    tessel("run", tessel.write(PROGRAM), *layout.split(), "--events", "events.jsonl")
    (finished,) = events_in(tessel.directory / "events.jsonl", "finished")
    assert finished["sent_bytes"] < 8 * 64 * 64


@pytest.mark.parametrize("n", [0, 1, 2, 9, 33])
def test_layers_of_any_size_give_the_interpreters_answer(tessel, n):
    command = ["run", tessel.write(PROGRAM), "--set", f"n={n}"]
    assert tessel(*command, "-n", 3, "--tiles", 7).stdout == tessel(*command, "--interpret").stdout


def test_a_log_of_short_rows_stays_cut_between_its_rows(tessel):
    """So that a checkpoint finds only one of its tiles changed. Reading it back then takes messages."""
    tessel("run", tessel.write(PROGRAM), "--set", "n=16", "-n", 3, "--events", "events.jsonl")
    (finished,) = events_in(tessel.directory / "events.jsonl", "finished")
    assert finished["sent_bytes"] > 300 * 16 * 16
