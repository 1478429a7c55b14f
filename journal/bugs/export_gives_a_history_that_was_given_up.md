# An export gave a history that was given up

**Found by.** A search of 074b70fd.

**Showed.** After `--accept-older` and a changed tunable, an archive that came back was exported in place of the job's last save.

**Cause.** An archived checkpoint beyond the last save was always preferred, since an archive can be ahead of what is known.

**Fix.** It is preferred only if it is of the last save's epoch or a later one. And whichever checkpoint is read, its changes to the tunables must be the job's own (`job::is_of_history`).

**Cost.** None.

**Test.** `test_an_archive_that_was_given_up_is_passed_over` in `tests/launch/test_export_places.py`.
