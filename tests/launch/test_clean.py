"""Which job a path names to `tessel clean`."""

import shutil

from held import SIMULATED
from test_unattended import failed_job, stores


def test_not_one_that_was_moved_before_another_ran_there(held, tessel):
    failed_job(held, "job")
    moved = set(stores(held))
    held.job.rename(held.directory / "moved")
    tessel("run", tessel.write("print 1"), *SIMULATED, "--job", "job", "--scratch", "disk")
    held.wait_until_gone()
    tessel("clean", "--scratch", "disk")
    shutil.rmtree(held.job)
    assert "several jobs" in tessel("clean", "job", "--scratch", "disk", status=1).stderr
    assert set(stores(held)) == moved


def test_nor_does_it_take_a_folder_of_the_users_for_a_store(tessel):
    (tessel.directory / "disk/job-17").mkdir(parents=True)
    files = [tessel.write("", f"disk/job-17/{name}") for name in ("job", "finished", "result.csv")]
    assert "no checkpoints" in tessel("clean", "--scratch", "disk").stdout and all(file.exists() for file in files)
