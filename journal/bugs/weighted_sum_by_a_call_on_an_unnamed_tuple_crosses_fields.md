# A weighted sum by a call on an unnamed tuple crosses fields

**Found by.** A check of [a fix](pair_of_sums_over_a_tuple_collapses_to_one_number.md).

**Showed.** With `fn weight(k) = w[k]` for a tuple `w` over one region, `sum[i in R](weight(i) * x[i])` is a pair, of each weight times all the fields. Release 0.2.0 is right.

**Cause.** By reading: in a reduction over a generic region, `is_shared_out` takes any unnamed tuple that follows the index for that index, as in `x * c`.

**Fix.** A tuple that comes of reading a record's cell is no longer taken for the index.

**Cost.** With an index of several dimensions it could still be that, and is refused.

**Test.** `test_meaning[weights_by_a_call]` in `tests/language/test_second_records.py`.
