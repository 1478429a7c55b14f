# Open: a region that is moved beyond the greatest `int` wraps

**Showed.** `(0..10) at int(inf)` and `int(inf) of (0..10)` have negative indices, with no error.

**Cause.** `range_at` and `range_of` add as integers do.

**Fix.** None, for want of time. A check like that of `grow_without_limit_is_empty` would do, but would make every such region one that can fail.

**Cost.** None.

**Test.** `tests/compiler/test_reads.py`: `test_a_region_beyond_the_greatest_int_is_an_error`, which is expected to fail.
