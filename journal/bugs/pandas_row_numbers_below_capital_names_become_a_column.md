# pandas's row numbers below capitalised names become a column (open)

**Found by.** A check of a fix.

**Showed.** A filtered frame with the columns `Vp Vs`, saved with `sep=" "`, has its index as a first column. So it was in 0.2.0.

**Cause.** It looks like a Fortran title above numbered rows.

**Fix.** **Not fixed.** [The wider doubt](pandas_row_numbers_between_spaces_become_a_column.md) caught it, but refused those titles.

**Cost.** None.

**Test.** An expected failure in `tests/files/test_open_doubts.py`.
