# A lambda that captured the index mixed fields

**Found by.** A check of a fix.

**Showed.** `[i in R] y = weighted(x, fn(j) = w(i, j))` added a record's fields together.

**Cause.** The index was looked for only among a call's values.

**Fix.** It is also looked for in what function arguments have captured.

**Cost.** None.

**Test.** `tests/language/test_records.py`.
