# An edited daily program overwrote one numbered result each day

**Found by.** A check of [a fix](third_daily_run_overwrites_the_second_days_numbered_result.md).

**Showed.** A program numbered its results by counting them. After an edit, each run overwrote the last one's, with status 0.

**Cause.** The older results then passed for the user's files, so `glob` passed over the newest.

**Fix.** A pattern is meant for results if the run read other files, and none of its matches. At first we left out "other files", and CI found a program that then counted its own output.

**Cost.** A program that reads some files, and only counts others of its user's, counts its own result too, once an input has changed.

**Test.** `test_an_edited_program_still_counts_its_earlier_results` in `tests/launch/test_daily_runs.py`.
