# A mask of sparse rows was read though its statement had no index

**Showed.** `[i in R, k in 0..0 where y[i + 1] > 0] Y = checked[j in R](A[i, j])` reported a read outside `y`. The interpreter reads nothing.

**Cause.** [The guard was stored](masked_reduction_that_can_fail_visits_zeros.md) by a sweep over `i` alone, whose reads are checked before it runs.

**Fix.** That sweep, and the query, run only if the statement has indices.

**Cost.** None.

**Test.** `tests/compiler/test_guards.py`: `test_its_mask_reads_nothing_where_there_is_no_index`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
