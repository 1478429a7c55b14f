# With `--checkpoint off`, copies of the keys served only one run

**Showed.** The same commands a second time: the submitter and the nodes waited for each other until their limits.

**Cause.** The directory of a job without checkpoints was given new keys for each run.

**Fix.** If the user starts the nodes, and the build is the same, the keys stay and the job takes a new name, as a finished one does that runs from the start again.

**Cost.** None.

**Test.** `tests/launch/test_terms.py`: `test_copies_of_the_keys_serve_a_job_that_runs_from_the_start_again`.

**Found by** a tester of the operator's tools.
