# Unfit sparse argument ends the resident job

**Showed.** 0.1 in a matrix for an `f32 sparse` parameter ended the job.

**Cause.** A sparse array has a version from the start, so it passed for an input that was half replaced.

**Fix.** Entries replace a sparse array at once, so one that is still sparse after a failure is untouched.

**Cost.** None.

**Test.** `test_a_sparse_argument_that_does_not_fit_is_only_refused` in `tests/python/test_given_values.py`.

**Found by** a search of 074b70fd.
