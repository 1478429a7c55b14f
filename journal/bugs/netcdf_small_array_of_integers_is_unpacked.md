# Small arrays of integers were unpacked

**Showed.** `int[2]` and `(int, int)` got a NetCDF variable's scaled values, not the stored ones.

**Cause.** Only the whole element was asked whether it is an integer.

**Fix.** All its numbers are.

**Cost.** None.

**Test.** `tests/files/test_netcdf.py`: `test_integers_inside_an_element_get_the_stored_numbers`.

**Found by** the independent review of 7604032.
