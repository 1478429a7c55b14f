# A keeper that missed a stop waited out `--pause-limit`

**Showed.** In a fault campaign, `tessel stop` was followed by the coordinator's loss. Its successor dismissed the machines before the keeper had found it, and both commands waited.

**Cause.** `tessel stop` told the keeper only if no machine had confirmed the stop.

**Fix.** It always does.

**Cost.** None. The keeper cannot have the stop confirmed, so `tessel run` says that; `tessel stop` says that the job has stopped.

**Test.** In `tests/launch`, test_silence.py: `test_a_keeper_that_missed_a_stop_does_not_wait_for_the_machines`.

**Found by** an independent check of the promises.
