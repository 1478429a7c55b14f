# A rerun with `--trap-nan` forgets its tunables

**Found by.** A check of a fix.

**Showed.** On one machine, a finished job's command with `--trap-nan`, `--tiles` or `--checkpoint off` replaces its results with those of the tunables' defaults.

**Cause.** It passes for another job, which starts afresh.

**Not yet fixed.** Nothing was tried.

**Test.** An expected failure in `tests/launch/test_finished_jobs.py`.
