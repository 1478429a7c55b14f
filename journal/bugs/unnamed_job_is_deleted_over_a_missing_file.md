# An input that was away during a recovery deleted the job

**Showed.** The recovery ended with status 1, and the command removed the keys of a saved checkpoint.

**Cause.** A file that was missing while restoring counted as a mistake of the program, and status 1 as the job's end for good.

**Fix.** Whatever goes wrong while a worker restores, except a failed check, is that machine's trouble: another is tried, or the job pauses. The directory of a job that has saved is removed only when it has finished.

**Cost.** A job without `--job` that fails after a save leaves its directory, and says so.

**Test.** In `tests/launch`, test_directory.py: `test_a_job_without_a_name_outlasts_an_input_that_is_away`, `test_a_job_without_a_name_keeps_its_checkpoint_after_an_error`.

**Found by** the independent review of 7604032.
