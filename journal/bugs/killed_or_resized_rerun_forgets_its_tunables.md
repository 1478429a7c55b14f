# A killed or resized rerun forgot its tunables

**Found by.** A check of a fix.

**Showed.** On one machine, a finished job's results were replaced by those of its tunables' defaults, if its command came with another `-n`, or its rerun was killed early.

**Cause.** Both passed for another job, which starts afresh.

**Fix.** If the job has values that the command does not repeat, more processes than its tiles are refused, and a killed rerun keeps the values.

**Cost.** None.

**Test.** `tests/launch/test_finished_jobs.py`.
