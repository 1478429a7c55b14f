# Open: a reduction in a condition may read outside an array, unreported, at a sparse array's zeros

**Showed.** `A = if sum[k in 0..40](x[abs(i - j) + 2 * k]) > 0 then A else 0` gives no error if `A` is stored sparsely and the sum leaves `x` only where `A` is zero. The interpreter reports it. Nothing outside `x` is read.

**Cause.** [The search for failures at the zeros](condition_that_fails_at_a_zero_goes_unreported.md) does not look at the reads of a reduction that follows all the statement's indices.

**Fix.** None yet, for want of time.

**Test.** `tests/sparse/test_as_if_dense.py`: `test_so_is_a_read_outside_an_array_by_a_reduction_in_the_condition`, expected to fail.
