"""Compiled random programs must mean what the interpreter says. compare.py runs more of them."""

import pytest

from compare import try_seed
from support import TESSEL


@pytest.mark.parametrize("seed", range(500))
def test_random_program(seed, tmp_path):
    failure = try_seed(TESSEL, seed, tmp_path)
    assert not failure, f"{failure}\nTo shrink it: tests/random/compare.py {seed} --keep DIRECTORY"
