# A woken machine delivered an old output to a restarted submitter

**Showed** The new keeper took the file of a worker whose epoch had ended long before.

**Cause** The order of deliveries was only in the keeper's memory.

**Fix** Every request carries its tenure. The submitter syncs the latest in the job's directory before it acts on it, and refuses an earlier one, by
the comparison that fences use. When an end removes the fences it remembers the latest, and the next keeper puts that up again.

**Cost** One sync for each epoch that writes. If the job's directory is full, outputs wait.

**Test** `tests/files/test_deliveries.py`, `test_a_machine_that_wakes_puts_no_old_version_over_an_output`, where the sleeper does not share.

**Found by** the independent review of 7604032.
