# Stored numbers that were written back lost their scale

**Showed.** `m.nc:vs,stored`, read as `f64` and written back, turned 3.5 km/s into 500.

**Cause.** The option that [mended the ignored scale](netcdf_integers_ignore_scale_and_offset.md) let reals hold stored numbers, but a write takes reals for values.

**Fix.** The option is only for integers, which are refused for a variable that is scaled.

**Cost.** None.

**Test.** `test_scale_and_offset_are_applied` in `tests/files/test_netcdf_integers.py`.

**Found by** a check of that fix.
