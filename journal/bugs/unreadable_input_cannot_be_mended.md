# An unreadable input could not be mended

**Found by.** A search of 16550526.

**Showed.** A job that had printed a line and then failed on a truncated file was refused for good once the file was whole.

**Cause.** Inputs could be mended only if nothing at all had been printed.

**Fix.** Any may be that no line has followed and no checkpoint lists.

**Cost.** None.

**Test.** In `tests/launch/test_mending.py`: `test_an_input_that_no_line_rests_on_may_be_mended`.
