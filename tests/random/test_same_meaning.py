"""A program means the same however it is spelt: see same_meaning.py."""

import pytest
from same_meaning import KINDS, campaign

FLOORS = {"generics": 0.4, "second_record_in_calls": -1}  # Those are ambiguous on purpose: often, and always.


@pytest.mark.parametrize("first_seed", [0, 50, 100])
@pytest.mark.parametrize("kind", KINDS)
def test_every_spelling_prints_the_same_or_is_refused(kind, first_seed, tmp_path):
    share_that_agrees, wrong = campaign(kind, range(first_seed, first_seed + 50), tmp_path)
    assert not wrong, wrong[0]
    assert share_that_agrees == 1 if kind == "plain_generics" else share_that_agrees > FLOORS.get(kind, 0.7)


def test_seeds_that_found_bugs(tmp_path):
    assert campaign("unlike_fields", [501624, 501780, 501886], tmp_path) == (1, [])
