# Comma before a unit cuts off the decimals

**Showed.** Under `Depth, km;Vp, km/s`, 12,5 was read as 12.

**Cause.** Any separator would do by which the wanted names appeared.

**Fix.** The rows choose the separator, and then the names are looked for. A unit after a comma is a unit. With no other separator the line is refused. See [the decision](../tables-line-by-line.md).

**Cost.** None.

**Test.** `test_a_column_by_its_name` in `tests/files/test_table_lines.py`, the cases "unit after a comma" and after.

**Found by** a search of 074b70fd.
