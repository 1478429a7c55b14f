# A formula for part of a vast array made it dense

**Showed.** `[i in 0..90, j in 0..90] A = if i > j then 1 else 0` asked for 8 TB, though `A = 1` there did not. So did a band over a matrix's inside.

**Cause.** An array with one store that has a branch of zero kept its nonzeros only if the store covered it.

**Fix.** Otherwise it is now a store to a part, like any other.

**Cost.** One more version of such a statement.

**Test.** `tests/sparse/test_staying_sparse.py`: `test_few_stores_leave_a_vast_matrix_sparse`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
