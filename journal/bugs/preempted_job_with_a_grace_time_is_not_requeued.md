# A job that was preempted with a grace time was not requeued

**Found by.** A search of 074b70fd.

**Showed.** In a partition with a `GraceTime`, the job saved, stopped and ended as FAILED.

**Cause.** Slurm then signals only the steps, and requeues the job only if it still runs when the time is over. The nodes stopped at once, and the script exited with 75.

**Fix.** After status 75 the script asks `squeue` for its `PreemptTime`, and requeues itself if there is one.

**Not chosen.** Sleeping until Slurm acts would hold the machines idle for the whole grace time, while an urgent job waits for them.

**Cost.** One call of `squeue` after each stop.

**Test.** `test_a_job_that_is_preempted_with_a_grace_time_is_requeued` in `tests/launch/test_slurm.py`, under a real Slurm.
