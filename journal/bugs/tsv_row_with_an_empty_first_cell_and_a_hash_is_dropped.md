# Between tabs, a row with an empty cell before `#2` was dropped

**Found by.** A search.

**Showed.** A sheet that named its line only in the first row, and numbered its shots `#1`, `#2`, gave one row.

**Cause.** The tab was taken to indent a comment.

**Fix.** Such a line is a row if it has a row's cells and can be read.

**Cost.** None.

**Test.** `tests/files/test_table_lines.py`: "a hash after an empty cell".
