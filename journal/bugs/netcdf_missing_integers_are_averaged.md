# NetCDF missing integers are averaged

**Showed.** A `_FillValue` of -9999 counted as a depth in an array of `i32`.

**Cause.** That of [the ignored scale](netcdf_integers_ignore_scale_and_offset.md).

**Fix.** A missing value is an error for an integer, as in a table.

**Cost.** A byte of 255 that NetCDF's default fill masks needs `,stored` too.

**Test.** `test_a_missing_value_is_no_integer` in `tests/files/test_netcdf_integers.py`.

**Found by** a search of 074b70fd.
