# The pieces of a kept dataset were removed

**Showed.** A second run removed the pieces of a dataset that the user had renamed in order to keep it.

**Cause.** Everything else in the dataset's folder was taken for stale.

**Fix.** Only files that are named like pieces are removed, and only if no dataset names them, in the new file or in an HDF5 file, copy or
original beside it. If one of those cannot be read, nothing is removed.

**Cost.** A write that has old pieces opens the HDF5 files beside it. Pieces that a job's kept original names stay until the next run writes
that dataset. A copy that only the submitter has, and rank 0's machine does not see, is not known.

**Test.** `tests/files/test_pieces.py`: `test_only_pieces_that_nothing_names_are_removed`.

**Found by** the independent review of 7604032.
