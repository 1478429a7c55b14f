# A new NetCDF variable missed an unlimited dimension

**Found by.** A search.

**Showed.** `anomaly = v - 1` had `phony_dim_2` in place of `time`. In a group, it missed the dimensions of the groups above.

**Cause.** Where no length was in doubt, the choice was left to NetCDF's library, which matches neither kind.

**Fix.** Tessel attaches those itself. It takes an unlimited one only from other variables of the same shape, in two or more dimensions. A vector that had that length by chance would otherwise be padded when the dimension grew.

**Cost.** Such a variable is chunked.

**Test.** `test_a_new_variable_gets_unlimited_dimensions_and_those_of_groups_above` in `tests/files/test_updates_in_place.py`.
