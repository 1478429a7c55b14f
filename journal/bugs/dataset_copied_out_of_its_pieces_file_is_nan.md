# A dataset in pieces that was copied into a file beside its own read as NaN

**Showed.** After h5py's `file.copy("t", other)`, h5py read NaN, or -1, from the copy, without an error. Tessel refused to read it.

**Cause.** Since [a missing piece became an error](h5py_reads_fill_for_a_piece_it_cannot_open.md), the dataset shows a second one in its own file, which the copy lacks.

**Fix.** The dataset also shows `index-HASH.h5`, a small file among the pieces that is built in the same way. So a copy gives the values, and an error if a piece is missing, also once the original
is gone or rewritten. Every disk that gets a piece gets the index, and a write keeps the pieces that an index in use names. The two mappings overlap. HDF5 does not define their order, but both give
the same values or an error. Tried with h5py, netCDF4, `h5copy` and `h5repack` on HDF5 1.10.8, and by reading with 1.14.2.

Not taken: naming the pieces themselves a second time leaves a copy with NaN for a missing one. Naming the original file fails when that is renamed. A second mapping that only tests for the pieces
would spare the second reading, but a piece that only the test could open would be read as zeros.

**Cost.** A change of format: one more file for each dataset. Readers read the values twice, the second time from the cache: 320 MB took h5py 0.58 s instead of 0.43, and Tessel 0.8 s instead of 0.7.
[A copy that cannot open the index](copy_without_its_folder_of_pieces_is_nan.md) still reads as NaN.

**Test.** `test_a_dataset_that_is_copied_into_a_file_beside_gives_its_values_or_an_error` and the two after it in `tests/files/test_pieces.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
