# A short NetCDF record variable lost its end

**Showed.** A variable that was not written to the end of its unlimited dimension had too few elements.

**Cause.** The shape was the HDF5 dataset's.

**Fix.** `netcdf_shape` takes the longest variable of each unlimited dimension, and the rest is the fill value, so NaN.

**Cost.** Newly refused: such a variable that has no fill value.

**Test.** `tests/files/test_netcdf.py`: `test_a_variable_is_as_long_as_its_unlimited_dimension`.

**Found by** the independent review of 7604032.
