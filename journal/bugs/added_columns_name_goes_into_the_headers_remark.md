# A new column's name went into the header's remark

**Found by.** A search.

**Showed.** `event time # by hand` gained a column, and could no longer be read. No release had this.

**Cause.** The name was appended to the line. So was its unit, after the line's empty cells had been cut off.

**Fix.** Both go just after the last column.

**Cost.** None.

**Test.** `test_no_name_or_remark_comes_to_stand_by_other_values` in `tests/files/test_partial_updates.py`.
