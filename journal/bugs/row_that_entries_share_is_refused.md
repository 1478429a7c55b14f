# A reduction that can fail, shared by a row's entries, made a vast matrix dense

**Showed.** `[i in R, j in R where A != 0] B = A / checked[k in R](A[i, k])` was refused for 8 TB if `checked` had an `assert`. So was `B = A * checked[k in R](A[i, k])`. Both ran at 7604032.

**Cause.** As for [a mask of rows](masked_reduction_that_can_fail_visits_zeros.md): a traversal may no longer compute such a reduction for all rows. The statement fell back on a list, and visited a whole row for each entry.

**Fix.** It is computed first, for the rows in which the statement wants it (`lower/shared_rows.h`).

**Cost.** Such a statement is compiled in two versions, and a mask of entries takes one more pass. The old version serves if the rows are over 2^24 and more than a row's length, or if the guard has a reduction, or picks columns by formula alone.

**Test.** `tests/compiler/test_guards.py`: `test_so_it_does_where_a_rows_entries_share_it`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
