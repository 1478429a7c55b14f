# Open: .npz and .mtx outputs lose the sign of a zero

**Showed.** A dense array with -0 was written and read back. `atan2` then gave pi in place of -pi.

**Cause.** Those formats list nonzeros, and -0 is not listed.

**Tried.** We made the file that a fixed writer would make, with -0 listed. SciPy's `toarray` gave +0, and so did Tessel, compiled and interpreted. So the writer alone cannot mend it, and no more was built.
Listing -0 would make the file of `-A` as large as the dense matrix, unless the compiler stored `A` sparsely, so the bytes would depend on that choice. The readers add entries to +0, and would have to change too.

**Test.** `test_a_negative_zero_reads_back_from_a_list_of_entries` in `tests/files/test_limits_of_formats.py`, which is expected to fail.

**Found by** a tester, from a lead.
