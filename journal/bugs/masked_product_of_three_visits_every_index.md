# Open: a vast product of three factors, under a mask of its sum, does not end

**Showed.** With matrices of a million rows that are mostly zeros but not declared `sparse`, `[i in R, j in R] B = sum[k in R where k != j](A[i, k] * S[k, j] * q[k])` runs on and on, also at 7604032.
With `sum[l in 0..3](U[k, l])` for `q[k]`, and `where i != j`, f565d24 refused it for memory before the work; since [that result stays sparse](sum_that_seems_to_stray_visits_every_index.md), it starts, and runs on until memory fails (with 6 GB).
It takes seconds without the sum's mask, without the third factor, or with the matrices declared `sparse`.

**Cause.** Not traced to its line. `explain` shows that with the mask, which follows an index of the result, the sum is no longer run as a product of two sparse matrices.

**Fix.** No fix was tried. The mask could go into the factor whose indices it follows, as a user can do: `[k in R, j in R] S = if k != j then S else 0`.

**Cost.** None.

**Test.** `tests/sparse/test_staying_sparse.py`: `test_a_product_of_three_factors_stays_sparse_under_a_mask_of_its_sum` is expected to fail.
