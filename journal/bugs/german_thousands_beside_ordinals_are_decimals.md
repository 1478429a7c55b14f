# German thousands beside ordinals are read as decimals (open)

**Found by.** A check of a fix.

**Showed.** Between tabs, `1.250` beside `0,75` is 1.25 if another column has `1.`, `1.1` or `13.04`. So it was in 0.2.0.

**Cause.** Any decimal point removes [the doubt](german_tsv_thousands_are_read_as_decimals.md).

**Fix.** **Not fixed.** While most points did not, tables with a list such as `1,2` were refused. A point without a digit after it need not count.

**Cost.** None.

**Test.** An expected failure in `tests/files/test_open_doubts.py`.
