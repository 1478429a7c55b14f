# A requeued sweep overwrote an earlier result

**Found by.** A check of a fix.

**Showed.** A script gave each value of a tunable its own `--output`. After a requeue, the first got the second value's result.

**Cause.** A repeated command's values were dropped, although it did not go on with the same job.

**Fix.** They are dropped only if it has the same `--output`, and the job has checkpoints or a restart point.

**Cost.** None.

**Test.** In `tests/launch/test_finished_jobs.py`: `test_a_requeued_sweep_gives_each_output_its_own_value`.
