# A job repeated a write for ever while h5py looked at the file

**Showed.** A job wrote an HDF5 file from a machine that did not share the submitter's directory. A monitor opened that file with mode `a` now and then, and changed nothing. The write did not end until the monitor did.

**Cause.** [An earlier fix](delivery_misses_a_write_of_the_same_bytes.md) made a write start again if the file's date had changed, and the HDF5 library changes that whenever it opens a file for writing.

**Fix.** A job without `--pieces` goes by the bytes alone again. One with pieces also goes by the file's inode and date of birth, since Tessel's writes always make a new file.

**Cost.** One more field in a delivery's heading. With `--pieces`, on a file system that tells no dates of birth, a touch still makes the write start again, as a change does everywhere.

**Test.** `tests/files/test_pieces.py`: `test_but_not_if_the_file_was_only_touched`.

**Found by** a tester of that fix.
