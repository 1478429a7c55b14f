# Killed members left hidden folders

**Found by.** A check of a fix.

**Showed.** After a run on one machine was killed, `.partial-run.*` folders with copies of members' files stayed for good.

**Cause.** The next run cleared up only a dead run's stages.

**Fix.** It removes those folders too.

**Cost.** None.

**Test.** `test_a_members_copy_that_a_dead_run_left_is_removed_by_the_next` in `tests/files/test_what_a_path_means.py`.
