# A late limit took other values to the start with it

**Showed.** `--set limit=100 --set step=1` changed the step from iteration 0.

**Cause.** The first fix of [a raised limit](raised_limit_adds_no_iterations.md) moved the whole change.

**Fix.** Only the late tunables hold from the start.

**Cost.** A loop that never ran still costs a run from the start.

**Test.** In `tests/launch`, test_finished_jobs.py: `test_other_values_still_change_only_after_the_last_iteration`.

**Found by** a check of a fix.
