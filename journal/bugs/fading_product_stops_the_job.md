# A product whose vector fades to nothing stopped the job

**Showed.** In a loop, `sum[i](A[i, c] * w[i] * u[i])` ended with an error once any `w * u` was subnormal and `A` had an entry over 1, as at the front of any wave. And where `A * w` overflows, it gave a finite number.

**Cause.** The term was taken as `A * (w * u)`, and the fix of `regrouped_product_underflows_unseen` could only guess whether that mattered.

**Fix.** The regrouping, its marks and its error are deleted. The vector holds both factors (`ProductLowering::take_both`).

**Cost.** See `regrouped_product_underflows_unseen`. The plan's encoding has changed.

**Test.** `tests/sparse/test_as_if_dense.py`: `test_three_factors_overflow_and_underflow_as_written`, `test_a_product_may_fade_to_nothing`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
