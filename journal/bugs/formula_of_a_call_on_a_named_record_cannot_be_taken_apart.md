# A formula of a call on a named record could not be taken apart

**Found by.** A check of [our fix](reduction_of_a_call_on_a_named_record_counts_twice.md).

**Showed.** `(cell(i) - cell(0)).vs` was refused. No release had this.

**Cause.** Only a call that was itself taken apart was spared the narrowing.

**Fix.** [As for whole cells](whole_cells_of_a_named_record_are_compared_by_one_field.md).

**Cost.** None.

**Test.** `whole_cells` in `tests/language/test_second_records.py`.
