# Row filter hides a header in another order

**Showed.** With `phase=P`, the second of two joined files gave residuals for times.

**Cause.** Its header failed the filter, and was dropped unseen.

**Fix.** Rows that are not chosen are checked too. See [the decision](../tables-line-by-line.md).

**Cost.** None.

**Test.** `test_a_column_by_its_name` in `tests/files/test_table_lines.py`, the cases "joined in another order" and after.

**Found by** a search of 074b70fd.
