# A late change reopens a job that was stopped

**Found by.** [A check of the promises](../checking-the-survivors.md), seed 9200022, once in 488 runs.

**Showed.** `tessel stop` said "stopped", and six more steps were computed. No value was wrong.

**Cause.** A change and then a stop came just before the job's end, and the job finished. The command that had asked for the change found that it came too late, and so opened the job again.

**Fix.** Once it holds the keeper's lock again, that command ends with 75 if a stop names the run that finished. The same command then makes the change. On one machine a signal now leaves that fact too.

**Test.** `test_it_does_not_take_up_a_job_that_has_been_stopped_meanwhile` in `tests/launch/test_sleepers.py` freezes the command between the job's end and its reopening.
