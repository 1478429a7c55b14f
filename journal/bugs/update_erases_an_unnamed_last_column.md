# An update erased a last column without a name

**Showed.** `x,y,` above `1,2,good` lost its notes, and `1 2 # noisy` its remark.

**Cause.** The update saw only the header's columns, and kept only whole lines.

**Fix.** A cell beyond the columns has the write refused. A remark stays at the end of its row.

**Cost.** None.

**Test.** `test_a_table_is_updated_as_it_was_read` in `tests/files/test_updates_in_place.py`.

**Found by** a check of a fix.
