# A test attached to a dying keeper

**Found by.** A run of the tests.

**Showed.** `test_the_next_job_removes_the_marks_of_one_that_was_cut_off` failed in 2 of 60 runs under load: its second command attached, and then found the keeper dead.

**Cause.** The harness's `kill_all` returned once no process showed its mark. A dying process loses its environment before it closes its files, so it still held its lock.

**Fix.** `kill_all` waits for each to exit. No test's assertions changed.

**Cost.** None.

**Test.** That test.
