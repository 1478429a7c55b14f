# A shelved project is applied twice

**Found by.** A check of a fix.

**Showed.** A finished job on one machine had replaced its input. Its project was renamed, and another took the old name. With other `--tiles` it then ran on its own result, with status 0.

**Cause.** [The guard](moved_and_upgraded_job_is_applied_twice.md) takes the file at the old path for the result.

**Fix.** A file is the result if it is in the result's place, has moved with the job's directory, or has the values that the job wrote. See [own results](../own-results.md).
Two relatives went with it. Any other command in between, even a mistyped one, made the directory forget. And a new folder of inputs was refused if the last one had been removed.

**Cost.** A run with `--job` and `--checkpoint off` now hashes its outputs.

**Test.** The first three in `tests/launch/test_own_results.py`.
