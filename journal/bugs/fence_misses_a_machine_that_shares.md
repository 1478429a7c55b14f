# The fence missed a machine that shares the directory

**Showed** If only some machines saw the output directory, one that woke from a freeze published an old version.

**Cause** A rank 0 that did not share the directory removed fences only from its own disk.

**Fix** The submitter puts up the sender's fence in its own directory, by the same routine, before it takes a file there.

**Cost** None beyond [given_up_machines_overwrite_an_output](given_up_machines_overwrite_an_output.md).

**Test** `tests/files/test_deliveries.py`, `test_a_machine_that_wakes_puts_no_old_version_over_an_output`, where the sleeper shares.

**Found by** the independent review of 7604032.
