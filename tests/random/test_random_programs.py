"""Compiled random programs must mean what the interpreter says. compare.py runs more of them."""

import pytest

from compare import LOW_THRESHOLDS, try_seed
from support import TESSEL


@pytest.mark.parametrize("seed", range(500))
def test_random_program(seed, tmp_path):
    failure = try_seed(TESSEL, seed, tmp_path)
    assert not failure, f"{failure}\nTo shrink it: tests/random/compare.py {seed} --keep DIRECTORY"


@pytest.mark.parametrize("seed", [45, *range(1000, 1080)])
def test_random_program_on_the_paths_of_large_ones(seed, tmp_path, monkeypatch):
    monkeypatch.setenv(LOW_THRESHOLDS, "1")
    failure = try_seed(TESSEL, seed, tmp_path)
    assert not failure, f"{failure}\nTo shrink it: tests/random/compare.py {seed} --as-large --keep DIRECTORY"


@pytest.mark.parametrize("form, seed", [("each", seed) for seed in range(30)] + [("teams", seed) for seed in range(30, 41)])
def test_random_program_with_each(form, seed, tmp_path, monkeypatch):
    if seed % 2:
        monkeypatch.setenv(LOW_THRESHOLDS, "1")
    failure = try_seed(TESSEL, seed, tmp_path, each=form)
    assert not failure, f"{failure}\nTo shrink it: tests/random/compare.py {seed} --{form} {'--as-large ' * (seed % 2)}--keep DIRECTORY"


@pytest.mark.parametrize("seed", range(20))
def test_random_program_with_recurrences(seed, tmp_path, monkeypatch):
    if seed % 2:
        monkeypatch.setenv(LOW_THRESHOLDS, "1")
    failure = try_seed(TESSEL, seed, tmp_path, recurring=True)
    assert not failure, f"{failure}\nTo shrink it: tests/random/compare.py {seed} --recurring {'--as-large ' * (seed % 2)}--keep DIRECTORY"


@pytest.mark.parametrize("seed", range(1000, 1012))
def test_random_program_on_several_machines(seed, tmp_path, monkeypatch):
    monkeypatch.setenv(LOW_THRESHOLDS, "1")
    failure = try_seed(TESSEL, seed, tmp_path, apart=True)
    assert not failure, f"{failure}\nTo shrink it: tests/random/compare.py {seed} --apart --as-large --keep DIRECTORY"
