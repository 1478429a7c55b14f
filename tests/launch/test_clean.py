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
