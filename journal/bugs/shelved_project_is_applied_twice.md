# A shelved project is applied twice

**Found by.** A check of a fix.

**Showed.** A finished job on one machine had replaced its input. Its project was renamed, and another took the old name. With other `--tiles` it then ran on its own result, with status 0.

**Cause.** [The guard](moved_and_upgraded_job_is_applied_twice.md) takes the file at the old path for the result.

**Not yet fixed.** Nothing was tried. It should go by the hash of the job's write.

**Test.** An expected failure in `tests/launch/test_open_reruns.py`.
