# A stacked zero did not fill a record

**Showed.** `(d, 0)` was refused as the right side of `(data(m), lambda * m)`.

**Cause.** The fields of `R` were taken from `b`, and the default was used only if it had as many.

**Fix.** `default_regions.cpp` gives `b` the shape of the default before anything is split.

**Cost.** None.

**A wrong guess.** The first version refused `(d, d, 0)` over one region, which is one array of triples until it is split. The reproducer of another bug showed that.

**Test.** `tests/language/test_records.py`: `test_a_number_fills_a_part_that_is_a_record`.

**Found by** a search of 074b70fd.
