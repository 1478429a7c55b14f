# A node with a read-only copy of the keys died when the job ran from the start again

**Showed.** The node ended with an error, and the job waited for it.

**Cause.** It had to write the new count of restarts in `keys/`.

**Fix.** If it cannot, it keeps the count in memory, and passes it to its workers.

**Cost.** None.

**Test.** `test_copies_of_the_keys_serve_a_job_that_runs_from_the_start_again[False]` in `tests/launch/test_terms.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
