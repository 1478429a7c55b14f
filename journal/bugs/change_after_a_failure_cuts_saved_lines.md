# A change after a failure cut saved lines

**Found by.** A search of 16550526.

**Showed.** A job that failed while a save completed lost lines for good, if it had printed over 4 MB since the save before.

**Cause.** The log was cut back to the earlier save, and the job resumed from the later.

**Fix.** Lines before the last snapshot are cut only if its checkpoint could give them back.

**Cost.** The change may then fall at a snapshot that was never saved.

**Test.** In `tests/launch/test_mending.py`: `test_a_change_cuts_no_line_of_a_save_that_was_under_way`.
