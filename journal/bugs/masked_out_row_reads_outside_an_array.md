# A row that the mask left out stopped the job

**Showed.** With a sparse `A` and a short `t`, `[i in R where i < 3] y = sum[j in R where j < i](A[i, j] * t[j])` failed at (6, 5). With a dense `A` it ran.

**Cause.** A query computed all the rows if any was wanted. That is harmless if every row reads the same elements of `t`, but not if a condition on the row decides which.

**Fix.** Such a reduction takes the statement's guard as a mask (`ReducePattern::needs_mask_`).

**Cost.** A pass for the mask, and perhaps a list in place of a traversal, if it has both such a condition and a read that might stray.

**Test.** `tests/compiler/test_sparse_guards.py`: `test_a_row_that_is_masked_out_reads_nothing`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
