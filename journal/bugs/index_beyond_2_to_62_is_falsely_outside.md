# An index beyond 2^62 was falsely outside its array

**Showed.** An array whose indices are 2^62 or more could not be subscripted or shifted.

**Cause.** Bounding boxes are cut off at 2^62, and the bounds check used them. So did the copy that is made of a strided array for subscripts between its strides, which could crash or lose a store.

**Fix.** The check compares exact 128-bit extremes, and that copy counts from the array's first index.

**Cost.** None.

**Test.** `tests/compiler/test_reads.py`, `test_indices_may_be_any_ints`.

**Found by** the independent review of 7604032.
