# Last row called total in its second column is counted

**Showed.** The row `,Total,2` was one more pick.

**Cause.** Only the last row's first cell was looked at.

**Fix.** Every row's text is. See [the decision](../tables-line-by-line.md).

**Cost.** A last station called SUM needs `totals=none`.

**Test.** `test_a_column_by_its_name` in `tests/files/test_table_lines.py`, the cases "total in the second column" and after.

**Found by** a search of 074b70fd.
