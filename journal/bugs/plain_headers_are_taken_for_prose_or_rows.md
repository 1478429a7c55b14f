# Plain headers were taken for prose or rows

**Found by.** A check of a fix.

**Showed.** `time bx by btot`, `freq per vel` and the title `Survey 2020` were refused. No release had this.

**Cause.** The rules for prose and for a row above the header were too wide.

**Fix.** Each was narrowed. That went too far: see [the title](title_with_dt_equals_is_the_header.md) and [the row](row_above_the_header_with_1950_is_dropped.md).

**Cost.** None.

**Test.** `tests/files/test_table_lines.py`.
