# An enumeration on an unlimited dimension was refused

**Found by.** A check of a fix.

**Showed.** Integers could not be written to such a variable of a template that was not yet filled.

**Cause.** The fix that keeps an enumeration demanded its present extents.

**Fix.** It grows to the array's shape, if it can.

**Cost.** None.

**Test.** `test_an_enumeration_grows_along_its_unlimited_dimension` in `tests/files/test_updates_in_place.py`.
