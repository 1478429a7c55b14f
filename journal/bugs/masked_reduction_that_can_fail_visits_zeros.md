# A reduction that can fail visits a sparse matrix's zeros under a mask of rows (open)

**Showed.** `[i in R where i % 2 == 0] y = scaled(by)[j in R](A[i, j])` is refused for lack of memory if `A` is vast and `scaled` has an `assert`. It ran at 7604032, so keeping such reductions within their guards caused it.

**Cause.** The mask becomes one more input of the reduction, and a traversal of the nonzeros does not take that form.

**Fix.** None yet, for want of time. The traversal should skip the rows that the mask leaves out. The guard is not undone, since without it programs hung or failed on rows that they had excluded.

**Cost.** None.

**Test.** `tests/compiler/test_guards.py`: `test_it_skips_them_under_a_mask_of_rows_too`, expected to fail.
