# A new NetCDF variable misses an unlimited dimension (partly open)

**Found by.** A search.

**Showed.** `anomaly = v - 1` has `phony_dim_2` in place of `time`. In a group, it missed the dimensions of the groups above. The values are right.

**Cause.** Where no length is in doubt, the choice is left to NetCDF's library, which matches neither kind.

**Fix.** Tessel attaches the fixed dimensions of groups above. **The rest is open.** Attaching an unlimited one was built, and undone, since [a job then read back another shape than it published](new_netcdf_variable_reads_back_shorter_than_it_is_published.md).

**Cost.** None.

**Test.** `test_a_new_variable_gets_unlimited_dimensions_and_those_of_groups_above` in `tests/files/test_updates_in_place.py`, of which one case is expected to fail.
