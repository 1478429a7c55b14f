# Between tabs, a row with an empty cell before `#2` was dropped

**Found by.** A search.

**Showed.** A sheet that named its line only in the first row, and numbered its shots `#1`, `#2`, gave one row.

**Cause.** The tab was taken to indent a comment.

**Fix.** Such a line is in doubt if it has a row's cells and a number, and `comments=` settles it. The first fix took it for a row, and a check found that an indented comment then became a row of NaN.

**Cost.** None.

**Test.** `tests/files/test_table_lines.py`: "a hash after an empty cell".
