# A raised limit started over if an input's name was computed

**Showed.** A finished job that used `glob` ran from iteration 0.

**Cause.** It might have read its own files, whose staged copies went when it finished.

**Fix.** A job with tunables keeps those in its directory, and stages them again.

**Cost.** A link or a copy of each.

**Test.** In `tests/launch`, test_finished_jobs.py: `test_a_raised_limit_needs_no_new_start_in_a_job_that_reads_its_own_file`.

**Found by** a search of 074b70fd.
