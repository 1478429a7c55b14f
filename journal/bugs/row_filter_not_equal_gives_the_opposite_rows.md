# Row filter not equal gives the opposite rows

**Showed.** `quality!=bad` read just the bad rows.

**Cause.** That of [t*](column_t_star_is_taken_for_t.md): `quality!` matched `quality`.

**Fix.** The same. There is no such column.

**Cost.** None.

**Test.** `test_a_column_by_its_name` in `tests/files/test_table_lines.py`, the cases "not equal".

**Found by** a search of 074b70fd by a tester.
