# One run on an empty folder makes all later runs stack their results

**Found by.** A check of [a fix](third_daily_run_overwrites_the_second_days_numbered_result.md).

**Showed.** Three shots gave 124 for 111, with status 0.

**Cause.** A pattern that once matched no input is taken to be meant for results for good.

**Fix.** Such a program is refused: [`glob` lists only inputs](../glob-lists-only-inputs.md).

**Test.** `tests/files/test_glob_lists_only_inputs.py`.
