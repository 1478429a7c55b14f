# A comment below a commented header was refused

**Found by.** A check of a fix.

**Showed.** `# upper crust` below `# depth vp` had the table refused. No release had this.

**Cause.** Every comment as wide as the rows was taken for a rival header.

**Fix.** It is a rival only if the header begins with a capital, as a title does.

**Cost.** None.

**Test.** `tests/files/test_table_lines.py`.
