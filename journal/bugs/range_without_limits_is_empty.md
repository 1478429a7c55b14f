# A range of 2^63 indices or more was empty

**Showed.** `intersect(R, int(-inf)..int(inf))` had no indices, and `for k in -1..int(inf)` made no trips.

**Cause.** `range_make` turned a count that overflows into 0.

**Fix.** Making such a range is an error, in kernels, in the interpreter and in `--set`. A range holds its count, so it cannot be represented.

**Cost.** Such programs are newly stopped with an error. A range whose start may be negative, and whose length is not evident, now counts as code that can fail; a function that loops over one no longer runs in lanes.

**Test.** `tests/compiler/test_reads.py`, `test_a_range_that_cannot_be_counted_is_an_error`.

**Found by** the independent review of 7604032.
