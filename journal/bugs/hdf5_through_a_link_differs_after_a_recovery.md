# An HDF5 file written through a symbolic link differed after a recovery

**Showed** Its bytes were not those of an undisturbed run.

**Cause** Originals and versions were kept for the link, and a write read the file behind it.

**Fix** They are kept beside the file that the link leads to, under the ending that the program used.

**Cost** None.

**Test** `tests/files/test_changed_files.py`, the case `written_through_a_link`.
