# Whole cells of a named record were compared by one field

**Found by.** A check of [our fix](reduction_of_a_call_on_a_named_record_counts_twice.md).

**Showed.** With `fn cell(k) = m[k]`, `where cell(i) != cell(0)` compared one field only. No release had this.

**Cause.** The fix narrowed every named record whose call still passed. But `!=` of tuples does not go part by part.

**Fix.** A record whose fields have the same bounds is no longer narrowed, as in 0.2.0. A reduction takes its own field's part of the result instead.

**Cost.** Fields whose bounds are equal only when the program runs are still narrowed.

**Test.** `whole_cells` in `tests/language/test_second_records.py`.
