# An interpreted rerun of a job stacks its own result

**Found by.** A check of a fix.

**Showed.** A job sums `glob("*.npy")` into `total.npy`. Its command with `--interpret` added read that too, with status 0.

**Cause.** The interpreter accepts `--job`, and ignores it. So it knows nothing of [the job's results](../own-results.md).

**Tried before.** Nothing was built, for lack of time. Refusing the pair of options would break the plainest way to check a job. The interpreter should be given the lists that any other run begins with, without changing the directory.

**Fix.** Such a program is refused: [`glob` lists only inputs](../glob-lists-only-inputs.md).

**Test.** `tests/files/test_glob_lists_only_inputs.py`.
