# The test of a recovery on NFS sometimes killed no worker

**Found by.** One failure of that test, whose output was not kept.

**Showed.** Repeated at a load of 150, it failed in two runs of two, for want of the event `resumed`. The job ended with 0, and every byte was right.

**Cause.** The test took the worker's id from `tessel status`. In the starved guest no node answered that in time, so it listed no machine, and said that it might be behind. Nothing was killed. Nor did anything keep the job from finishing before the kill.

**Fix.** The test was wrong. Each worker now leaves its id in a file, and waits at the last step until the kill has been made. The moment of the kill, the work and all assertions are the same.

**Cost.** None.

**Test.** `tests/nfs/test_outputs_on_nfs.py`.
