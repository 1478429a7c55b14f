# An unused index read one field at another's indices

**Found by.** A search.

**Showed.** `[i in R] y = sum[j in R](term(i, j))` summed the field of `i` over every field's region, if `term` ignores `i`. 0.2.0 was wrong too.

**Cause.** A call was tied to the field of the first index among its arguments.

**Fix.** It is tied to the innermost index for which it is given a record (`tie_among`).
That alone made the sum cover all fields if `term` was written out, and one if it was called, as the random tests showed. So to pass an index now always counts as using it.

**Cost.** None.

**Test.** `unused_index` in `tests/language/test_second_records.py`.
