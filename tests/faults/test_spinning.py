"""A worker that hangs without sleeping. A whole job would take two minutes to show it."""

import subprocess

import pytest

from support import TESSEL


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/spinning_worker_is_never_replaced.md")
def test_a_node_counts_a_worker_that_spins_as_hung():
    command = [TESSEL.parents[1] / "tests" / "node_test", "--gtest_also_run_disabled_tests", "--gtest_filter=*ThatOnlyYields"]
    assert subprocess.run(command, capture_output=True, check=False).returncode == 0
