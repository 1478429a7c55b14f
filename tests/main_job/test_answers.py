"""The main job is right at any process count, and its bits depend only on the tiles."""

import json
import shutil

import numpy as np
import pytest
import scipy.sparse

from support import events_in, files_in, yardstick


@pytest.mark.parametrize("processes", [1, 2, 3, 7, pytest.param(32, marks=pytest.mark.heavy)])
def test_all_iterations_pass_the_checker(tessel, tiny, tmp_path, processes):
    tessel(*yardstick.command(tiny, "out"), "-n", processes, "--events", "events", timeout=900)
    yardstick.check(tiny, tmp_path / "out")
    assert sorted(files_in(tmp_path / "out")) == yardstick.OUTPUTS
    started, finished = events_in(tmp_path / "events")
    assert (started["processes"], started["tiles"], started["machines"]) == (processes, processes, 1)
    assert finished["iterations"] == 8000
    assert (finished["sent_bytes"] > 0) == (processes > 1)


@pytest.fixture(params=["tiny", "latency"])
def inputs(request, yardstick_input):
    """The program sweeps the grid twice an iteration on the first, and once on the second."""
    return yardstick_input(request.param)


def test_the_form_with_one_sweep_passes_the_checker(tessel, yardstick_input, tmp_path):
    inputs = yardstick_input("latency")
    tessel(*yardstick.command(inputs, "out", outer=2, inner=60), "-n", 3)
    yardstick.check(inputs, tmp_path / "out", outer=2, inner=60)


def short_run(tessel, inputs, name, *options):
    tessel(*yardstick.command(inputs, name, outer=2, inner=60), *options)
    return files_in(tessel.directory / name)


def test_a_rerun_gives_the_same_bytes(tessel, tiny):
    assert short_run(tessel, tiny, "first", "-n", 7) == short_run(tessel, tiny, "second", "-n", 7)


@pytest.mark.parametrize(
    "options",
    ["-n 5", "-n 32", "-n 1 --threads 4", "-n 3 --threads 3", "-n 4 --no-fusion", "-n 5 --simulate-machines 2"],
)
def test_only_the_tiles_decide_the_bytes(tessel, inputs, options):
    alone = short_run(tessel, inputs, "alone", "--tiles", 64, "-n", 1)
    assert short_run(tessel, inputs, "other", "--tiles", 64, *options.split()) == alone


def test_an_iteration_takes_the_rounds_that_explain_reports(tessel, tiny, inputs, tmp_path):
    one_sweep, two_sweeps = json.loads(tessel("explain", yardstick.PROGRAM, "--json").stdout)["loops"]
    assert (one_sweep["rounds"], two_sweeps["rounds"]) == (1, 2)

    for inner in 10, 40:  # No histogram is due before iteration 50.
        tessel(*yardstick.command(inputs, "out", outer=1, inner=inner), "-n", 3, "--events", "events")
    few, many = events_in(tmp_path / "events", "finished")
    assert many["rounds"] - few["rounds"] == 30 * (2 if inputs == tiny else 1)


def test_a_pass_that_converges_exactly_leaves_a_finite_model(tessel, inputs):
    tessel(*yardstick.command(inputs, "out", outer=2, inner=200), "--set", "damping=1e6", "-n", 2)
    assert np.isfinite(np.load(tessel.directory / "out" / "model.npy")).all()


def test_the_variance_keeps_its_digits_when_only_the_first_cell_has_moved(tessel, yardstick_input, tmp_path):
    inputs = tmp_path / "in"
    inputs.mkdir()
    shutil.copy(yardstick_input("latency") / "params.json", inputs)
    scipy.sparse.save_npz(inputs / "A.npz", scipy.sparse.csr_matrix(([0.7] * 32, (range(32), [0] * 32)), (32, 64**3)))
    np.save(inputs / "t.npy", np.linspace(1, 2, 32))
    tessel(*yardstick.command(inputs, "out", outer=1, inner=1), "-n", 1)
    variance = np.load(tmp_path / "out" / "model.npy").var()
    assert np.load(tmp_path / "out" / "history.npy")[0, 41] == pytest.approx(variance, rel=1e-14, abs=0)
