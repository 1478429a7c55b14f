# NetCDF not a time is a number

**Showed.** xarray's NaT was read as -9.2e18.

**Cause.** xarray stores the least 64-bit integer, with no `_FillValue`.

**Fix.** That number is missing in a variable whose unit is one of time. Here we differ from netCDF4 on purpose.

**Cost.** None.

**Test.** `test_what_is_not_a_time_is_missing` in `tests/files/test_netcdf_integers.py`.

**Found by** a search of 074b70fd.
