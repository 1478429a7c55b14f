# Open: an output that the user has moved is taken for lost after the submitter dies

**Showed.** The user moved an early output off the submitter's own disk, and the keeper was killed. The job finished, and the command ended with 75 and named that output.

**Cause.** Since [an old disk could lose an output](old_submitter_disk_loses_an_output.md), all earlier outputs on the submitter's own disks are checked after such a break. A moved file looks like a lost one.

**Fix.** **Open**; none was tried, since the error is on the safe side. The message now says that nothing is amiss if the user has moved the file. A cure would keep a mark of the last save beside the outputs, also while the job is stopped.

**Cost.** None yet.

**Test.** `test_also_if_the_keeper_is_then_killed` in `tests/files/test_deliveries.py` is expected to fail.
