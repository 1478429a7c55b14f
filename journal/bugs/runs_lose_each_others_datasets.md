# Runs lost each other's datasets

**Showed.** Runs that wrote to one HDF5 file at once all exited with 0, and some datasets were missing.

**Cause.** Nothing was held between copying the file and renaming the copy over it.

**Fix.** `Temporary::lock`. The hidden file is the lock: a writer makes it, then looks for others', and waits while one is another job's and
alive. Its own job's earlier ones, dead ones, and any that has not changed for a minute (more if it is large) are removed, which stops their
makers from publishing. A shared `flock` on the old file keeps HDF5's writers out, and a target that has changed all the same is left alone.

**Cost.** Writes to one HDF5 file take turns. One that h5py holds open for writing for ten seconds is trouble of the world (status 75, or a
pause). Where locks do not reach across machines, a race ends one run with an error.

**Test.** `tests/files/test_replacing.py`: `test_runs_that_write_one_hdf5_file_at_once_keep_each_others_datasets`,
`test_an_hdf5_file_is_not_replaced_under_a_program_that_writes_it`.

**Found by** the independent review of 7604032.
