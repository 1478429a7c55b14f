# A stop threw away the save that it had begun

**Showed.** With a checkpoint that took 8 s to copy, `tessel stop` said "stopped with nothing saved" after 5 s. So did a job whose iterations were longer than that.

**Cause.** One limit of 5 s covered both the end of the iteration and the save.

**Fix.** `Leader::awaits_last_save`. The wait for the iteration follows the length of the last one, up to a minute, since a worker may never end it. Once all have, the save is waited for: hung disks and links have their own watches.
With an archive the whole wait is at most a minute, so that the two minutes of `tessel.sbatch` leave time to archive the save before.

**Cost.** A stop takes as long as its save, and up to 120 s if a disk hangs under it. If only the link that carries the copy is dead, it lasts until TCP gives up (120 s was seen) or the workers have run 50 iterations ahead.

**Test.** `tests/faults/test_slowness.py`: `test_a_stop_waits_for_a_slow_save`, `test_a_stop_waits_for_a_long_iteration`.

**Found by** a tester of the cluster's core.
