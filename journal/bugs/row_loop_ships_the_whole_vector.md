# A loop over compressed rows shipped the whole vector

**Showed.** Every process got the whole vector in every iteration, and a copy of the matrix, though it needed 14 elements of the others'.

**Cause.** A loop whose bounds differ by index becomes a function, whose computed subscripts needed whole tables.

**Fix.** Unless the tables are small, the call is first made in a sweep of its own (`lower/large_tables`), which reads them through `runtime/fetching_sweeper`. An element that has not come is a miss.
The index goes on for a bounded time on a zero, to show what else it reads, and its failures are ignored. The misses are fetched and the sweep runs again, until there are none. The next run starts with those elements.
This serves `for`, `while`, and functions however nested. Running the trips in step was the alternative. It was not built, since it costs a pass for each entry of the longest row, and cannot serve functions.

**Cost.** A round for each such call, an array of its results, and look-ups that are several times slower than in a copy. The statement is no longer fused with its neighbours, unless the tables are evidently small.
Whole copies remain where they are no worse, and for [a few cases](../../docs/language.md#functions) that cannot be fetched, such as a very long chain of reads that each depend on the last.

**Test.** `tests/at_scale/test_fetched_tables.py`, and `test_a_loop_over_compressed_rows_gets_only_its_entries` beside it.

**Found by** the independent review of 7604032.
