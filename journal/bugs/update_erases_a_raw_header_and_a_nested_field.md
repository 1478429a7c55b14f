# An update erased a raw file's header, and a nested field

**Found by.** A check of a fix.

**Showed.** A raw file read with `skip=` or `at` and written back lost its other bytes. HDF5 records lost an inner field that was not read.

**Cause.** The guard passed raw files, and compared only outer names in HDF5.

**Fix.** Both are refused.

**Cost.** None.

**Test.** `tests/files/test_partial_updates.py`.
