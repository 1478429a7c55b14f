# A pair of sums over a tuple collapsed to one number

**Found by.** A check of [our fix](whole_cells_of_a_named_record_are_compared_by_one_field.md).

**Showed.** For a pair of arrays `m`, `sum[i in region_of(m)]((weight(i) * m[i], weight(i)))` gave one number. No release had this.

**Cause.** A pair without names was taken to have a part for each field, if any call in it had read a whole cell.

**Fix.** Only a tuple with the fields' names is.

**Cost.** For a tuple of arrays without names, [0.2.0's mistake](call_on_a_named_record_inside_a_pair_counts_twice.md) is back.

**Test.** `pair_of_sums` in `tests/language/test_second_records.py`.
