# A new NetCDF variable reads back shorter than it is published

**Found by.** A check of a fix.

**Showed.** A job added `raw`, made `time` longer, and read `raw` back as it had written it. The published one had a further row of NaN.

**Cause.** A new variable gets its dimensions when it is merged, and `grown_shape` foresees growth only for those of the old file.

**Fix.** `grown_shape` repeats the choice, in the order of the writes: see [fewer guesses about files](../fewer-guesses-about-files.md#a-new-netcdf-variable).
Never choosing an unlimited dimension was built, and mends this case. But every new variable on a square grid then loses `time`, which is far more common, so it was not kept.

**Cost.** None.

**Test.** `test_a_new_variable_reads_back_as_it_is_published_when_another_grows` in `tests/files/test_updates_in_place.py`.
