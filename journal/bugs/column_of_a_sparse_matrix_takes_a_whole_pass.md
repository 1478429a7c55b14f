# Each column of a sparse matrix took a pass over all its entries

**Showed.** A loop that summed each column of a matrix of 5,000 x 5,000, whose size was computed from data, took 70 s. At 7604032, where it was dense, it took 0.3 s. Rows were not slow.

**Cause.** To list a piece of a sparse array, only its rows were narrowed down.

**Fix.** Within each row its columns are too, by a search. That has one home, `Sorted::for_each_around`.

**Cost.** None. A column now costs a search in each row that has entries, where a dense one costs a read in each row.

**Test.** `tests/sparse/test_staying_sparse.py`: `test_a_column_costs_a_search_in_each_row_and_not_a_pass_over_all_entries`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
