# pandas column numbers become the first row

**Showed.** The header `0,1,2...` became a row of speeds.

**Cause.** It was known only together with an index.

**Fix.** It is refused unless the rows below show that pandas did not write them. Tessel writes a space before such a row of its own. See [the decision](../tables-line-by-line.md).

**Cost.** A true first row `0,1,2` may need `header=none`. A 0 above one column of integers is still a row, since too many lists begin so.

**Test.** `test_plain_numbers` in `tests/files/test_table_lines.py`, the cases "pandas's numbers" and after.

**Found by** a search of 074b70fd.
