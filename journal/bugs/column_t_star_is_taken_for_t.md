# Column t star is taken for t

**Showed.** The field `t` got the column `t*`.

**Cause.** `plain_name` dropped every sign.

**Fix.** It drops only spaces, underscores, a unit, and a point or hyphen after a word.

**Cost.** A column such as `Event #` no longer answers to `event`.

**Test.** `test_a_column_by_its_name` in `tests/files/test_table_lines.py`, the cases "t*" to "R's spaces".

**Found by** a search of 074b70fd.
