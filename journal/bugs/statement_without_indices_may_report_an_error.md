# Open: a statement that has no index may report an error of its mask

**Showed.** `[i in R, k in 0..0 where x[i + 1] > 0] Y = max[j in R](D[i, j])` reports a read outside `x`, as it did at 7604032. The interpreter reads nothing. With any `k` the error is a true one.

**Cause.** What does not follow `k` is computed by a sweep without it. That `k` has no values is at best one more condition of that sweep (`has_results_` in `lower/reductions.cpp`), and the runtime checks the mask's reads before it.

**Fix.** None was tried, for want of time. [Masked sparse rows](mask_of_rows_is_read_in_an_empty_region.md) are put in a branch, but to do so with every statement would part neighbouring reductions.

**Cost.** None.

**Test.** `tests/compiler/test_guards.py`: the first case of `test_nor_does_any_statement_without_indices_fail` is expected to fail.
