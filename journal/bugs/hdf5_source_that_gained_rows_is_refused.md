# A virtual dataset whose source had gained rows was refused

**Showed.** It had been read rightly, as by h5py, until sources were tested to fill their places.

**Cause.** A source that is taken whole was counted at its present size.

**Fix.** If its other extents are those of its place, its first rows are taken, as the library does. One that gained columns is still refused, since
the library would shear it.

**Cost.** None.

**Test.** `tests/files/test_hdf5_links.py`: `test_a_whole_source_may_have_gained_rows_but_not_columns`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
