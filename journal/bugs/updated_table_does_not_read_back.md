# An updated table did not read back

**Showed.** Empty rows doubled, and `4.125` stood between semicolons. No release had this.

**Cause.** [The first fix for tables](columns_that_were_not_read_are_lost.md) guessed for itself which lines were the header and the rows.

**Fix.** The update takes the reader's own layout, with the options of the reading. A decimal comma is kept, and a number that could be thousands gets one more zero.

**Cost.** None.

**Test.** `test_a_table_is_updated_as_it_was_read` in `tests/files/test_updates_in_place.py`.

**Found by** a check of a fix.
