# An update of a misnamed file erased its other arrays

**Found by.** A search.

**Showed.** An archive from `numpy.savez` called `m.npy` was read by its contents, and replaced by one array.

**Cause.** Only HDF5 and MATLAB files were known in disguise.

**Fix.** A file that was read in another format than it would be written in is refused, unless it was an `.npy`, which holds nothing else.

**Cost.** None.

**Test.** `test_an_archive_with_the_wrong_ending_keeps_its_other_arrays` in `tests/files/test_partial_updates.py`.
