"""A resident job takes its options and finds its files as `tessel run` does."""
import os

import h5py
import numpy as np
import pytest
from test_given_values import in_own_folder, package  # noqa: F401


def test_an_old_array_does_not_hide_an_edited_table(tmp_path):
    np.save("picks.npy", [1.0])
    os.utime("picks.npy", (1e9, 1e9))
    (tmp_path / "picks.csv").write_text("10.5\n")
    program = "input picks: [0..?] f64\noutput total = sum(picks)"
    with pytest.raises(package.Mistake, match="is older"):
        package.Job(program, processes=1)
    with package.Job(program, {"picks": np.ones(2)}, processes=1) as job:
        assert job.outputs["total"] == 2


@pytest.mark.parametrize("end", ["output model", "fn step() { output model }"])
def test_a_bound_starting_model_is_not_replaced_in_spite_of_output(end):
    np.save("start.npy", [1.0])
    with pytest.raises(package.Mistake, match="input:model"):
        package.Job("input model: [0..?] f64\nmodel += 1\n" + end, processes=1, bind="model=start.npy", output="results")


def test_a_nan_is_trapped():
    with package.Job("fn roots(x: [0..4] f64) = sum(sqrt(x))", processes=1, trap_nan=True) as job:
        assert job.roots(np.ones(4)) == 4
        with pytest.raises(package.Mistake, match="NaN"):
            job.roots(-np.ones(4))


def test_a_dataset_that_the_caller_deletes_is_forgotten():
    with h5py.File("m.h5", "w") as file:
        file["t"] = np.arange(6.0)
    with package.Job('var t: [0..2] f64\nfn get() { read t from "m.h5:t" at 1 }\nfn put() { write t to "m.h5:t" }', processes=1) as job:
        job.get()
        with h5py.File("m.h5", "r+") as file:
            del file["t"]
        job.put()
    with h5py.File("m.h5") as file:
        assert file["t"][:].tolist() == [1, 2]
