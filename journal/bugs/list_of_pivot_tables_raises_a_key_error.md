# A list of pivot tables raised a KeyError

**Found by.** A check of a fix.

**Showed.** DataFrames whose columns were differing numbers could not fill a plain array. No release had this.

**Cause.** The fixes for columns' order and for narrow repeated entries applied too widely.

**Fix.** Columns are matched only by names of text.

**Not changed.** A boolean COO matrix that lists a cell twice gives 2, where SciPy gives 1. Following SciPy was tried and undone: repeated entries are added in 64 bits by every way in, and a test holds them to that.

**Cost.** None.

**Test.** `tests/python/test_plain_frames.py`.
