# A check whose bounds follow the indices crashed the compiler

**Showed.** `sum[i in R, j in R where flatten((1, 1), [0..i + 2, 0..3]) > 0](...)` over a sparse array ended with status 70. It came with the fix of `condition_that_fails_at_a_zero_goes_unreported`.

**Cause.** The search compared a subscript's bounds with those of its range once, outside the sweep, though the range named an index.

**Fix.** It takes that shortcut only for a range that is the same at every index.

**Cost.** None.

**Test.** `tests/compiler/test_sparse_guards.py`: `test_a_condition_may_have_a_check_whose_bounds_follow_the_indices`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
