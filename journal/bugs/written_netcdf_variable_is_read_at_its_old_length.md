# A written NetCDF variable is read at its old length

**Found by.** A check of a fix.

**Showed.** A job that writes `b`, grows their dimension by writing `a`, and reads `b` gets 3 elements, though the file will have 5.

**Cause.** `expect_same_length` is not applied to a variable that the job wrote.

**Fix.** [As for a variable that was not written](grown_netcdf_dimension_is_read_at_its_old_length.md). The staged one is padded with the fill value that it will get.

**Cost.** As there.

**Test.** `test_a_variable_is_not_read_at_its_old_length_after_its_dimension_has_grown` in `tests/files/test_what_a_path_means.py`.
