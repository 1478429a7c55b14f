# A dataset that somebody added to its HDF5 output stopped a job that reads files

**Showed** "u.h5 has changed since the job wrote it": when the job read its own dataset back after h5py had added another, and in a recovery of a job that read only `shots/{k}.npy`.

**Cause** A version is a hard link, and was known only by the hash of the whole file. And a path with a value and a slash was taken to name any file.

**Fix** If the whole has changed, the hash of the wanted dataset decides. A path names only files with its ending.

A recovery may find both lost writes and another's addition in the file. The write then builds on the file, which keeps the addition, and is made a second time on the checkpoint's version,
which is what the job reads (`job::Base::is_ahead`).

A repeated write fills its dataset in place, so the file gets an undisturbed run's bytes. If it changes the dataset's shape or pieces, HDF5 may put the same values elsewhere. Leaving such writes out would
restore those bytes too, but was not done: a job that is resumed on other processes may end earlier, and the file would keep a lost iteration's values.

**Cost** After such a recovery each write to that file is made twice, and the job does not see what others have added to it.

**Test** `tests/files/test_deliveries.py`: `test_a_job_reads_its_dataset_back_whatever_is_added_beside_it`, `test_others_may_add_to_a_file_that_no_reading_with_a_value_in_its_path_could_mean`,
`test_a_job_that_reads_back_recovers_although_others_have_added_to_its_file` and the one after it.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
