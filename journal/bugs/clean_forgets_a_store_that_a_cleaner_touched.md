# `clean` forgot a store that a cleaner had touched

**Found by.** A search of 16550526.

**Showed.** After a site's cleaner had emptied scratch under a running job, `tessel clean` did not know that job, and advised a command that destroyed its checkpoint.

**Cause.** The node wrote its copies and pledges again, but not its note, and still held the lock of the removed folder.

**Fix.** Each second it locks the new folder, if there is one, and leaves the note again. It makes no folder itself, or removing a job's directory would leave a part of it behind.

**Cost.** A small read each second for each disk.

**Test.** `test_clean_knows_a_store_that_was_made_again` in `tests/launch/test_copies_and_stores.py`.
