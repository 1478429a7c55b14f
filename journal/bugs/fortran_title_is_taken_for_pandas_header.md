# A Fortran title was taken for pandas's header

**Found by.** A check of [a fix](pandas_row_numbers_between_spaces_become_a_column.md).

**Showed.** ` Annual means` above three columns that start with a year was refused.

**Cause.** That fix doubted any header that starts with a space and is a name short.

**Fix.** The rows must also have single spaces, and count from 0 if the header has a capital. That [missed a case](pandas_row_numbers_below_capital_names_become_a_column.md).

**Cost.** None.

**Test.** `tests/files/test_table_lines.py`: "Fortran's title above years".
