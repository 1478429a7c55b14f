# A solver's raised limit starts over on one machine

**Found by.** A review.

**Showed.** A finished job computes every iteration again, if its limit is an argument of `cg` or ends a `while`. The answer is right.

**Cause.** It goes on only where that is sure to give a fresh run's result.

**Not yet fixed.** Going on for any raised limit [gave wrong answers](raised_int_on_one_machine_gives_the_old_result.md).

**Test.** An expected failure in `tests/launch/test_finished_jobs.py`.
