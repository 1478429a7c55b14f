# A mask that read a vast matrix, in a store over three indices, was refused for memory

**Showed.** `[i in R, j in R, k in R where i == j and j == k and A[i, j] == 0] C = 1` needed 16 TB for a million rows. It worked before [gathered bounds were stored](gathered_bound_visits_every_index.md).

**Cause.** The test of whether the bounds are few enough to store read the region of their rows, which only the branch that stores them declares. So it saw no rows, and passed.

**Fix.** It counts the rows from the statement's own region (`note_cost` in `lower/row_bounds.cpp`).

**Cost.** None.

**Test.** `tests/sparse/test_staying_sparse.py`: `test_bounds_as_many_as_a_vast_matrix_has_elements_are_not_stored`.

**Found by** a tester of the fix of gathered bounds.
