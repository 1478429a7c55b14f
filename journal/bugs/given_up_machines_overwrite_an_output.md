# Machines that were given up overwrote an output

**Showed** Cut off from the job but not from its directory, they put an earlier version over a file; status 0.

**Cause** Whichever rank 0 started last removed all other fences.

**Fix** A fence is named by its tenure: generation, then epoch (`files/fences.h`). A writer puts up its own in each directory that it writes in, gives
way to a later one, and removes only earlier ones and their drafts. Fences stay until the end.

**Cost** A listing of each output directory in each epoch. Machines that were given up keep failing until they pause. They are not ended for good, so
a stale fence can never end the real job.

**Test** `tests/files/test_deliveries.py`, `test_machines_that_were_given_up_put_no_old_version_over_an_output`.

**Found by** the independent review of 7604032.
