# A tuple's update erases an unread field

**Found by.** A check of a fix.

**Showed.** HDF5 records lose a field that was not read if a tuple is written over them, or if an inner field is text, or is exchanged for a new one.

**Cause.** The guard counts a tuple's numbers, and compares only outer names. It should know which fields were read.

**Fix.** The reader [reports what it left out](../what-a-write-keeps.md#what-was-read), with the names of all fields at any depth, text included. The array must have each. A tuple has them only if the records were read as one.

**Cost.** Records that were read by name cannot be replaced by a tuple, which would lose the names.

**Test.** `tests/files/test_partial_updates.py`, and the seeded `test_random_updates.py`.
