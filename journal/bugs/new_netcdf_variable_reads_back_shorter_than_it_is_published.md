# A new NetCDF variable reads back shorter than it is published (partly open)

**Found by.** A check of a fix.

**Showed.** A job added `raw`, made `time` longer, and read `raw` back as it had written it. The published one had a further row of NaN.

**Cause.** A new variable gets its dimensions when it is merged, and `grown_shape` foresees growth only for those of the old file.

**Fix.** [The change that made this common](new_netcdf_variable_misses_an_unlimited_dimension.md) was undone. **It is open** where two dimensions have one length, since Tessel must then choose them. `grown_shape` would have to repeat that choice, in the order of the writes; that was not tried.
Never choosing an unlimited dimension was built, and mends this case. But every new variable on a square grid then loses `time`, which is far more common, so it was not kept.

**Cost.** None.

**Test.** `test_a_new_variable_reads_back_as_it_is_published_when_another_grows` in `tests/files/test_updates_in_place.py`, of which one case is expected to fail.
