# The stored results of a call took far more memory than the copy that they spared

**Showed.** `sum[i in R](spectrum(i))`, which reads a vector of 8 MB and gives 1,000 numbers at each index, ran out of memory for 8 GB of results. It came with [fetching](row_loop_ships_the_whole_vector.md).

**Cause.** `large_tables` weighed the results against the copies by their counts of elements.

**Fix.** It weighs their bytes.

**Cost.** None.

**Test.** `test_large_results_are_not_stored_to_spare_a_small_copy` in `tests/at_scale/test_fetched_tables.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
