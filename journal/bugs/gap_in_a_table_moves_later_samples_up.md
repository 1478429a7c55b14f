# Gap in a table moves later samples up

**Showed.** The rows `,,` that pandas writes for a gap vanished.

**Cause.** Below a header, a line of separators was always blank.

**Fix.** In a table of only numbers it is refused, also for integers. See [the decision](../tables-line-by-line.md).

**Cost.** Such a table needs `empty_rows=nan` or `empty_rows=skip`.

**Test.** `test_a_column_by_its_name` in `tests/files/test_table_lines.py`, the cases "gap" and after.

**Found by** a search of 074b70fd.
