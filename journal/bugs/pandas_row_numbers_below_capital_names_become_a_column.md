# pandas's row numbers below capitalised names become a column

**Found by.** A check of a fix.

**Showed.** A filtered frame with the columns `Vp Vs`, saved with `sep=" "`, has its index as a first column. So it was in 0.2.0.

**Cause.** It looks like a Fortran title above numbered rows.

**Fix.** Only a line that reads as a phrase passes for a title there: its first word alone has a capital, or it is a sentence. An index of floats is in doubt too. [The wider doubt](pandas_row_numbers_between_spaces_become_a_column.md) had refused all such titles.
The names `Depth vp` look just like one, and [are read as that](../tables-line-by-line.md#what-no-reader-can-tell).

**Cost.** ` Marrow Basin` above three columns needs `row_names=none`, if the rows have single spaces and none at their start.

**Test.** `tests/files/test_table_lines.py`: "pandas's filtered index below capitals", and the three cases below it.
