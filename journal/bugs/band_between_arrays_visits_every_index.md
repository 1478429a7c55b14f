# Open: a band whose bounds are read from arrays visits every index

**Showed.** `[i in R, j in R where j >= low[i] and j < high[i]] A = 1` does not end for a million rows. Nor does `where j == p[i]`.

**Cause.** A sweep's support takes an array's element to be any number.

**Fix.** None has been tried. It needs the least and greatest of an operand in a box, and boxes that are cut by rows.

**Cost.** None.

**Test.** `tests/sparse/test_staying_sparse.py`: `test_a_band_between_arrays_is_visited_only_within_its_bounds`, which is expected to fail.
