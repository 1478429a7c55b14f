# A regrouped product underflowed unseen

**Showed.** In a loop, `sum[i](A[i, c] * w[i] * u[i])` lost what underflowed in `w * u`: 1e-295 became 0 under `flush subnormals`.

**Cause.** Tiny products were sought only if the matrix had an entry over 2^52, since they could not be told from plain zeros.

**Fix.** Nothing is regrouped any more. The vector holds both `w` and `u`, or the kernel holds the one that is a scalar, and each term is computed as written.

**Cost.** One more multiplication for each entry, and twice the bytes for that vector. The last bits of such sums have changed. A first attempt kept the regrouping
and stopped the job when `w * u` left the range: see `fading_product_stops_the_job`.

**Test.** `tests/sparse/test_as_if_dense.py`: `test_three_factors_overflow_and_underflow_as_written`, `test_a_product_with_a_scalar_is_computed_as_written`.

**Found by** the independent review of 7604032.
