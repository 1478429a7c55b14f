"""Random programs must mean what their NumPy twins do. campaign.py runs more of them."""

import pytest

from oracle.campaign import try_seed
from support import TESSEL


@pytest.mark.parametrize("seed", range(500))
def test_program_agrees_with_numpy(seed, tmp_path):
    failure = try_seed(TESSEL, seed, tmp_path)
    assert not failure, f"{failure}\nTo shrink it: tests/oracle/campaign.py {seed} --keep DIRECTORY"
