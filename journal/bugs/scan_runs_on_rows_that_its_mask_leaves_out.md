# A scan ran on rows that its mask leaves out

**Showed.** Found while testing guards. `[i in R, j in C where i > 0] y = scan sum[j](a[i - 1, j])` stopped with a false error, and a step with a loop could hang.

**Cause.** A scan took only that part of its guard which is the same at every index.

**Fix.** If its inputs or steps need a guard, or may read outside an array, it first counts which lines have a wanted result, and masks the others.

**Cost.** One more pass and round, for those scans only.

**Test.** `tests/compiler/test_guards.py`, "scan of the row above" and "in a scan".
