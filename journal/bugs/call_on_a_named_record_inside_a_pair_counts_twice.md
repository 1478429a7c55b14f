# Open: a call on a record inside a pair counts twice

**Found by.** A check of [a fix](reduction_of_a_call_on_a_named_record_counts_twice.md).

**Showed.** With `fn cell(k) = m[k]` and fields over equal regions, `sum[i in region_of(m)]((cell(i), 1))` adds every field once for each field. So does the sum of `cell(i)` alone, if `m` is a tuple without names. 0.2.0 did too.

**Cause.** The call gives the whole cell, and the reduction takes its own part only of a whole input that has the fields' names.

**Not fixed.** Narrowing the record in the call [broke comparisons of cells](whole_cells_of_a_named_record_are_compared_by_one_field.md). Taking any pair apart [broke pairs of sums](pair_of_sums_over_a_tuple_collapses_to_one_number.md).
A tuple's type would have to say that its parts are a record's fields.

**Test.** `test_right_or_refused` in `tests/language/test_second_records.py`, expected to fail.
