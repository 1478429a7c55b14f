"""Random programs must mean what their NumPy twins do. campaign.py runs more of them."""

import pytest

from oracle.campaign import try_seed
from oracle.names import try_names
from support import TESSEL


@pytest.mark.parametrize("seed", range(500))
def test_program_agrees_with_numpy(seed, tmp_path):
    failure = try_seed(TESSEL, seed, tmp_path)
    assert not failure, f"{failure}\nTo shrink it: tests/oracle/campaign.py {seed} --keep DIRECTORY"


@pytest.mark.parametrize("first", range(0, 1000, 100))
def test_arrays_without_subscripts_mean_what_their_author_did(first, tmp_path):
    outcomes = [try_names(TESSEL, seed, tmp_path) for seed in range(first, first + 100)]
    assert not [failure for failure, _ in outcomes if failure]
    assert sum(is_accepted for _, is_accepted in outcomes) > 50
