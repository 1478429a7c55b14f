# A damaged NetCDF-3 name gave another variable

**Showed.** With one bit changed in the name `y`, `a.nc:x` gave the values of y.

**Cause.** The later of two variables with one name took the place of the first.

**Fix.** The format allows no such pair, so it is refused.

**Cost.** None.

**Test.** `test_two_netcdf_variables_cannot_have_one_name` in `tests/files/test_damaged_headers.py`.

**Found by** [changing each byte of a header](../fuzzing-the-readers.md).
