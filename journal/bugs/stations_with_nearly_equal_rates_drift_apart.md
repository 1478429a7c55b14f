# Stations with nearly equal rates drift apart

**Showed.** At 100 and 99.992 Hz, one arrival was read 28 samples apart after an hour.

**Cause.** That of [the moved window](miniseed_drift_moves_the_window.md).

**Fix.** The same. Several channels are always placed by their times.

**Cost.** Such a file needs `fill`.

**Test.** `test_channels_with_nearly_one_rate_do_not_drift_apart` in `tests/files/test_miniseed_times.py`.

**Found by** a search of 074b70fd.
