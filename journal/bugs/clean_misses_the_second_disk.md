# `clean` missed the second disk

**Found by.** A search of 16550526.

**Showed.** On a host that does not share the job's directory, a finished job's stripes stayed on its second scratch disk.

**Cause.** A folder counted as a store only with a pledge or the note of a directory, and that one has neither.

**Fix.** A copy, or the note that the job has finished, counts too.

**Cost.** None.

**Test.** `test_clean_finds_the_second_disk_of_a_host_that_shares_nothing` in `tests/launch/test_copies_and_stores.py`.
