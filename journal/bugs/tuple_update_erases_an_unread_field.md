# A tuple's update erases an unread field

**Found by.** A check of a fix.

**Showed.** HDF5 records lose a field that was not read if a tuple is written over them, or if an inner field is text, or is exchanged for a new one.

**Cause.** The guard counts a tuple's numbers, and compares only outer names. It should know which fields were read.

**Not yet fixed.** Nothing was tried.

**Test.** An expected failure in `tests/files/test_partial_updates.py`.
