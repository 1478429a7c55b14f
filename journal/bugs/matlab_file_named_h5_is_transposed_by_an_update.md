# A MATLAB file named `.h5` was transposed by an update

**Found by.** A search.

**Showed.** Such a file was read in MATLAB's order, and written in HDF5's. Release 0.2.0 used HDF5's for both.

**Cause.** A fix let MATLAB's mark overrule any ending, although version 7.3 is HDF5 too.

**Fix.** Where the file is both, its ending decides again. Refusing the write was tried first, but left a plain reading transposed against 0.2.0.

**Cost.** None.

**Test.** `test_a_matlab_file_that_is_named_as_hdf5_is_read_and_written_as_that` in `tests/files/test_partial_updates.py`.
