# `--trap-nan` missed a NaN that picked an index

**Found by.** A check of a fix.

**Showed.** `max_at(sta / lta).index` gave the index of a 0 / 0.

**Cause.** Taking a field never counted as losing a NaN.

**Fix.** It does if the record is a reduction's result.

**Cost.** None.

**Test.** `tests/runtime/test_nan_traps.py`.
