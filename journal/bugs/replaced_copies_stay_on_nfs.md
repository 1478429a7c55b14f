# Copies of a replaced HDF5 file piled up on NFS

**Found by.** The test of four machines that add to one file.

**Showed.** 500 additions left 499 files `all.replaced-*.h5`, for good.

**Cause.** A writer without locks could not be ruled out at the rename, and nothing ever looked again.

**Fix.** A copy that is kept only on suspicion has its stamp in its name. If it still has that stamp after five minutes, by the server's clock, any writer would have shown. It is then removed by the next job that starts to write in that directory, finishes there, or keeps another copy.
The copies of the last five minutes stay until then. Hiding them would hide a late writer's work, and removing them needs a process that outlives the job.

**Still open.** Each way to be rid of those is worse. Waiting would add five minutes to each job, and Slurm ends a process that is left behind. Keeping none would lose the work of [a writer that cannot be seen](hdf5_writer_without_locks_loses_its_work.md).

**Cost.** A listing of the directory for each copy that is kept. At first the server was also asked afresh about each copy, however new.

**Test.** `tests/unit/files/asides_test.cpp`. What is open is expected to fail in `tests/files/test_limits_of_formats.py`.
