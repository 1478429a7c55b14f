# A usual `mean` or `max` in the last row was refused

**Found by.** A check of a fix.

**Showed.** A table whose first column lists statistics, or ends in `max_iter`, was refused for its totals. No release had this.

**Cause.** Any such leading word counted, however the column began.

**Fix.** It must be the whole word, and the first row must not have one too.

**Cost.** None.

**Test.** `tests/files/test_table_lines.py`.
