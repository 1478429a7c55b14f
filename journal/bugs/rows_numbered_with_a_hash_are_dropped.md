# Rows numbered with a hash are dropped

**Showed.** Shots called #1, #2... were read as an empty array.

**Cause.** Every line that starts with `#` or `%` was a comment.

**Fix.** A marked line with a row's cells is refused unless unmarked rows begin with the same kind of character, which makes it a row that was struck out. See [the decision](../tables-line-by-line.md).

**Cost.** Such a table needs `comments=none` or `comments=skip`.

**Test.** `test_a_column_by_its_name` in `tests/files/test_table_lines.py`, the cases "rows with a hash" and after.

**Found by** a search of 074b70fd.
