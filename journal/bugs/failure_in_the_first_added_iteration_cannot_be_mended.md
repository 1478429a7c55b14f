# A failure in the first added iteration could not be mended

**Found by.** The simulator of histories, on seed 45.

**Showed.** A finished job's limit was raised, and it failed in the next iteration. No change to a tunable then took effect, and it failed for ever.

**Cause.** A change follows every published file. The outputs of the end that had been taken back still counted, so the change fell one iteration too late.

**Fix.** Those outputs stay until they are written again, but no change need follow them.

**Cost.** None.

**Test.** In `tests/launch/test_finished_jobs.py`: `test_a_job_that_fails_in_its_first_added_iteration_can_be_mended`.
