# A first row with a unit for its remark was dropped

**Found by.** A lead of a search.

**Showed.** Below `station,t,w`, the row `A,,wt` was skipped as units if the last column was empty further down.

**Cause.** A unit above an empty column sufficed if the line had no other text, and the station `A` is a unit too.

**Fix.** It does not suffice beside a cell in a column of words. The line is in doubt.

**Cost.** Such a line of units needs `units=line2`.

**Test.** `tests/files/test_table_lines.py`: "a first row whose remark is a unit".
