# A moved and upgraded job was applied twice

**Found by.** A check of a fix.

**Showed.** A finished job on one machine ran on its own result if its project had been moved and Tessel upgraded. And the same guard refused another `--input`, whose file was untouched.

**Cause.** It looked at the earlier run's paths.

**Fix.** It looks at the files that the command will read. One in another place counts only if the result has been moved or copied there.

**Cost.** None.

**Test.** `test_that_a_job_would_meet_its_own_result_goes_by_what_it_will_read` in `tests/launch/test_finished_jobs.py`.
