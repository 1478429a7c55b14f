# An export called its own files stale

**Found by.** A search of bee01f0a.

**Showed.** Every `tessel export --output` said that its files were "no part of its results".

**Cause.** That notice went by paths, and an export lists no results.

**Fix.** It goes by the hashes of what the job has published. A run that cannot go back has none.

**Cost.** None.

**Test.** `test_a_backup_is_exported_as_it_was` in `tests/launch/test_copies_and_stores.py`.
