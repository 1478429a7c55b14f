# An output ignored the old file's mode

**Showed.** A private file became readable by all, and a write-protected one was replaced.

**Cause.** The hidden file was made with mode 666, and the old file was never looked at.

**Fix.** If there is an old file, the hidden one is private until it is complete, and then gets the old mode, group and ACL. If the group
cannot be had, the group and others get only what both had.

**Cost.** Newly refused: a write-protected file, anything but a regular file, and another user's file in a sticky directory.

**Test.** `tests/files/test_replacing.py`: `test_an_output_is_never_more_readable_than_the_old_file`, and the tests of ACLs and protected
files.

**Found by** the independent review of 7604032.
