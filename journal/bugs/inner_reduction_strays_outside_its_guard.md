# An inner reduction read outside an array where it was not wanted

**Showed.** With a sparse `A` and a `W` of five columns, `[i in R, j in R where j < 5] B = if A != 0 then sum[k in K](W[k, j]) else 0` failed at `j = 5`.
So did `if j < 5 then A * sum[k in K](W[k, j]) else 0`.

**Cause.** A reduction whose subscripts are plain indices was taken to be safe anywhere, though an index may run over more than its array has.
A traversal computed it beforehand for all indices, and so did the test that a factor is finite.

**Fix.** A traversal refuses it (`can_go_first`). The test of hazards first asks whether it would stray (`lower_reductions_stay_inside`), as it does of any other read.

**Cost.** Only where an index's range is not evidently its array's: a list in place of a traversal, and one more test.

**Test.** `tests/compiler/test_sparse_guards.py`: `test_nor_does_an_inner_reduction_where_it_is_not_wanted`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
