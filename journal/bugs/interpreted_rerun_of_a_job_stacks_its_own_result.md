# An interpreted rerun of a job stacks its own result

**Found by.** A check of a fix.

**Showed.** A job sums `glob("*.npy")` into `total.npy`. Its command with `--interpret` added read that too, with status 0.

**Cause.** The interpreter accepts `--job`, and ignores it. So it knows nothing of [the job's results](../own-results.md).

**Not yet fixed.** Nothing was built, for lack of time. Refusing the pair of options would break the plainest way to check a job. The interpreter should be given the lists that any other run begins with, without changing the directory.

**Test.** An expected failure in `tests/launch/test_own_results.py`.
