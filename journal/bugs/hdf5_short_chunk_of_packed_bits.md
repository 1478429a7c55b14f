# A short chunk behind scale-offset or n-bit was read as garbage

**Showed.** The library read beyond the chunk, and the run ended with status 0.

**Cause.** `ChunkTest` knew neither filter, and did not undo a shuffle that came after another filter.

**Fix.** It works out from their settings how many bytes they will read.

**Cost.** None.

**Test.** `tests/files/test_hdf5_links.py`: `test_a_short_chunk_of_packed_bits_is_refused` and
`test_a_short_chunk_of_packed_records_is_refused`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
