# Another option applied a finished job to its own result

**Found by.** A search of 16550526, and a review.

**Showed.** A finished job on one machine that had replaced its input ran again on that result, with status 0, if its command came with a larger `-n`, with `--trap-nan` or after an upgrade.

**Cause.** Only the very same job was checked for inputs that it had replaced.

**Fix.** So is any job with the same program and `param`s.

**Cost.** None.

**Test.** In `tests/launch/test_finished_jobs.py`: `test_nor_is_it_applied_to_its_own_result`.
