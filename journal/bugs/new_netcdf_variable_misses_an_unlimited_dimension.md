# A new NetCDF variable misses an unlimited dimension

**Found by.** A search.

**Showed.** `anomaly = v - 1` has `phony_dim_2` in place of `time`. In a group, it missed the dimensions of the groups above. The values are right.

**Cause.** Where no length is in doubt, the choice is left to NetCDF's library, which matches neither kind.

**Fix.** Tessel attaches both kinds. The unlimited one had to wait until [a job could foresee the shape that it publishes](new_netcdf_variable_reads_back_shorter_than_it_is_published.md).

**Cost.** Such a variable lies in chunks, which the library's one process fills.

**Test.** `test_a_new_variable_gets_unlimited_dimensions_and_those_of_groups_above` in `tests/files/test_updates_in_place.py`.
