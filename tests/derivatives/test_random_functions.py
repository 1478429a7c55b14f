"""Derived adjoints and gradients of random functions, before a referee that shares nothing with them."""

import numpy as np
import pytest

from random_functions import judge, prepare

KINDS = pytest.mark.parametrize("is_linear", [True, False], ids=["linear", "smooth"])


def run(tessel, seed, is_linear, *options):
    tessel(*prepare(seed, is_linear, tessel.directory), *options)
    return judge(tessel.directory, is_linear)


@KINDS
@pytest.mark.parametrize("first", range(0, 120, 20))
def test_interpreted(tessel, first, is_linear):
    problems = {seed: run(tessel, seed, is_linear, "--interpret") for seed in range(first, first + 20)}
    assert not any(problems.values())


@KINDS
@pytest.mark.parametrize("seed", range(4))
def test_compiled(tessel, seed, is_linear):
    assert run(tessel, seed, is_linear, "-n", 3) is None


@KINDS
@pytest.mark.parametrize("field", ["ga", "gu", "gs"])
def test_the_referee_sees_a_small_error(tessel, field, is_linear):
    assert run(tessel, 0, is_linear, "--interpret") is None
    path = tessel.directory / f"{field}.npy"
    np.save(path, np.load(path) * 1.001)
    assert judge(tessel.directory, is_linear)
