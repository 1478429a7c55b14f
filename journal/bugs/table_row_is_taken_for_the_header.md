# Table row is taken for the header

**Showed.** The column `Mw` was empty if another column held the text `Mw`.

**Cause.** A line was asked whether it named the columns before whether it was a row.

**Fix.** The search ends at the first line that is a row under the header so far. A last line below numbers is no header. See [the decision](../tables-line-by-line.md).

**Cost.** None.

**Test.** `test_a_column_by_its_name` in `tests/files/test_table_lines.py`, the cases "a cell has its column's name" and after.

**Found by** a search of 074b70fd.
