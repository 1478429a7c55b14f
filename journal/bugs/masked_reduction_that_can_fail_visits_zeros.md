# A reduction that can fail visited a sparse matrix's zeros under a mask of rows

**Showed.** `[i in R where i % 2 == 0] y = scaled(by)[j in R](A[i, j])` was refused for lack of memory if `A` was vast and `scaled` had an `assert` or an open loop. It ran at 7604032, so keeping such reductions within their guards caused it.

**Cause.** A query computed all rows or none, so a reduction that needs its guard could not be one.

**Fix.** The guard is stored as a bool for each result, and becomes the reduction's mask (`make_guard_a_mask` in `lower/reduce_queries.cpp`). A row takes its zeros in `finalize`, so that runs under the mask too.

**Cost.** A pass over the results. Where zeros count, the entries are listed, which takes ten to a hundred times as long as a product.

**Test.** `tests/compiler/test_guards.py`: `test_it_skips_them_under_a_mask_of_rows_too`, and the two after it.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
