# An index was shared out among a record's fields

**Showed.** `x[(c + d) % shape(R)]` read only the diagonals of a record of two 2-D arrays.

**Cause.** A plain tuple was shared out beside any operand that differed by field, if the counts agreed.

**Fix.** `is_shared_out` in `shared_tuples.cpp` tells a field's data from a measure of its region. A tuple goes whole to a measure or an index. Where it suits both the fields and each field's own tuple, it is refused.

**Cost.** Newly refused: `shape(m) - (0, 1)`, `sum[c in Grid](m * c)`, and `(1, 2)` beside two arrays of pairs.

**Test.** `tests/language/test_records.py`: `index_and_distance`, `index_times_field`, `index_or_weights`, `shape_or_fields`.

**Found by** a search of 074b70fd.
