# Channel pattern matches the stations name

**Showed.** `BH*` also gave the channel BDF of the station BH01.

**Cause.** The star ran over the dots of the whole name.

**Fix.** The pattern's parts match the name's last parts, each by itself.

**Cost.** `IU.ANMO.*`, which worked but was not documented, is now `IU.ANMO.*.*`.

**Test.** `test_a_star_reaches_over_no_dot` in `tests/files/test_miniseed_times.py`.

**Found by** a search of 074b70fd.
