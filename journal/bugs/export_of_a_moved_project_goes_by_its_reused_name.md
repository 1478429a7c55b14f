# The export of a moved project went by its old name

**Found by.** A search of 16550526.

**Showed.** After `mv run run.old`, with a new job in `run`, the export found no checkpoint. Given `--archive`, it replaced the starting model in `run.old`.

**Cause.** A path was taken to have moved only if nothing was at its old place.

**Fix.** The export searches, and protects, both the old path and the moved one.

**Cost.** None.

**Test.** `test_a_moved_project_is_exported_although_its_old_name_is_in_use` in `tests/launch/test_copies_and_stores.py`.
