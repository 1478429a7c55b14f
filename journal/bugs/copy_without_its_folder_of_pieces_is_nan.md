# A limit of HDF5: a dataset in pieces that is copied away from its folder reads as NaN

**Showed.** A dataset was copied out of its file into one that has no folder of pieces beside it. h5py read NaN, or -1, from the copy, without an error; Tessel refuses to read it. The same happens
beside the folder if the copy is open for writing while the original dataset is open for reading, since the library then wants to write to the index too. It has been so since there were pieces.

**Cause.** The copy has only its own type, fill value and mappings. The HDF5 library takes every source that it cannot open for one that was never written.

**Tried.** Such a read can fail only in converting the fill value. Giving the user's own dataset a type that cannot be converted keeps netCDF4 from opening the file, and no type of integers is like that.
With unlimited mappings the copy would be an empty array, which is no error either. External storage does fail, but is found from the reader's working directory.
Naming the index by its absolute path too would serve a copy on the same machine, but the file's bytes would depend on its directory, and an output that was gathered elsewhere would fail on the
pieces that its first place lacks. The copying itself can be made to fail only by an attribute that cannot be read, on which every tool that lists attributes would fail too.
A second attempt looked for a mapping or a property that fails only in the copy, with a small C program on HDF5 1.10:

| With the source missing, and | The read |
|---|---|
| An undefined fill value | Succeeds, and leaves the buffer as it was |
| Filling set to never | Succeeds, with 0 |
| One more mapping, to a group, or to a file that is not HDF5 | Succeeds, with the fill value |
| One more mapping, to the copy's own name | Crashes the reader, and would work only under that name |

All are worse than NaN.
[A copy beside the folder](dataset_copied_out_of_its_pieces_file_is_nan.md) has been mended.

**Test.** `test_a_dataset_that_is_copied_away_from_its_pieces_reads_as_any_virtual_one_does` in `tests/files/test_pieces.py` shows the same with h5py alone. `tests/files/test_limits_of_formats.py` has it as expected to fail, and `docs/files.md` states the limit.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
