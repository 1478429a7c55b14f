# Between tabs, rows with `#` after an empty first column are dropped

**Found by.** A check of a fix.

**Showed.** If no row has a first cell, and the second is `#1`, `#2`, no row is read. So it was in 0.2.0.

**Cause.** [The doubt](tsv_row_with_an_empty_first_cell_and_a_hash_is_dropped.md) needs an unmarked row with a first cell.

**Fix.** Such a line is in doubt unless the table is plainly indented: it has other rows, and neither they nor its header have a first cell. Reading all such lines as rows was tried first, and counted indented comments.

**Cost.** A row that is struck out after a named, empty column needs `comments=skip`.

**Test.** `tests/files/test_table_lines.py`: "hashes after an empty column", and the three cases below it.
