# Run wraps repeated entries of a matrix

**Showed.** 300 hits of a cell, as uint8, became 44.

**Cause.** `tocsr` adds repeated entries in their own type.

**Fix.** Such a matrix is passed as COO, and Tessel adds them. Others are saved as before, so that a stored job's inputs still compare equal.

**Cost.** None.

**Test.** `test_repeated_entries_are_added_in_64_bits` in `tests/python/test_given_values.py`.

**Found by** a search of 074b70fd.
