# Open: a dataset in pieces that is copied out of its file reads as NaN

**Showed.** After h5py's `file.copy("t", other)`, h5py reads NaN, or -1, from the copy, without an error. Tessel refuses to read it. A copy of the whole file is right.

**Cause.** Since [a missing piece became an error](h5py_reads_fill_for_a_piece_it_cannot_open.md), the dataset shows a second one in its own file, which the copy lacks. Before, only a copy in another folder did this.
That fix stays, since it had NaN come from an untouched output.

**Tried.** The dataset can name both the second one and the pieces. With HDF5 1.10.8 the copy is then right, but every reader reads each byte twice, and HDF5 does not define what mappings that overlap mean.

**Test.** `tests/files/test_pieces.py`: `test_a_dataset_that_is_copied_into_a_file_beside_gives_its_values_or_an_error`, which is expected to fail.
