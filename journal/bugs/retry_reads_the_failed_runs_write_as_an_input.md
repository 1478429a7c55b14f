# A retry read the failed run's write as an input

**Found by.** A check of [a fix](refused_retry_deletes_published_results.md), which had caused it.

**Showed.** A job wrote over a file of its user's, and failed. With another tunable it read that file instead, and got its own values.

**Cause.** The user's file was put back only once the job was past that write.

**Fix.** With a change, a file that replaced one which this run of the job had not published is taken back at once.

**Cost.** Such a result is then in `taken-back/`, even if the job cannot go on.

**Test.** In `tests/launch/test_mending.py`: `test_a_changed_job_reads_the_users_file_that_the_failed_run_wrote_over`.
