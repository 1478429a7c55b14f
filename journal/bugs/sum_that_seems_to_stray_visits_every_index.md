# A sum that only seemed to stray made a vast statement visit every index

**Showed.** With sparse matrices of a million rows, and `q` and `U` long enough but declared over other regions, these never ended:
`B = A * sum[k in R where k < j](S[j, k] * q[k])`, and `[i in R, j in R where i != j] B = sum[k in R](A[i, k] * S[k, j] * sum[l in 0..3](U[k, l]))`.
Other factors that are sums took five times as long. That came with the fixes of `inner_reduction_strays_outside_its_guard` and `empty_statement_reads_outside_an_array`.

**Cause.** The test for a stray read tried the sum's mask at every index. And a masked product that might stray lost its sparse result.

**Fix.** `lower_reductions_stay_inside` first compares the indices' ranges with the arrays', which takes no pass. A masked product keeps its sparse result,
and looks at its mask only if it would stray.

**Cost.** Where a range does leave an array, the test takes a round of its own.

**Test.** `tests/compiler/test_sparse_guards.py`: `test_a_sum_that_only_seems_to_stray_leaves_a_vast_statement_sparse`, `test_a_product_of_sparse_matrices_fails_only_if_it_is_wanted`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
