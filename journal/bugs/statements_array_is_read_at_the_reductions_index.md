# The statement's array was read at the reduction's index

**Showed.** `[Stations] d = min[Events](abs(sx - ex))` gave every station one distance.

**Cause.** The doubtful read was refused only if something else used the statement's index.

**Fix.** The one rule in `check/implicit_index.cpp` (the manual's "Arrays without subscripts"): an array that belongs to an outer index may borrow the reduction's only if nothing else uses that one.

**Cost.** Refused, not given a meaning by names: that would silently have changed `[Line] y = sum[Early](x * w)`, which is now refused too.

**Test.** `tests/diagnostics/second_readings.tsl`, and the generator `tests/oracle/names.py`.

**Found by** the independent review of 7604032.
