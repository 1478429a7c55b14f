# A forged archive decided the answer

**Showed.** Another user put his own checkpoint under `ARCHIVE/job-NAME`, and the job resumed from it.

**Cause.** The archive believed any folder by its name, and its folders followed the umask.

**Fix.** The archive's folders are private, and are reached [as stores are](store_in_shared_scratch_is_trusted.md). A listing that fails is now an error, so
`Archive::add` no longer takes it for an empty archive and removes the last whole checkpoint.

**Cost.** None.

**Test.** `test_an_archive_that_another_user_made_is_not_believed` in `tests/faults/test_damage.py`.

**Found by** the independent review of 7604032.
