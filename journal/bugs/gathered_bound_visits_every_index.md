# A band whose bounds were gathered visited every index

**Showed.** `[i in R, j in R where j == low[p[i]]] A = 1` took 10^12 visits for a million rows. So did a bound that was read from a sparse array. The results were right.

**Cause.** A sweep's support knows the bounds only of dense operands with affine subscripts ([how](band_between_arrays_visits_every_index.md)). A gather may give anything, or fail.

**Fix.** Such a read is first stored for each row (`lower/row_bounds.h`). That runs outside the mask, so it never fails: it marks the rows whose checks would, and the sweep makes those checks where the program has them.

**Cost.** A second version of such a sweep to compile, and up to nine bytes a row for each bound. It is used if rows have over 1,024 indices, and are at most 2^24, or no more than a dense array in the bound has elements.
A subscript that calls a function that can fail, or that is several gathers deep, is left as it was, like any formula that has no bounds.

**Test.** `tests/sparse/test_staying_sparse.py`: `test_so_is_one_whose_bounds_are_gathered` and `test_a_gathered_bound_fails_only_where_it_is_read`.

**Found by** trying variants of [the fix for bounds in arrays](band_between_arrays_visits_every_index.md).
