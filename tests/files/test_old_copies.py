"""The machines have an input as it was before the submitter's was replaced, as by the last job's output."""

import numpy as np
import pytest
from machines import machines  # noqa: F401


def run_on_old_copies(job, folders, *options):
    for folder in folders:
        np.save(folder / "m.npy", np.ones(100))
    np.save(job.data / "m.npy", np.zeros(100))
    job.write("input m: [0..100] f64\nprint sum(m)")
    job.submit(*options)
    job.join("ab")
    return job.finish(None)


@pytest.mark.parametrize("checkpoint", ["on", "off"])
def test_copies_that_are_all_alike_are_refused(machines, checkpoint):  # noqa: F811
    result = run_on_old_copies(machines, [machines.own_folder(name) for name in "ab"], "--checkpoint", checkpoint)
    assert result.returncode == 1 and "differs from the submitter's on every machine" in result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/old_copies_of_an_input_are_used.md")
def test_so_is_one_that_the_machines_share(machines):  # noqa: F811
    folder, view = machines.own_folder("a"), machines.directory / "view-b" / "data"
    view.unlink()
    view.symlink_to(folder)
    assert run_on_old_copies(machines, [folder]).stdout != "100\n"
