# A comment after a tab was a row of NaN

**Found by.** A check of [a fix](tsv_row_with_an_empty_first_cell_and_a_hash_is_dropped.md).

**Showed.** A table between tabs gained a row, with status 0.

**Cause.** That fix took any such line with a row's cells for a row.

**Fix.** It is in doubt only if it also has a number, and is otherwise a comment.

**Cost.** None.

**Test.** `tests/files/test_table_lines.py`: "a comment after a tab".
