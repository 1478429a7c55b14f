# NetCDF did not see a boolean, complex or record output

**Showed.** After such an array was written to a `.nc` file with status 0, `netCDF4` listed no such variable. Whatever copied the file through NetCDF dropped it.

**Cause.** The NetCDF library silently passes over a dataset whose compound or enumerated type is not among the file's named types.

**Fix.** The write names the type and its parts in the root group, as `0typeDEPTH_HASH`, so that they come first also in a file that keeps no order of creation. Refusing would have stopped programs that read such files with h5py or Tessel.

**Cost.** The file lists those types. For a dataset whose name sorts before them they start with `+`, which `nccopy` refuses. The `netCDF4` package still skips, with a warning, a record that holds a boolean.

**Test.** `tests/files/test_netcdf.py`: `test_the_library_sees_what_is_not_a_real_number`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
