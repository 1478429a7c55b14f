# Between spaces, pandas's row numbers became a column

**Found by.** A search.

**Showed.** A matrix from `to_csv(sep=" ")` had them as its first column.

**Cause.** Their empty name is only a space, so the header passed for a title.

**Fix.** One space before a header that is a name short, above rows that start with an integer and no space, raises the usual doubt. A check found that this refused Fortran's titles, so the rows must also have single spaces, and count from 0 if the header has a capital.

**Cost.** None.

**Test.** `tests/files/test_table_lines.py`: "pandas's index between spaces".
