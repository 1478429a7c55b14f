# A lowered first limit prints a result of old values

**Found by.** A check of a fix.

**Showed.** A finished job's second limit was raised, and then its first lowered. The command printed a result with the old second limit, and then the right one. The log is right.

**Cause.** The earlier change stays at its old iteration. The shorter run ends before that, and is shown as finished; only then is the change brought forward.

**Not yet fixed.** Nothing was tried.

**Test.** `test_lowering_a_first_limit_after_a_second_was_raised_prints_one_result` in `tests/launch/test_finished_jobs.py`, which is expected to fail.
