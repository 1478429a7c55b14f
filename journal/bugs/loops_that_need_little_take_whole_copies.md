# Loops that needed little took whole copies

**Showed.** On 4 processes each received 7 MB for a loop that follows 300 links or reads 40 neighbours, and 22 MB for a loop over compressed rows in a sparse store or product. They now receive 0.4 MB at most.

**Cause.** [Fetching](row_loop_ships_the_whole_vector.md) ran the whole sweep in each pass, so it gave up after ten passes, or four look-ups for each element. Sparse stores and products had no version that fetches.

**Fix.** Only the blocks that missed something run again. There is no limit on useful look-ups, and after ten passes the search goes on while it has wasted less than copies would cost. A store to a sparse array has both versions, and a product's vector has its calls made first.

**Cost.** A chain takes a round for each link that is on another process, the first time: 239 rounds for 19 in the example. A look-up in a process's own rows needs no call, but one of another's element is several times slower than in a copy,
so a loop that reads a few of those very often is slower than it was with copies (at f565d24): about ten times, for one that does nothing but add up a thousand of them at each index. A product whose vector calls such a function takes one more pass, unless the arrays are evidently small.

**Test.** `test_no_loop_that_needs_little_takes_a_whole_copy` in `tests/at_scale/test_fetched_tables.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
