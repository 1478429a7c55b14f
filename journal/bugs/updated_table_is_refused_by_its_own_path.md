# An updated table was refused by its own path

**Showed.** It got points in spite of `:decimal=comma`, a header `Travel time z`, or a new `t` in the column of `T`. No release had the last two.

**Cause.** The update ignored the stated mark, guessed the separator of one column, and matched inexact names first.

**Fix.** It obeys the mark, takes a semicolon where the usual separator is in use, and matches exact names first.

**Cost.** None.

**Test.** `test_a_table_is_updated_as_it_was_read` in `tests/files/test_updates_in_place.py`.

**Found by** a check of a fix.
