# Stored numbers that were written back changed their values

**Found by.** A check of a fix.

**Showed.** Shorts with a 32-bit scale differed in the eighth digit afterwards.

**Cause.** The variable took the array's wider type, and so was unpacked in doubles.

**Fix.** A scaled variable keeps its type, as an enumeration does. Its staged copy is marked, so that it reads back alike.

**Cost.** A number that the type cannot hold is refused.

**Test.** `test_stored_numbers_keep_their_type_and_so_their_values` in `tests/files/test_updates_in_place.py`.
