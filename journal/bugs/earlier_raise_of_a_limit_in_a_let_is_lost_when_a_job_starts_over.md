# An earlier raise of a limit in a `let` is lost when a job starts over (open)

**Found by.** A check of [a fix](steered_weight_that_a_break_tests_loses_its_history.md).

**Showed.** After a warm-up was shortened, the job gave 12 for 26 or 40, with status 0.

**Cause.** `is_in_a_head` does not follow a `let`. So the change keeps its iteration, which now comes after the loop.

**Fix.** Not tried.

**Test.** Expected to fail: `test_a_raised_limit_in_a_let_outlasts_a_run_from_the_start` in `tests/launch/test_daily_runs.py`.
