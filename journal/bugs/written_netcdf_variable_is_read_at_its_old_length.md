# A written NetCDF variable is read at its old length

**Found by.** A check of a fix.

**Showed.** A job that writes `b`, grows their dimension by writing `a`, and reads `b` gets 3 elements, though the file will have 5.

**Cause.** `expect_same_length` is not applied to a variable that the job wrote.

**Not yet fixed.** Nothing was tried.

**Test.** An expected failure in `tests/files/test_partial_updates.py`.
