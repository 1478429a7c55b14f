# The export of a backup gave the original's values

**Found by.** A search of 16550526.

**Showed.** `tessel export BACKUP/job` ended with 0 and the values of a later iteration than the backup's.

**Cause.** It searched the places that the backup's description names, which were the original's, and took the furthest save.

**Fix.** While the original is in its place, only the places that were copied along, and those given by options, are searched.

**Cost.** A backup without scratch or an archive of its own is exported only with `--scratch`.

**Test.** `test_a_backup_is_exported_as_it_was` in `tests/launch/test_copies_and_stores.py`.
