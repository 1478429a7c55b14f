# The row of a town at 1950 m was taken for a title

**Found by.** A check of a fix.

**Showed.** `Albuquerque,1950` above the header was dropped.

**Cause.** A word and a year passed for a title whatever parted them.

**Fix.** Only a space may. `Albuquerque 1950` still passes for one, since it looks just like `Survey 2020`.

**Cost.** None.

**Test.** `tests/files/test_doubtful_lines.py`.
