# A user block destroyed an HDF5 file

**Showed.** Filling a declared but empty dataset of a file with a user block overwrote the superblock.

**Cause.** For a dataset without storage the library gives an offset that looks sound, if there is a user block.

**Fix.** A dataset is overwritten where it lies only if it is contiguous, in its own file, and has all its storage. The draft is closed with
a test of the result, and opened again, before values go in.

**Cost.** None.

**Test.** `tests/files/test_hdf5.py`: `test_a_file_with_a_user_block`.

**Found by** the independent review of 7604032.
