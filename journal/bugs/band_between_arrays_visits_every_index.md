# A band whose bounds were read from arrays visited every index

**Showed.** `[i in R, j in R where j >= low[i] and j < high[i]] A = 1` did not end for a million rows. Nor did `where j == p[i]`.

**Cause.** A sweep's support took an array's element to be any number.

**Fix.** It takes the least and greatest in a box of each operand that follows only some of the indices (`runtime/support.cpp`). Where neighbouring rows are unlike, boxes are cut by rows first.

**Cost.** A byte or so for each element of those operands. A row that is unlike its neighbours takes some microseconds. A bound that is itself gathered, as `low[p[i]]` is, or read from a vast sparse array, [needed a further fix](gathered_bound_visits_every_index.md). The plan has one more field.

**Test.** `tests/sparse/test_staying_sparse.py`: `test_a_band_between_arrays_is_visited_only_within_its_bounds`, and `test_bounds_from_arrays_hide_no_error_and_no_nan`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
