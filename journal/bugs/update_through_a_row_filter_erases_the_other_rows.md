# An update through a row filter erased the other rows

**Showed.** A program read `picks.csv:event=1`, and wrote those picks back. A part that was read with `at` did the same.

**Cause.** Nothing recorded how a file had been read.

**Fix.** The job notes each reading's options, and such a write is refused. `at` is noted for tables, `.npy` and HDF5, but not when a member of an `each` reads.

**Cost.** A file cannot be cropped in place.

**Test.** `test_a_table_is_updated_as_it_was_read` in `tests/files/test_updates_in_place.py`.

**Found by** a check of a fix.
