# Between tabs, rows with `#` after an empty first column are dropped (open)

**Found by.** A check of a fix.

**Showed.** If no row has a first cell, and the second is `#1`, `#2`, no row is read. So it was in 0.2.0.

**Cause.** [The doubt](tsv_row_with_an_empty_first_cell_and_a_hash_is_dropped.md) needs an unmarked row with a first cell.

**Fix.** **Not fixed.** Reading all such lines as rows was tried, and counted indented comments. Raising the doubt also where no row is left should mend it.

**Cost.** None.

**Test.** An expected failure in `tests/files/test_open_doubts.py`.
