# A sum over a chain of `f32` matrices rounded midway

**Showed.** `sum[j, k](A[i, j] * B[j, k])` of 2^24, 1 and -2^24 gave 0 with sparse arrays, and 1 with dense ones.

**Cause.** `nest_join` made it a sum of sums, and the inner one was rounded to `f32`.

**Fix.** The nested sums and their factors have the type of the total (`ir::total_type`), and the result is rounded once.

**Cost.** The vectors between the sums are twice as large. The products are not rounded to `f32` one by one, so the last bit may differ from the dense
sum's, as with any regrouping.

**Test.** `tests/sparse/test_as_if_dense.py`: `test_a_sum_over_a_chain_keeps_wide_totals`.

**Found by** the independent review of 7604032.
