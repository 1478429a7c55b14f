# A legend or a row was still taken for the header

**Showed.** Below `# col1 depth` and `# col2 vp`, `depth` gave the speeds. `# vp and vs` named three columns. And the row `2,4.75,Mw` was the header of `Mw` if the cells below it were empty.

**Cause.** Each rule knew only the forms of its first reproducer.

**Fix.** See [the decision](../tables-line-by-line.md#fewer-words).

**Cost.** `# station per vel` has the form of `# depth per station`, and now needs `:header=line1`.

**Test.** `tests/files/test_table_lines.py`: "legend of numbered columns", "short words around and" and "a row that has the name, above a gap".

**Found by** a review of the reader, while it was restructured.
