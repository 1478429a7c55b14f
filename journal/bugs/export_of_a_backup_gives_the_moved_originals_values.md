# The export of a backup gave a moved original's values

**Found by.** A search of bee01f0a.

**Showed.** Once the original had been renamed, a backup's export again gave [the original's later values](export_of_a_backup_gives_the_originals_values.md).

**Cause.** A backup was known only by finding its original in the old place.

**Fix.** A directory that is not where the job last ran is exported from the places that came with it, if those have its last save.

**Cost.** One without a whole save of its own cannot be told from a job that was moved. It gives the save from which it would resume.

**Test.** `test_a_backup_is_exported_as_it_was` in `tests/launch/test_copies_and_stores.py`.
