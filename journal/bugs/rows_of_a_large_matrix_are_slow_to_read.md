# A loop over a large matrix's rows had become ten times slower

**Showed.** With a block of 800 x 800 set in a matrix of 5,000 x 5,000, summing one row on each trip took over ten times as long as with `dense`.

**Cause.** Its size now made it sparse, and to read a piece of a sparse array takes a pass over all its entries.

**Fix.** A large array stays dense if a loop reads another row or window of it on each trip.

**Cost.** It takes its dense memory, as it used to. One that is vast, or whose size is computed from data, is still sparse, and [a column of it costs a search in each row](column_of_a_sparse_matrix_takes_a_whole_pass.md).

**Test.** `tests/sparse/test_staying_sparse.py`: `test_a_matrix_that_a_loop_reads_in_pieces_is_dense_if_it_fits`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
