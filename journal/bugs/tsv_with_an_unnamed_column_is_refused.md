# TSV with an unnamed column is refused

**Showed.** A TSV with an empty column and a space in a name had short rows.

**Cause.** Two tabs in the header always meant that tabs only lined up.

**Fix.** The rows decide. One that fits both readings with other values is refused. See [the decision](../tables-line-by-line.md).

**Cost.** None.

**Test.** `test_a_column_by_its_name` in `tests/files/test_table_lines.py`, the cases "unnamed column between tabs" and after.

**Found by** a search of 074b70fd.
