# A list of pivot tables raised a KeyError

**Found by.** A check of a fix.

**Showed.** DataFrames whose columns were differing numbers could not fill a plain array. A boolean COO matrix that listed a cell twice gave 2. No release had this.

**Cause.** The fixes for columns' order and for narrow repeated entries applied too widely.

**Fix.** Columns are matched only by names of text, and booleans add as SciPy's do.

**Cost.** None.

**Test.** `tests/python/test_plain_frames.py`.
