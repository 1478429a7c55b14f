# A vast product of three factors, under a mask of its sum, did not end

**Showed.** With matrices of a million rows that are mostly zeros but not declared `sparse`, `[i in R, j in R] B = sum[k in R where k != j](A[i, k] * S[k, j] * q[k])` ran on and on.
With a third factor over another region than `R`, and `where i != j`, it ran until memory failed.

**Cause.** Zeros may be skipped only if `q` is finite. That hazard was narrowed by the mask, to `k != j and q[k] is not finite`, and so took a visit to every `k` and `j`.
And a masked sum that might read outside an array lost its sparse result, since the statement's mask was stored for it.

**Fix.** A hazard whose mask brings in more indices is tested without it first (`lower_hazard_test`). A product of sparse matrices that can fail only by such a read keeps its sparse result, and has the mask stored only if it would fail without.

**Cost.** More kernels to compile for such statements: from 2% to 64% more code in three examples. If `q` does hold a NaN, or is too short, every index is visited as before, after one more round.

**Test.** `tests/sparse/test_staying_sparse.py`: `test_a_product_of_three_factors_stays_sparse_under_a_mask_of_its_sum` and `test_its_masks_still_hide_a_nan_and_a_missing_element`.

**Found by** attacking [an earlier fix](sum_that_seems_to_stray_visits_every_index.md).
