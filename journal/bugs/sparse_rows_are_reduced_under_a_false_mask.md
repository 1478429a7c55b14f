# Sparse rows were reduced under a false mask

**Showed.** Over a sparse array, a user's reduction also ran on the rows that the mask leaves out, and there looped for ever or failed.

**Cause.** A query computes all rows. The test that should forbid that did not look at the reduction's own steps.

**Fix.** The effects of a reduction include those of its steps, and a guarded one that is `needs_guard()` is no query.

**Cost.** Such a reduction visits every index of its rows.

**Test.** `tests/compiler/test_guards.py`, "of masked sparse rows".
