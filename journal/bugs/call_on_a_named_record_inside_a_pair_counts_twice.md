# A call on a record inside a pair counts twice

**Found by.** A check of [a fix](reduction_of_a_call_on_a_named_record_counts_twice.md).

**Showed.** With `fn cell(k) = m[k]` and fields over equal regions, `sum[i in region_of(m)]((cell(i), 1))` adds every field once for each field. So does the sum of `cell(i)` alone, if `m` is a tuple without names. 0.2.0 did too.

**Cause.** The call gives the whole cell, and the reduction takes its own part only of a whole input that has the fields' names.

**Fix.** `refuse_whole_cells` refuses an input that comes of a cell and still has a tuple of the record's shape, other than one written in the reduction.
Earlier, narrowing the record in the call [broke comparisons of cells](whole_cells_of_a_named_record_are_compared_by_one_field.md), and taking any pair apart [broke pairs of sums](pair_of_sums_over_a_tuple_collapses_to_one_number.md).

**Cost.** A call that makes another tuple of that shape from a cell is refused too, since types do not tell them apart.

**Test.** `test_one_field_or_all_is_not_guessed` in `tests/language/test_second_records.py`.
