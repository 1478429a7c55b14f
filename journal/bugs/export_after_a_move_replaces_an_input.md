# An export after a move replaced an input

**Found by.** A search of 074b70fd.

**Showed.** Once a stopped job's project was moved, an export into the folder of its starting model was accepted, and replaced that model.

**Cause.** Only the paths of the command followed the move, and not those of the files that the job had used.

**Fix.** Every recorded path goes through `as_moved_to`.

**Cost.** None.

**Test.** `tests/launch/test_export_places.py`.
