# A stop did not say that the archive lacked saves within an iteration

**Showed.** The archive failed during a long first iteration, and the stop did not advise keeping the machines. No release had this bug.

**Cause.** The test compared iterations, and took 0 for nothing saved.

**Fix.** It compares points.

**Cost.** None.

**Test.** `test_a_stop_says_so_if_the_archive_lacks_a_save_within_the_first_iteration` in `tests/faults/test_members_trips.py`.

**Found by** a check of a fix.
