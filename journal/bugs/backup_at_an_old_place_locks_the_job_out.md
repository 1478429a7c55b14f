# A backup at an old place locked the job out

**Found by.** A check of a fix.

**Showed.** A job that had been moved to another file system, and was backed up to its first place, was refused as a copy of its backup.

**Cause.** [Our fix](two_copies_share_their_stores_on_ssh_hosts.md) took every place where the job had ever run for an original.

**Fix.** A run forgets its job's places that are empty.

**Cost.** None.

**Test.** `test_a_backup_at_an_old_place_is_no_original` in `tests/launch/test_copies_and_stores.py`.
