# Two columns by one filter passed for all the rows

**Found by.** A check of a fix.

**Showed.** A job read two columns of the P picks, which were half the table, and wrote a table of the old length. The S picks were lost, with status 0.

**Cause.** To let P and S be read apart and written together, the new guard added up the filters' counts. We had thought a chance match improbable, but half the rows is usual.

**Fix.** That rule is removed. One reading must have taken all the rows.

**Cost.** A job that reads a table only through filters cannot replace it.

**Test.** `test_two_readings_of_half_the_rows_are_not_one_of_all` in `tests/files/test_partial_updates.py`.
