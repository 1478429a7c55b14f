# Writing picks back destroyed the columns that were not read

**Showed.** A program read `time` from `picks.csv`, and wrote the picks there. The stations, the title and the comments were gone. Records in `.npy` and HDF5 lost their other fields likewise.

**Cause.** A read may take a part of a file, but a write replaced all of it.

**Fix.** A write to a file that the job has read is refused if it has fewer columns or fields. A table keeps its separator and its lines that are no rows.

**Cost.** The old table is read a few more times. A table with a column of text cannot be updated in place.

**Test.** `test_columns_that_were_not_read_are_not_lost` in `tests/files/test_updates_in_place.py`.

**Found by** a search for the cause of [the lost arrays of an .npz](writing_one_array_destroys_a_savez_archive.md) in other formats.
