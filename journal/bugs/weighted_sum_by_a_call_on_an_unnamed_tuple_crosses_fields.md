# Open: a weighted sum by a call on an unnamed tuple crosses fields

**Found by.** A check of [a fix](pair_of_sums_over_a_tuple_collapses_to_one_number.md).

**Showed.** With `fn weight(k) = w[k]` for a tuple `w` over one region, `sum[i in R](weight(i) * x[i])` is a pair, of each weight times all the fields. Release 0.2.0 is right.

**Cause.** By reading: in a reduction over a generic region, `is_shared_out` takes any unnamed tuple that follows the index for that index, as in `x * c`.

**Not fixed.** Two fixes mended it and [were undone](call_on_a_named_record_inside_a_pair_counts_twice.md). To spare an operand that has `Takes::part_of_tuple` was not tried.

**Test.** `test_right_or_refused` in `tests/language/test_second_records.py`, expected to fail.
