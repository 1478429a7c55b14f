# An updated HDF5 scalar got a dimension

**Found by.** A review.

**Showed.** h5py's `file["dt"] = 0.5` had the shape (1,) after a write.

**Cause.** Only NetCDF's scalars were kept as such.

**Fix.** All are, and a finished job knows one for the array that it staged.

**Cost.** None.

**Test.** `test_a_scalar_dataset_stays_one_and_is_updated_once` in `tests/files/test_updates_in_place.py`.
