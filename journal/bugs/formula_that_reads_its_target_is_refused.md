# A vast matrix whose only store was `+=` was refused for memory

**Showed.** `[i in R, j in R where i == j] A += 1` needed 8 TB for a million rows, if `A` was not declared `sparse` and had no other store. With `=` it took a second.

**Cause.** The sweep that keeps a formula's nonzeros read `A`, which had never been written and so had no storage. It was given dense storage for that.

**Fix.** A target that its formula reads starts sparse (`visit_all_for_sparse` in `lower/store_queries.cpp`).

**Cost.** None.

**Test.** `tests/sparse/test_staying_sparse.py`: `test_a_formula_may_read_the_zeros_that_it_replaces`.

**Found by** trying variants of [gathered bounds](gathered_bound_visits_every_index.md).
