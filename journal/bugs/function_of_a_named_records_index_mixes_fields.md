# A function of a named record's index mixed its fields

**Found by.** A check of a fix.

**Showed.** `[i in region_of(m)] y = up_to(m, i)` added the fields together, though its sum, written out, stayed within one. So did a function that reads `m` from the top level.
So did an untyped parameter that was given a generic record, once calls were tied.

**Cause.** Only a call that saw a record over a generic region was tied to the index's field.

**Fix.** Every call that gets the index is. In it, a reduction that uses the index takes that field of any record [over the same regions](sum_over_unrelated_data_sees_one_part.md).

**Cost.** An instance for each field, also of functions that see no record.

**Test.** `named_record_beside_an_index` and `untyped_record_beside_an_index` in `tests/language/test_records.py`.
