# A write into a user's HDF5 or NetCDF file dated it

**Showed.** The same program wrote into copies of one file, a second apart, and left other bytes: for a new group in a NetCDF file, and for any dataset in a file made with h5py's `libver="latest"` or `track_order=True`.
The values were right.

**Cause.** Only the dataset was made without dates. In the newer format the library also dates the groups that it makes on the way, and each group whose links change.

**Fix.** In the process that runs the library, its clock stands at zero (`hdf5_gate.cpp`).

**Cost.** Such a group, if Tessel makes or changes it, has the date zero, as an undated one has.

**Test.** `tests/files/test_hdf5.py`: `test_so_it_does_in_a_users_file_whose_groups_are_dated`.

**Found by** a tester of clients and connectors.
