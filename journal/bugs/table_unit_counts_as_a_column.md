# Table unit counts as a column

**Showed.** Under `time lat lon depth (km)`, `depth` gave the longitudes.

**Cause.** The unit was a name, and a date with its time made the rows as long.

**Fix.** A unit stays with its name, and a time of day must be below a name that says so. See [the decision](../tables-line-by-line.md).

**Cost.** None.

**Test.** `test_a_column_by_its_name` in `tests/files/test_table_lines.py`, the cases "units between spaces" and after.

**Found by** a search of 074b70fd.
