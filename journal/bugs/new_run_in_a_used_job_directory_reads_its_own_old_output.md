# A new run in a used directory read its own old output

**Found by.** A check of a fix.

**Showed.** With the same `--job` and another `--set`, a run read the last one's `model.npy` in place of `model.csv`. And `--bind model=start.npy --output results` replaced `start.npy`. Both ended with 0.

**Cause.** The checks before a run were skipped whenever the directory had held a job, since a job that resumes may be past its writes.

**Fix.** They are also made for each new job in that directory, and when a finished job on one machine runs from the start.

**Cost.** None.

**Test.** `test_a_run_from_the_start_in_a_used_directory_has_its_files_checked_too` in `tests/files/test_what_a_path_means.py`.
