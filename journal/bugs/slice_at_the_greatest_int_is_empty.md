# A slice at the greatest `int` was empty

**Showed.** `[k, 0..3] a = 1` did nothing, without a word, if `k` was the `min` of no indices.

**Cause.** The slice is `k..k + 1`, which wrapped.

**Fix.** That index is an error.

**Cost.** A scalar check, unless the index is a counter, a difference or known at launch.

**Test.** `tests/compiler/test_reads.py`: `test_a_region_beyond_the_greatest_int_is_an_error`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
