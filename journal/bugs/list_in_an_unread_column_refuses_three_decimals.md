# A list in an unread column got three decimals refused

**Found by.** A check of [a fix](german_tsv_thousands_are_read_as_decimals.md).

**Showed.** `2.250` was refused if another row had `1,2`.

**Cause.** Only the comma's own row was searched for a decimal point.

**Fix.** All the rows are.

**Cost.** None.

**Test.** `tests/files/test_table_lines.py`: "a list beside other decimal points".
