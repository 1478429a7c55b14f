"""A job whose grid is laid out again must recover the layouts of its checkpoint, and choose the later ones alike."""

import pytest

from faults.conftest import HERE, prepare
from faults.jobs import Job
from support import files_in


@pytest.fixture(scope="session", params=["moving_crowd", "jumping_crowd"])
def crowd(request, shared_directory):
    return prepare(shared_directory, request.param, (HERE / f"{request.param}.tsl").read_text(), [])


def test_the_grid_does_move(tessel, crowd):
    assert "over the columns, cut by work" in tessel("explain", *crowd.arguments, "-n", 1, "--input", ".").stdout


@pytest.mark.parametrize("options", [["-n", 1, "--no-fusion"], ["-n", 5], ["-n", 12, "--no-fusion"]], ids=str)
def test_neither_fusion_nor_the_processes_change_a_bit(tessel, crowd, options):
    result = tessel("run", *crowd.arguments, *options, "--output", "out", env={"TESSEL_LOCKSTEP": "1"})
    assert result.stdout == crowd.printed
    assert files_in(tessel.directory / "out") == crowd.files


# The first crowd moves after trips 80, 160, 200 and 280. So these go back to before a move, or to just after one.
@pytest.mark.parametrize("trips", [(81, 161), (115, 201), (150, 240), (199, 281)], ids=str)
@pytest.mark.parametrize("deed", ["kill", "kill-machine"])
def test_crashes_around_the_moves(tessel, crowd, deed, trips):
    job = Job(tessel, crowd).start(spares=2)
    for trip in trips:
        job.set_trap(deed, "iteration", f"at-{trip}.")
        job.wait_for_trap()
    job.finish()
    assert len(job.events("resumed")) >= 2
