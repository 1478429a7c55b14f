# An earlier raise of a limit in a `let` was lost when a job started over

**Found by.** A check of [a fix](steered_weight_that_a_break_tests_loses_its_history.md).

**Showed.** After a warm-up was shortened, the job gave 12 for 26 or 40, with status 0.

**Cause.** `is_in_a_head` does not follow a `let`. So the change keeps its iteration, which now comes after the loop.

**Fix.** A tunable also holds from the start if nothing comes of it, or of any value named after it, but the ends of loops and printed lines (`only_ends_loops`). That covers an argument and a `break` too.
To follow every `let` into a loop's head would have been shorter. But a weight that also sets a count would then [lose its history](steered_weight_that_a_break_tests_loses_its_history.md). Such a one [still keeps its iteration](shorter_run_from_the_start_moves_a_weights_change.md).

**Cost.** None.

**Test.** `test_a_raised_limit_outlasts_a_run_from_the_start` in `tests/launch/test_steered_histories.py`.
