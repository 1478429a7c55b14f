# h5py read NaN or -1 for a piece that it could not open

**Showed.** With a piece missing or cut short, or with four datasets of 256 pieces open at once under `ulimit -n 1024`, h5py gave the fill value without an error.

**Cause.** The HDF5 library takes any source of a virtual dataset that it cannot open for one that was never written, and no property makes that an error.

**Fix.** Filling in is itself made to fail. The user's dataset shows the whole of a second one in the same file, `~pieces-HASH`, which names the pieces. That one's numbers are of a valid
floating-point type (`H5T_NORM_MSBSET`) that the library cannot convert. Values that are there go straight from a piece to the reader's type, so only the fill value meets the conversion, and the read fails.
Tried with h5py and netCDF4 on HDF5 1.10.8; the source of later releases has the same refusal. Outputs of earlier versions are read as before.

Not taken: external storage is found from the reader's working directory or by an absolute path, so the output could not be moved, and a piece that is cut short reads as zeros. A filter needs
chunks in the file itself. Giving the user's own dataset that type kept netCDF4 from opening the file.

**Cost.** A change of format: the file lists one more dataset. The library's message does not name the piece. An output that holds booleans is written whole, since no conversion of an enumeration
fails. A dataset that was copied out of its file [then needed another way to its pieces](dataset_copied_out_of_its_pieces_file_is_nan.md).

**Test.** `test_h5py_gives_the_values_or_an_error` and the four after it in `tests/files/test_pieces.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
