# To find the bounds of `x[i + j]` visited every pair of indices

**Showed.** `[i in R, j in R, k in 0..3 where i == j and x[i + j] > 0] A = 1` did not end for a million rows, and its memory grew. It took 2 s at f565d24.

**Cause.** [Bounds from arrays](band_between_arrays_visits_every_index.md) were sought for any operand that leaves out an index, by a scan of all the indices that it does follow.

**Fix.** Only operands whose subscripts each follow one index at most are scanned (`emit/support.cpp`), so a scan reads no element twice.

**Cost.** Other operands skip nothing, as before.

**Test.** `tests/sparse/test_staying_sparse.py`: `test_an_array_read_along_diagonals_is_not_scanned_for_bounds`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
