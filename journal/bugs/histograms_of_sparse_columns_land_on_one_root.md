# Histograms of sparse columns land on one process

**Still open.** No fix has been tried yet.

**Showed.** For 1.6 MB of nonzeros, one of 32 processes receives 124 MB.

**Cause.** A traversal along dimensions gives each tile a whole state for each result that it touches.

**To try.** Bound the state, as for a whole reduction, so that a large one goes by a list and a keyed reduction.

**Test.** `test_histograms_of_sparse_columns_are_not_gathered` in `tests/at_scale/test_ordinary_spellings.py`, which is expected to fail.
