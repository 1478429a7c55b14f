# A statement without indices failed on a read

**Showed.** With a sparse `A`, a short `t` and `n = 0`, `[i in 0..n] y = sum[j in R](A[i, j] * t[j])` failed on `t[j]`. So did a sum inside another under a mask that held nowhere. With a dense `A` both ran.

**Cause.** A product fed its vector, and a query computed its rows, if the guard held anywhere; nobody asked whether the statement had an index. And the query looked only at its own subscripts, not at those of reductions inside it.

**Fix.** Both ask `has_indices` if they might fail, and the query asks `reduction_may_fail`.

**Cost.** A vector that might stray is checked element by element, unless the statement's sizes are written as numbers.

**Test.** `tests/compiler/test_sparse_guards.py`: `test_a_statement_without_indices_reads_nothing`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
