# C's records were read without their padding

**Showed.** An array of `struct { int32_t ray; double time; }`, put with its `sizeof` and the description in `tessel.h`, gave garbage with status 0.

**Cause.** The bytes were copied by `item_bytes` and read by the description, and nothing compared the two.

**Fix.** An argument whose size is not the described one is refused, and `tessel.h` shows how to describe padding.

**Cost.** None.

**Test.** `tests/python/test_resident.py`: `test_cs_records_are_not_read_without_their_padding`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
