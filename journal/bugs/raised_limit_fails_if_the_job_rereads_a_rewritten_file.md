# A raised limit failed if the job read back a rewritten file

**Showed.** It ended with 75.

**Cause.** The first fix of [a needless new start](raised_limit_starts_over_if_an_inputs_name_is_computed.md) staged the final outputs again, but the checkpoint reads an earlier version.

**Fix.** The whole stage is kept.

**Cost.** None.

**Test.** In `tests/launch`, test_finished_jobs.py: `test_a_raised_limit_needs_no_new_start_in_a_job_that_reads_its_own_file`.

**Found by** a check of a fix.
