# A reduction of a call that names a field still counted twice

**Found by.** A check of [our fix](reduction_of_a_call_on_a_named_record_counts_twice.md).

**Showed.** With `let p = x[k]; return p / p.vs`, the sum added every field over each region. So did 0.2.0.

**Cause.** The narrowed call could not be checked, so the whole tuple was added.

**Fix.** [As for whole cells](whole_cells_of_a_named_record_are_compared_by_one_field.md): the reduction takes its own field's part.

**Cost.** None.

**Test.** `cells_in_a_sum` in `tests/language/test_second_records.py`.
