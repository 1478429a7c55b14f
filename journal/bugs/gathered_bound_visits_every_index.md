# Open: a band whose bounds are gathered visits every index

**Showed.** `[i in R, j in R where j == low[p[i]]] A = 1` takes 10^12 visits for a million rows. So does a bound that is read from a vast sparse array. The results are right.

**Cause.** A sweep's support knows the bounds only of dense operands with affine subscripts ([how](band_between_arrays_visits_every_index.md)). A gather may give anything, or fail.

**Fix.** None was tried, for want of time. The gather could be stored first, under the part of its guard that follows its indices, as a user can do: `[i in R] first = low[p[i]]`.

**Cost.** None.

**Test.** `tests/sparse/test_staying_sparse.py`: `test_so_is_one_whose_bounds_are_gathered` is expected to fail.
