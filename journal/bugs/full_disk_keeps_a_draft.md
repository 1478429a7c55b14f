# A run that filled the disk could leave its draft there

**Showed.** A run on one machine failed with "No space left" in an HDF5 write, and the hidden `.NAME.partial-*` stayed, so the disk stayed full.

**Cause.** All the workers learn of such a failure together. The first to report it had the others killed, rank 0 before it had removed the draft.

**Fix.** The others give rank 0 time, as they do for the program's own errors.

**Cost.** A failure of the machine that rank 0 does not share is reported 1.5 s later.

**Test.** `test_no_draft_stays_on_a_disk_that_fills_while_the_values_are_written` in `tests/files/test_hdf5.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
