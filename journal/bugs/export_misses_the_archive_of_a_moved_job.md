# An export missed the archive of a moved job

**Found by.** A search of 074b70fd.

**Showed.** It said that the checkpoint could not be read, though it lay whole in the job's directory.

**Cause.** The paths of the archive and of scratch did not follow the move.

**Fix.** They go through `as_moved_to` too.

**Cost.** None.

**Test.** `tests/launch/test_export_places.py`.
