# A dataset that somebody added to its HDF5 output stopped a job that reads files

**Showed** "u.h5 has changed since the job wrote it": when the job read its own dataset back after h5py had added another, and in a recovery of a job that read only `shots/{k}.npy`.

**Cause** A version is a hard link, and was known only by the hash of the whole file. And a path with a value and a slash was taken to name any file.

**Fix** If the whole has changed, the hash of the wanted dataset decides. A path names only files with its ending.

**Still open:** a job that does read the file is refused if it must recover across both its own lost writes and another's addition. It would have to keep one version for itself and
publish another; there was no time for that. Nothing is lost: the file is left as it is, and the job resumes once it has been moved away.

**Cost** None.

**Test** `tests/files/test_deliveries.py`, `test_a_job_reads_its_dataset_back_whatever_is_added_beside_it` and `test_others_may_add_to_a_file_that_no_reading_with_a_value_in_its_path_could_mean`.
Expected to fail: `test_a_job_that_reads_back_recovers_although_others_have_added_to_its_file`.
