# Open: h5py reads NaN or -1 for a piece that it cannot open

**Showed.** With a piece missing, or with four datasets of 256 pieces open at once under `ulimit -n 1024`, h5py gives the fill value without an error.
Tessel's own reader refuses.

**Cause.** The HDF5 library takes any source of a virtual dataset that it cannot open for one that was never written, and keeps the others open.

**Fix.** None is possible in the file: no property of a virtual dataset makes that an error. Fewer pieces only move the limit, and external storage,
which does fail, is found from the reader's working directory. The fill value is NaN or -1, so that it does not pass for a result.

**Cost.** None.

**Test.** `test_h5py_gives_the_values_or_an_error` in `tests/files/test_pieces.py`, expected to fail.
