# MATLAB sparse false is read as true

**Showed.** A stored False was true.

**Cause.** We assumed that matio would misread MATLAB's logical bytes as doubles, and made all entries true.

**Fix.** matio's values are used. It reads MATLAB's own file among SciPy's samples rightly.

**Cost.** None.

**Test.** `test_a_logical_matrix_may_store_false` in `tests/files/test_matlab.py`.

**Found by** a search of 074b70fd.
