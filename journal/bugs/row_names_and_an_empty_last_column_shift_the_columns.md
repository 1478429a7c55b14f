# Row names and an empty last column shift the columns

**Showed.** In R's table with row names, `depth` gave the longitudes.

**Cause.** Empty last cells were dropped until the row had the header's width.

**Fix.** A cell too many is refused if the first could be a row's name, or if other rows end in an empty cell. See [the decision](../tables-line-by-line.md).

**Cost.** Distinct first cells, with a separator after each row but not after the header, need `row_names=none`.

**Test.** `test_a_column_by_its_name` in `tests/files/test_table_lines.py`, the cases "R's row names" and after.

**Found by** a search of 074b70fd.
