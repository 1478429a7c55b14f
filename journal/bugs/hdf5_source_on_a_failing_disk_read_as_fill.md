# A source on a failing disk was read as fill

**Showed.** If a read failed just as the library opened a source of a virtual dataset, that part was the fill value.

**Cause.** The library takes any failure to open a source for its absence.

**Fix.** The gate sees the library's reads too, and a failed one is a WorldError.

**Cost.** None.

**Test.** `tests/files/test_hdf5_links.py`: `test_a_source_that_the_disk_fails_to_read_is_not_taken_for_missing`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
