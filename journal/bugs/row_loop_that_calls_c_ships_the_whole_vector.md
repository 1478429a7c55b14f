# A loop over compressed rows that called C shipped the whole vector

**Showed.** With one `extern fn` in the loop, each of 8 processes received 92 MB in 10 iterations, where it needed a few elements.

**Cause.** [Fetching](row_loop_ships_the_whole_vector.md) goes on with zeros after a miss, and C may not be given those, so such calls were left out.

**Fix.** After a miss the index makes no call of C (`kernel::may_call_out`), and takes a zero for its result too.

**Cost.** That of fetching. C may be called again with the same values, as it always might. An array that is passed to C is still a whole copy.

**Test.** `test_a_loop_that_calls_c_fetches_and_gives_it_only_true_values` in `tests/at_scale/test_fetched_tables.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
