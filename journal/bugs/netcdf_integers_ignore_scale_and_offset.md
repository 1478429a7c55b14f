# NetCDF integers ignore scale and offset

**Showed.** Packed elevations of 1200 m were read as 100 if declared `int`.

**Cause.** Declaring integers was also the way to ask for the stored numbers.

**Fix.** Every type gets the values, and `FILE:VARIABLE,stored` gets the stored numbers. 64-bit integers pass through a `long double`, so none is rounded.

**Cost.** Programs that wanted the stored numbers must say so. Integers now take the slower path of reals (not timed).

**Test.** `test_scale_and_offset_are_applied` in `tests/files/test_netcdf_integers.py`.

**Found by** a search of 074b70fd.
