# Matrix market from Fortran is refused

**Showed.** `0.15D+01` was refused.

**Cause.** Only tables respelt their numbers.

**Fix.** Both formats use `respelled`.

**Cost.** None.

**Test.** `test_matrix_market_has_the_same_numbers` in `tests/files/test_table_lines.py`.

**Found by** a search of 074b70fd.
