"""A trial that `--set` makes short needs no room for what its tunable's default would store."""

import pytest


@pytest.mark.parametrize("tunable, setting, loop", [
    ("seconds = 1000.0", "seconds=0.0025", "let last = int(1000 * seconds); iterate k in 0..last { ROW }"),
    ("first = 0", "first=999998", "iterate k in first..1_000_000 { ROW }"),
    ("every = 1", "every=500000", "fn fill(step: int) { for k in (0..1_000_000) by step { ROW } }; fill(every)"),
    ("whole = true", "whole=false", "if whole { for k in 0..1_000_000 { ROW } } else { for k in 0..2 { ROW } }")])
def test_two_rows_of_a_vast_history(tessel, tunable, setting, loop):
    program = tessel.write(f"""tunable {tunable}
        var history: [0..1_000_000, 0..1_000_000] f64
        {loop.replace("ROW", "[i in 0..1_000_000] history[k, i] = 1 + i % 2")}
        print int(sum(history))""")
    assert tessel("run", program, "-n", 1, "--set", setting).stdout == "3000000\n"
