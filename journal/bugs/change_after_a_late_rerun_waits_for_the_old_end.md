# A change during a run from the start waited for the old end

**Showed.** It was made only after the last iteration.

**Cause.** After [a raised limit](raised_limit_adds_no_iterations.md), the old history's outputs and the limit's own place held it back.

**Fix.** Neither counts.

**Cost.** None.

**Test.** In `tests/launch`, test_finished_jobs.py: `test_a_change_during_such_a_run_does_not_wait_for_the_old_end`.

**Found by** a check of a fix.
