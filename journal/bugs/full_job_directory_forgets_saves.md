# A full job directory forgot saves

**Showed.** Saves were announced while the directory was full, and the job later began from nothing unasked.

**Cause.** Errors in writing the witness and the vote were swallowed.

**Fix.** The memory is overwritten in place, so it needs no room. If a write fails all the same, the `Diary` holds back the news and the
votes, says why, and tries again each second.

**Cost.** While the directory cannot be written no save is announced, and an epoch that needs the client cannot begin.

**Test.** `tests/faults/test_memory.py::test_no_save_is_announced_until_the_submitter_has_synced_it[fails-all]`; the simulator's `crammed`
schedules.

**Found by** the independent review of 7604032.
