# A NetCDF output was scaled twice

**Showed.** Values written over a variable were read back multiplied by its old `scale_factor`.

**Cause.** The attributes that say how to unpack the old numbers stayed.

**Fix.** `prepare_for_values` removes them. For real numbers `_FillValue` becomes NaN; integers keep their marks, since they were read with
them.

**Cost.** Newly refused: integers for a scaled variable, which could be its values or its stored numbers.

**Test.** `tests/files/test_netcdf.py`: `test_writing_a_variable_changes_only_its_values`,
`test_integers_keep_their_mark_for_missing_values`.

**Found by** the independent review of 7604032.
