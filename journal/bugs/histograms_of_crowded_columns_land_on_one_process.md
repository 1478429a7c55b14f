# Histograms of crowded columns landed on one process

**Found by.** A search of 074b70fd.

**Showed.** A histogram was made for each column of a sparse matrix whose nonzeros crowd in neighbouring columns. One of 64 processes received over 40 times the mean.

**Cause.** Every tile has a state for most crowded columns, and sent it straight to the column's owner.

**Fix.** [Deputies](../crowded-owners.md) combine them on the way. That process now receives 5 times the mean.

**Cost.** A second leg of messages, where an owner is crowded.

**Test.** `tests/at_scale/test_crowded_columns.py`: `test_a_histogram_for_each_column`.
