"""Which checkpoint `tessel export` takes, and which folders it keeps out of."""

import shutil

import numpy as np
import pytest
from held import SIMULATED
from test_export import export


def stop_at(held, run, k):
    held.run_to(k)
    stop = held.tessel.start("stop", "job")
    held.allow(k + 60)
    stop.wait()
    run.wait(75)
    held.wait_until_gone()
    held.allow(0)
    for name in "events", "trace":
        held.tessel.write("", name)


def test_an_archive_that_was_given_up_is_passed_over(held):
    held.write("tunable rate = 1\nvar u: [0..100] int\niterate k in 0..900 { u += rate + held(k) }\noutput u")
    stop_at(held, held.submit(*SIMULATED, "--archive", "archive", "--scratch", "first"), 400)
    (held.directory / "archive").rename(held.directory / "away")
    stop_at(held, held.submit(*SIMULATED, "--archive", "archive", "--scratch", "second", "--accept-older", "--set", "rate=100"), 60)
    expected = export(held.tessel, "u")
    shutil.copytree(held.directory / "away", held.directory / "archive", dirs_exist_ok=True)
    np.testing.assert_equal(export(held.tessel, "u"), expected)
