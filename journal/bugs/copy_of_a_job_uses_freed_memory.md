# A copy of a `Job` used freed memory

**Showed.** Found by reading: after `copy.copy(job)`, collecting the original freed the handle that both held.

**Cause.** The handle's finalizer was tied to the first `Job`.

**Fix.** The handle is an object of its own, which copies share.

**Cost.** None.

**Test.** `test_a_copy_of_a_job_outlives_the_original` in `tests/python/test_exact_results.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
