# Three kinds of loop still get whole copies of arrays of which they need little

**Showed.** A loop that follows 3,000 links from one index, a function that fills a band of a vast matrix, or one in a reduction inside a reduction, gives every process the whole array. The results are right.

**Cause.** Each link that leads to another process takes a round, so [the search](loops_that_need_little_take_whole_copies.md) is given up once it has cost more than the copy would.
And a call that fetches stores a result for every index of its region, masked or not, which for a band is far more than the copy. So it is for forty calls at each index, on few processes.

**Fix.** The limit on chains was raised from ten links to what the copy costs; without any, a chain of a million links would take a million rounds. For the band, fetching inside the sparse store itself was designed and not built:
the rest of the statement would run on the zeros that stand in for missed elements, and could hang or call C on them.

A call in a reduction inside a reduction took copies on any number of processes, since the version that joins the two cannot fetch: 48 MB for each of 4, in six trips. That version is now chosen only where copies will do.
It costs an array for the inner results. The test's third case still takes copies, rightly: its calls' results would be 16 MB a tile, and the copies are 12.8.

**Then** [one sweep for any table](../one-sweep-for-any-table.md) cured the band and the nested reduction, since a search stores no results. A very long chain still takes a copy, which costs less than its rounds: that is a choice, and the manual says so. The copy is now one for each machine.

**Test.** `test_no_loop_that_needs_little_takes_a_whole_copy` and `test_a_very_long_chain_of_reads_ends_on_whole_copies` in `tests/at_scale/test_fetched_tables.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
