"""Random call graphs must give the same bytes under faults. interrupt.py runs more of them."""

import pytest

from interrupt import try_seed


@pytest.mark.parametrize("seed", range(500))
def test_an_interrupted_call_graph(seed, tmp_path):
    """Each run takes another path through the program. Five cost less than compiling three."""
    runs = 5 if seed < 100 else 1
    _, failures = try_seed(seed, runs, tmp_path)
    assert not failures, f"{failures[0]}\nTo replay it: tests/random/interrupt.py {seed} --runs {runs} --keep DIRECTORY"
