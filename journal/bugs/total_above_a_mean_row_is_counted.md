# Total above a mean row is counted

**Showed.** The last rows Total and Mean, or Sum, were picks.

**Cause.** Only the last row was looked at, for one word.

**Fix.** That of [a total in the second column](last_row_called_total_in_its_second_column_is_counted.md).

**Cost.** None.

**Test.** `test_a_column_by_its_name` in `tests/files/test_table_lines.py`, the cases "total and mean" and "subtotal".

**Found by** a search of 074b70fd by a tester.
