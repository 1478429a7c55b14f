# An old HDF5 file shows for a moment under a second name

**Showed.** In 3 of 40 runs of the reviewers' promise check, a program that watched the outputs saw an `all.replaced-*.h5`, which no undisturbed run leaves. A script that opens `*.h5` could get old values, or a file that vanishes.

**Cause.** The old file is linked aside before every rename, in case a late writer turns up. The link had its visible name from the start.

**Fix.** The link is hidden, and gets the visible name only when it is kept.

**Cost.** A rename and a sync when it is kept. If the submitter is killed in between, the old file stays hidden until the job is resumed.

**Test.** `test_an_old_hdf5_file_that_is_not_kept_never_has_a_second_visible_name` in `tests/files/test_replacing.py`.
