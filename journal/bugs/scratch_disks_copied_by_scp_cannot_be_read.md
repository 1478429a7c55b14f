# Scratch disks that were copied by scp could not be read

**Found by.** A search of 16550526.

**Showed.** `tessel export` found no checkpoint in a copy of two disks that had every byte.

**Cause.** scp follows links, so the link to a copy's second part arrived as that part. `files_of_copy` took that for an error.

**Fix.** A plain file in a link's place is the part.

**Cost.** None.

**Test.** `test_disks_that_were_copied_through_their_links_can_be_exported` in `tests/launch/test_copies_and_stores.py`.
