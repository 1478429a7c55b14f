# One run on an empty folder makes all later runs stack their results (open)

**Found by.** A check of [a fix](third_daily_run_overwrites_the_second_days_numbered_result.md).

**Showed.** Three shots gave 124 for 111, with status 0.

**Cause.** A pattern that once matched no input is taken to be meant for results for good.

**Fix.** Not tried. That could lapse once none of those results is left.

**Test.** Expected to fail: `test_a_run_on_an_empty_folder_changes_no_later_one` in `tests/launch/test_daily_runs.py`.
