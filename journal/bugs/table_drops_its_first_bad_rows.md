# Table drops its first bad rows

**Showed.** A column whose first cell was `#DIV/0!` lost that row.

**Cause.** Every first line without a number was a title.

**Fix.** A title must have words, and must not have a row's width together with a number or a mark for one. See [the decision](../tables-line-by-line.md).

**Cost.** A first cell that is an unknown word still passes for the name of its column.

**Test.** `test_plain_numbers` in `tests/files/test_table_lines.py`, the cases that end in "first".

**Found by** a search of 074b70fd.
