# A count by a sparse key left out the zeros

**Showed.** `how_many[Rows, Columns per A % 3]()` counted only the nonzeros of a sparse `A`.

**Cause.** Whether there are gaps to fill was read from the list of their inputs, which is empty for a reduction that has none.

**Fix.** `ReducePattern::has_gaps_` says it.

**Cost.** None.

**Test.** `tests/sparse/test_as_if_dense.py`: `test_a_reduction_without_inputs_counts_the_zeros`.

**Found by** the independent review of 7604032.
