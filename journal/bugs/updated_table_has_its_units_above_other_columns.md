# An updated table had its units above other columns

**Showed.** A record with its fields in another order moved the columns, but not their units. No release had this.

**Cause.** [The first fix for tables](columns_that_were_not_read_are_lost.md) guessed for itself which lines were the header and the rows.

**Fix.** The update takes the reader's own layout, with the options of the reading. Fields are written in the file's order.

**Cost.** None.

**Test.** `test_a_table_that_was_read_whole_keeps_its_titles_and_comments` in `tests/files/test_updates_in_place.py`.

**Found by** a check of a fix.
