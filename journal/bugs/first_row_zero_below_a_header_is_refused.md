# A first row `0,1` below a header was refused

**Found by.** A check of a fix.

**Showed.** An edge list and a wavelet were taken to begin with pandas's column numbers. No release had this.

**Cause.** The test for those ignored what lay above.

**Fix.** Below a line of names it is a row, since pandas writes one header.

**Cost.** None.

**Test.** `tests/files/test_table_lines.py`.
