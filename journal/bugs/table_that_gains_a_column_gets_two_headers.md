# A table that gained a column got two headers

**Showed.** The old header stayed above the new one. No release had this.

**Cause.** [The first fix for tables](columns_that_were_not_read_are_lost.md) guessed for itself which lines were the header and the rows.

**Fix.** The update takes the reader's own layout, with the options of the reading. New columns are added to the old header.

**Cost.** Renaming a column in place is refused, since it looks like losing one.

**Test.** `test_a_table_is_updated_as_it_was_read` in `tests/files/test_updates_in_place.py`.

**Found by** a check of a fix.
