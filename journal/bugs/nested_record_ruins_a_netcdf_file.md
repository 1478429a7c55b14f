# A record with a small array of records kept NetCDF from opening the file

**Showed.** After a record with a field such as `Pick[2]`, `c64[2]` or `f32[2][3]` was added to a `.nc` file, with status 0, `netCDF4` could not open that file, nor so read its other variables.

**Cause.** [Types are named](netcdf_does_not_see_a_complex_output.md) so that NetCDF sees them, and it examines every named type on opening the file.

**Fix.** Such a type is not named, as none was before.

**Cost.** NetCDF passes over that variable. h5py and Tessel read it.

**Test.** `tests/files/test_netcdf.py`: `test_a_record_that_the_library_cannot_read_does_not_keep_it_from_the_rest`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
