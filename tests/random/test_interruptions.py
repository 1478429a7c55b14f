"""Random call graphs must give the same bytes under faults. interrupt.py runs more of them."""

import pytest

from interrupt import try_seed


@pytest.mark.parametrize("seed", range(100))
def test_an_interrupted_call_graph(seed, tmp_path):
    """Five runs, each on another path through the program, cost less than compiling three."""
    _, failures = try_seed(seed, 5, tmp_path)
    assert not failures, f"{failures[0]}\nTo replay it: tests/random/interrupt.py {seed} --runs 5 --keep DIRECTORY"
