# The export of a backup read the default scratch

**Found by.** A check of a fix.

**Showed.** It still gave the original's later values, if this machine's default scratch held them.

**Cause.** [Our fix](export_of_a_backup_gives_the_originals_values.md) left that one place in the search.

**Fix.** It is left out for a backup.

**Cost.** As there.

**Test.** `test_so_it_is_if_the_original_saves_in_the_default_scratch` in `tests/launch/test_copies_and_stores.py`.
