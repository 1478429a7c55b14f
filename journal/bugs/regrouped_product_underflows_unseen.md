# A regrouped product underflowed unseen

**Showed.** In a loop, `sum[i](A[i, c] * w[i] * u[i])` lost what underflowed in `w * u`: 1e-295 became 0 under `flush subnormals`.

**Cause.** Tiny products were sought only if the matrix had an entry over 2^52, since they could not be told from plain zeros.

**Fix.** `multiply_first`, which has both factors, feeds a mark for a product that overflowed or that underflowed to zero (`kernel/range_marks.h`).
The job stops if the largest entry could have brought an underflow back into range. If `w` or `u` is a scalar, nothing is regrouped any more, so the
answer is as written.

**Cost.** One more look at the vector in each regrouped product, and one more multiplication for each entry with a scalar. A job whose `w * u` is
subnormal, with entries over 1, may now stop; the message says what to write.

**Test.** `tests/sparse/test_as_if_dense.py`: `test_an_underflow_that_an_entry_would_have_prevented_is_an_error`,
`test_a_product_with_a_scalar_is_computed_as_written`.
