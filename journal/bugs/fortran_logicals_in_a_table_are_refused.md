# Fortran logicals in a table are refused

**Showed.** `T` and `F` were refused, and so were `True` and `False` without a header.

**Cause.** The first were unknown, and the second were titles.

**Fix.** Both are values of a `bool`. Without a header, a line `T` could be a name, and is still no row.

**Cost.** None.

**Test.** `test_masks_as_fortran_and_numpy_write_them` in `tests/files/test_table_lines.py`.

**Found by** a search of 074b70fd by a tester.
