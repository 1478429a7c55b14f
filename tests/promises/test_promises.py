"""A small sample of the campaign, and each case that a campaign has found."""

import pytest

from faults.namespaces import Namespaces
from promises.trial import run_trial

pytestmark = pytest.mark.skipif(not Namespaces.allowed(), reason="this user may not make namespaces")
SMALL = dict(machines=2, spares=1, processes=3, tiles=6, threads=1, streamed=False, lags=[0, 5000, 0], pace=4000)


@pytest.fixture
def trial(shared_directory):
    def run(seed, **options):
        directory = shared_directory / "promises"
        summary = run_trial(seed, directory, **options)
        assert not summary["findings"], (directory / str(seed) / "story").read_text()
        return summary

    return run


@pytest.mark.parametrize(
    "seed, weather, program",
    [(1, "calm", "main-traced"), (2, "storm", "scattered"), (3, "hail", "stateful"), (4, "dusk", "rereading"),
     (5, "ruin", "nested"), (6, "dawn", "ordered")],
)
def test_a_sample(trial, seed, weather, program):
    assert trial(seed, weather=weather, program=program, **SMALL)["faults"]
