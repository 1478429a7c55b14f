# A keyed sum of a vast sparse array never ended

**Showed.** `sum[i, j per label[i] * 3 + label[j]](A)` over a million rows and columns ran for ever, and a key that really was outside was not reported.

**Cause.** The fix of `stray_key_or_store_at_a_zero_goes_unreported` evaluated such keys at every index, and on finding one outside visited every index again.

**Fix.** `lower/strays.cpp` also bounds a key by the least and greatest of the elements in it. It never makes more than 2^30 visits, and in a larger space reports at once what it finds.

**Cost.** That message names no index. See `stray_key_at_a_zero_of_a_vast_array` for what is left.

**Test.** `tests/sparse/test_as_if_dense.py`: `test_no_key_makes_a_sum_visit_a_vast_array`, `test_a_key_or_store_outside_a_vast_array_is_reported_without_a_visit`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
