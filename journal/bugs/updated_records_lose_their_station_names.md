# Updated records lost their station names

**Showed.** Records in `.npy` or HDF5 lost a field of text.

**Cause.** The check counted only the fields that are numbers.

**Fix.** It compares names. In a `.npy`, any byte that belongs to no number counts as a field.

**Cost.** Padded records in a `.npy` cannot be updated in place.

**Test.** `test_columns_that_were_not_read_are_not_lost` in `tests/files/test_updates_in_place.py`.

**Found by** a check of a fix.
