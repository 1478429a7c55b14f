# A rerun on one machine found its own result

**Found by.** A check of a fix.

**Showed.** A finished job that ran from the start saw its earlier outputs through `exists` or `glob`, and gave another answer with status 0.

**Cause.** Each run on one machine listed its inputs anew, also what it had seen in folders.

**Fix.** The same job keeps those lists, as on many machines.

**Cost.** None.

**Test.** `test_a_run_from_the_start_does_not_find_its_own_result` in `tests/launch/test_finished_jobs.py`.
