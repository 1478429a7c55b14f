# Table legend is taken for the header

**Showed.** Below `# 1 depth` and `# 2 vp`, `depth` gave the speeds.

**Cause.** The last comment with the wanted word was the header.

**Fix.** A sentence or a line of a legend is none, and two lines that could be must agree. See [the decision](../tables-line-by-line.md).

**Cost.** A header in a comment, between spaces, may have no number among its names.

**Test.** `test_a_column_by_its_name` in `tests/files/test_table_lines.py`, the cases "legend" and after.

**Found by** a search of 074b70fd.
