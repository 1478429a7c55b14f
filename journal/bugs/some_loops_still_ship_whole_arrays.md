# Some loops still get whole copies of arrays of which they need little (open)

**Showed.** A loop that follows 300 links from one index, or that reads 40 neighbours of each, gives every process the whole array. The results are right.

**Cause.** [Fetching](row_loop_ships_the_whole_vector.md) takes a pass and a round for each read that depends on the one before, and its look-ups are several times slower than those in a copy.
So it gives up after ten passes, or after four look-ups on one process for each element. The sweeps of sparse products and of stores to sparse arrays have no version that fetches.

**Fix.** None was tried, for want of time. Raising the limits would trade these bytes for passes and time.

**Test.** `test_no_loop_that_needs_little_takes_a_whole_copy` in `tests/at_scale/test_fetched_tables.py`, expected to fail.
