"""Nothing that a worker keeps from one run of a statement to the next may change a bit."""

import os
import random

import numpy as np
import pytest

from changing import generate_changing
from compare import LOW_THRESHOLDS, QUICK_COMPILER, differs_in_bits, draw_trials, program_for, run, write_inputs
from programs import generate
from support import TESSEL

MORE = int(os.environ.get("TESSEL_MORE_SEEDS", "1"))


def with_and_without(monkeypatch, directory, options, is_low):
    monkeypatch.setenv("TESSEL_CXX", QUICK_COMPILER)
    if is_low:
        monkeypatch.setenv(LOW_THRESHOLDS, "1")
    kept = run(TESSEL, directory, options)
    with monkeypatch.context() as patch:
        patch.setenv("TESSEL_FORGET", "1")
        assert not differs_in_bits(kept, run(TESSEL, directory, options)), options
    return kept


@pytest.mark.parametrize("seed", range(12 * MORE))
def test_while_shifts_sizes_storage_and_layouts_change(seed, tmp_path, monkeypatch):
    (tmp_path / "program.tsl").write_text(generate_changing(seed))
    tiles = random.Random(seed).choice([2, 3, 4, 7])
    got = with_and_without(monkeypatch, tmp_path, ["--tiles", str(tiles), "-n", str(1 + seed % 2)], seed % 3 > 0)
    meant = run(TESSEL, tmp_path, ["--interpret"])
    assert (got.status, meant.status, len(got.files)) == (0, 0, 4), got.message + meant.message
    for name, values in meant.files.items():
        np.testing.assert_allclose(got.files[name], values, rtol=1e-10)


@pytest.mark.parametrize("seed", range(10 * MORE))
def test_in_random_loops(seed, tmp_path, monkeypatch):
    is_low = seed % 3 > 0
    program = generate(seed, hazardous=is_low, each=True) if seed % 5 == 4 else program_for(seed, looped=True, hazardous=is_low)
    (tmp_path / "program.tsl").write_text(program.text)
    trips = ["--set", "trips=4"] if "param trips" in program.text else []
    for trial in draw_trials(seed, program):
        write_inputs(program, trial, tmp_path)
        outcome = with_and_without(monkeypatch, tmp_path, trial.options + trial.settings() + trips, is_low)
        assert outcome.status == 0 or "error[run]" in outcome.message, outcome.message
