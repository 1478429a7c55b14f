# An interrupted rerun made a finished job unfinished

**Showed.** Its own command then paused for a checkpoint that it had cleared.

**Cause.** Only `state.json` said that it had finished, and each run overwrote that.

**Fix.** A job is finished while `summary.json` is there. That holds the finished run's terms, and is removed when a later run starts its workers.

**Cost.** `summary.json` has one more field.

**Test.** In `tests/launch`, test_terms.py: `test_a_rerun_that_never_began_leaves_the_job_finished`.

**Found by** the independent review of 7604032.
