# MATLAB 4 sparse entries move to other columns

**Showed.** A CSR matrix that SciPy saved as version 4 had its entries in other columns.

**Cause.** matio counts the columns as if the entries were sorted by them, and does not give their own.

**Fix.** `matlab_4.cpp` reads that one kind of variable.

**Cost.** A hundred lines beside the library.

**Test.** `test_version_4_lists_entries_in_any_order` in `tests/files/test_matlab.py`.

**Found by** a search of 074b70fd.
