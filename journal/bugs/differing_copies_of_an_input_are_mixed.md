# Differing copies of an input were mixed

**Showed** Two machines' copies with one size and date gave a sum of both; status 0.

**Cause** Such copies were taken for one file, of which each worker hashed a share.

**Fix** Machines see one file only if its inode and change time agree too, and, on a kind of file system that cannot be shared, the kernel and the
device. Otherwise each hashes its whole copy.

**Cost** Each machine with a copy reads all of it, at each start, and also without checkpoints.

**Test** `tests/files/test_inputs_by_contents.py`, `test_copies_of_one_size_and_date_are_compared`.

**Found by** the independent review of 7604032.
