# An HDF5 file written through a symbolic link differed after a recovery

**Showed** Its bytes were not those of an undisturbed run, if the job had also written the file by its own name.

**Cause** The link and the file each had their own original and versions, so a write through the link built on the file's original.

**Fix** Both names are one file. Its original and versions are kept beside the file that the link leads to, under the ending that the program used.

**Cost** None.

**Test** `tests/files/test_changed_files.py`, the case `written_through_a_link`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
