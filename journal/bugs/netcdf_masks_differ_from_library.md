# NetCDF masks differed from the library's

**Showed.** A valid range in unpacked units made everything NaN, and missing bytes were read as numbers.

**Cause.** Attributes were applied whatever their type, and bytes and 64-bit integers had no default fill value.

**Fix.** As in `netCDF4`: an attribute that the stored type cannot hold is ignored, and every type has its default, bytes only if the
variable is filled.

**Cost.** Newly refused: several numbers in `scale_factor`, `add_offset`, `valid_min` or `valid_max`.

**Test.** `tests/files/test_netcdf.py`: `test_the_same_values_are_missing_as_for_the_library`.

**Found by** the independent review of 7604032.
