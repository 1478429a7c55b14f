# A NetCDF fill value rounded large integers

**Showed.** 64-bit integers were silently rounded if their variable had a `_FillValue`.

**Cause.** The library converted them to doubles before anything could see the loss.

**Fix.** They are read and compared as long doubles, and one that no double holds is refused unless it is scaled.

**Cost.** Unpacking is somewhat slower.

**Test.** `tests/files/test_netcdf.py`: `test_large_integers_are_never_rounded`.

**Found by** the independent review of 7604032.
