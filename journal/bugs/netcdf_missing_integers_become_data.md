# Rewriting a NetCDF integer variable turned its missing values into data

**Showed.** A `short` variable without a `_FillValue` held `[1 -- 3]`. Read as `int` and written back, it held `[1 -32767 3]`.

**Cause.** Without that attribute the mark is the default of the stored type, and the write changed the type.

**Fix.** If integers replace another type, `prepare_for_values` makes the old default the `_FillValue`.

**Cost.** A new value that equals the old mark (255, for a filled `ubyte`) is missing, as it would have been in the old variable.
A valid range is still dropped, since it would mask new values.

**Test.** `tests/files/test_netcdf.py`: `test_integers_keep_the_default_mark_of_their_old_type`; `test_a_value_does_not_become_a_mark` holds its limits.

**Found by** a tester of the callers and file formats.
