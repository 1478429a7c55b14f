# A NetCDF coordinate variable with two unlimited dimensions made shapes too short

**Showed.** With `a(a, b)` of 2 by 5 and `n(b)` of which 3 were written, `n` was read with 3 elements and status 0. The `netCDF4` package gives 5. The coordinate variable itself was cut short likewise.

**Cause.** HDF5 attaches no dimension to another, so such a variable lists its dimensions only by number, in `_Netcdf4Coordinates`. Tessel followed only references.

**Fix.** `netcdf_shape` follows those numbers too.

**Cost.** Opening a variable that has an unlimited dimension looks at every object of its file. In a file of 2,000 groups, a read takes 7 times as long as before.

**Test.** `tests/files/test_netcdf.py`: `test_a_coordinate_variable_may_have_further_unlimited_dimensions`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
