# Sparse rows were reduced under a false mask

**Showed.** Over a sparse array, a user's reduction also ran on the rows that the mask leaves out, and there looped for ever or failed.

**Cause.** A query computes all rows. The test that should forbid that did not look at the reduction's own steps.

**Fix.** The effects of a reduction include those of its steps, and a guarded one that is `needs_guard()` is no query.

**Cost.** Such a reduction visited every index of its rows, until [its guard became its mask](masked_reduction_that_can_fail_visits_zeros.md).

**Test.** `tests/compiler/test_guards.py`, "of masked sparse rows".

**Found by** the independent review of 7604032.
