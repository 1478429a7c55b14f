# A recovery can move values within an HDF5 file that others have added to

**Showed.** A job wrote a dataset with another shape in each iteration, h5py added one of its own, and a worker was killed. Every dataset ended right, but the file's bytes were not an undisturbed run's.

**Cause.** To keep what others added, the repeated writes build on the file as it is, and the library finds other room for them. The bytes used to be the same only because
[those datasets were dropped](saving_job_drops_newer_datasets.md).

**Fix.** **Open**; none was built. The writes that the file already has would have to be skipped. But nothing shows that the other program left those as they were, and going back is also how a job
mends a dataset that was overwritten. So skipping would risk values for the sake of their position.

**Closed by** [writing once](../write-once.md). A repeated write is not merged again.

**Test.** `test_nor_does_a_recovery_change_the_bytes_if_it_repeats_writes_of_other_shapes` in `tests/files/test_deliveries.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
