# A spread result dropped an assertion

**Found by.** A lead from a check of a fix.

**Showed.** A reduction whose result is one large field ended with 0, although an `assert` on another field in its `combine` failed.

**Cause.** Only the result's field was combined.

**Fix.** Such a result is not left spread. Its state is still shared out while it is combined.

**Cost.** Every process gets that result whole.

**Test.** `tests/at_scale/test_assertions_in_combines.py`.
