# Ditto marks swallow rows of a table

**Showed.** Every second row with a ditto mark vanished.

**Cause.** Two lone quotes made one cell of two lines.

**Fix.** They are refused as a quote that is not closed.

**Cost.** None.

**Test.** `test_a_column_by_its_name` in `tests/files/test_table_lines.py`, the cases "ditto marks".

**Found by** a search of 074b70fd by a tester.
